//! Looks for the outcomes that may pass an export's filter although none of their remaining copies does.

use std::io::Write;
use std::ops::Range;
use std::time::{Duration, Instant};

use quorate_api::proto::{Period, StreamOutcomesRequest};

use super::export_pages::ComparedPages;
use super::export_refills::{overlaps_period, widen_refill};
use super::export_source::ExportSource;

/// A search that takes longer says why, because it prints no row.
const NOTICE_DELAY: Duration = Duration::from_secs(10);

/// Returns the periods that hold a copy of every such outcome.
async fn list_search_periods(source: &mut ExportSource, period_ms: &Range<u64>, has_token_filter: bool) -> Vec<Period> {
    let mut periods = Vec::new();
    // The filter hides an outcome whose token only the lacking copies name.
    if has_token_filter && source.lacks_original_copies(|refill| overlaps_period(refill, period_ms)).await {
        periods.push(Period { since_ms: period_ms.start, until_ms: period_ms.end });
    }
    let (has_start, has_end) = (period_ms.start > 0, period_ms.end < u64::MAX);
    if has_start || has_end {
        periods.extend(source.list_unbounded_refills().await);
    }
    // At most two of five copies precede the median, so a quorum of originals that is outside the period has one after it.
    if has_start && has_end && source.lacks_original_copies(|refill| period_ms.start < widen_refill(refill).end).await {
        periods.push(Period { since_ms: period_ms.end, until_ms: u64::MAX });
    }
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
            // Any other has just been recorded, or has a quorum of copies on one side of the period.
            for merged in &outcomes {
                if is_own_period || merged.has_refilled_copy() || merged.is_split(period_ms, None) {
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
