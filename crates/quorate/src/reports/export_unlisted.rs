//! Looks for the outcomes that may pass an export's filter although none of their remaining copies does.

use std::io::Write;
use std::ops::Range;
use std::time::{Duration, Instant};

use jiff::Timestamp;
use quorate_api::proto::{Period, StreamOutcomesRequest};

use super::export_pages::{ComparedPages, OutcomePages};
use super::export_refills::overlaps_period;
use super::export_source::ExportSource;

/// A search that takes longer says why, because it prints no row.
const NOTICE_DELAY: Duration = Duration::from_secs(10);

/// Returns the time before or after `period_ms`, whichever has fewer outcomes.
async fn choose_side(source: &mut ExportSource, period_ms: &Range<u64>) -> Period {
    let after = Period { since_ms: period_ms.end, until_ms: u64::MAX };
    let Some(index) = source.get_answering().iter().next() else { return after };
    let request =
        StreamOutcomesRequest { since_ms: Some(period_ms.start.midpoint(period_ms.end)), ..Default::default() };
    let mut pages = OutcomePages::new(&source.get_executors()[index], request);
    if let Err(error) = pages.read_page(source.choose_timeout()).await {
        source.record_failure(index, error);
    }
    if pages.starts_in_first_half() { Period { since_ms: 0, until_ms: period_ms.start } } else { after }
}

/// Returns the periods that hold a copy of every such outcome.
async fn list_search_periods(source: &mut ExportSource, period_ms: &Range<u64>, has_token_filter: bool) -> Vec<Period> {
    let (has_start, has_end) = (period_ms.start > 0, period_ms.end < u64::MAX);
    let (mut periods, refills) = (Vec::new(), source.list_unbounded_refills());
    let lacks_copies = (has_token_filter || has_start && has_end)
        && source.lacks_original_copies(|refill| overlaps_period(refill, period_ms)).await;
    // The filter hides an outcome whose token only the lacking copies name.
    if has_token_filter && lacks_copies {
        periods.push(Period { since_ms: period_ms.start, until_ms: period_ms.end });
    }
    // Fewer than a quorum of originals do not bound the median.
    let mut needs_refills = (has_start || has_end) && !refills.is_empty() && source.may_lack_original_quorum().await;
    // A quorum of originals that is outside the period of their median has a copy on each side of it. If only a restore or
    // a repair has lost that median, its period has a copy too, and is read if it is the shorter one.
    if has_start && has_end {
        let later_ms = (Timestamp::now().as_millisecond() as u64).saturating_sub(period_ms.end);
        let durations_ms = refills.iter().map(|refill| refill.until_ms.saturating_sub(refill.since_ms));
        if lacks_copies || durations_ms.fold(0, u64::saturating_add) > later_ms {
            periods.push(choose_side(source, period_ms).await);
        } else {
            needs_refills = true;
        }
    }
    periods.extend(refills.into_iter().filter(|_| needs_refills));
    periods
}

/// Records a gap if the rows of `period_ms` and `token` may lack an outcome that no stream has listed, or depend on a refill
/// that began during the export. It must follow the last row.
pub async fn check_unlisted_outcomes(
    source: &mut ExportSource,
    period_ms: &Range<u64>,
    token: Option<&str>,
) -> anyhow::Result<()> {
    if *period_ms == (0..u64::MAX) && token.is_none() {
        return Ok(());
    }
    source.confirm_refills(period_ms, token.is_some()).await;
    let periods = list_search_periods(source, period_ms, token.is_some()).await;
    let mut notice_time = Some(Instant::now() + NOTICE_DELAY);
    for &Period { since_ms, until_ms } in &periods {
        let is_own_period = (since_ms..until_ms) == *period_ms;
        let (since_ms, until_ms) = (Some(since_ms), Some(until_ms).filter(|&time_ms| time_ms < u64::MAX));
        let mut pages = ComparedPages::new(source, &StreamOutcomesRequest { since_ms, until_ms, ..Default::default() });
        while source.list_gaps().is_empty()
            && let Some(outcomes) = pages.read_page(source).await
        {
            for merged in &outcomes {
                // An outcome that an answering executor lacks has just been recorded, or is leaving the retention.
                let has_all_copies = merged.get_copy_count() >= source.get_answering().len();
                if is_own_period || has_all_copies && merged.has_refilled_copy() || merged.is_split(period_ms, None) {
                    source.match_outcome(merged, period_ms, token);
                }
            }
            if notice_time.take_if(|time| Instant::now() >= *time).is_some() {
                _ = writeln!(
                    std::io::stderr(),
                    "all rows are read; a copy may be lacking, so other outcomes are being checked"
                );
            }
        }
    }
    if !periods.is_empty() {
        source.confirm_refills(period_ms, token.is_some()).await;
    }
    source.check_refills(period_ms).await
}
