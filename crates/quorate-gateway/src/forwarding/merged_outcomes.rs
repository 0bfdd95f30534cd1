//! The outcome stream of several groups. It reads one executor of each, and its cursor joins their cursors.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{BoxStream, SelectAll};
use futures::{FutureExt, Stream, StreamExt};
use quorate_api::proto::{OutcomePage, StreamOutcomesRequest};
use quorate_api::{ApiError, ErrorCode};
use quorate_types::GroupId;
use tokio::time::{Instant, timeout_at};

use super::channels::{GrpcClient, create_request, wait_for_response};
use super::{Forwarder, parse_group, report_unavailable_group};
use crate::cursor::OutcomeCursor;
use crate::outcomes::{OutcomeReader, PAGE_INTERVAL, resolve_page_length};
use crate::service::Service;
use crate::tokens::Caller;

/// A cursor is `g0_CURSOR~g1_CURSOR` and so on. Neither character needs an escape in a URL.
const GROUP_SEPARATOR: &str = "~";
const NAME_SEPARATOR: char = '_';
/// The first page waits this long for a silent group.
const OPEN_TIMEOUT: Duration = Duration::from_secs(4);
const REOPEN_DELAY: Duration = Duration::from_millis(500);

type Pages = BoxStream<'static, Result<OutcomePage, ApiError>>;

/// What the reader has returned of one group.
struct GroupProgress {
    group: GroupId,
    /// Its last page, without the rows and with the last checkpoint of any page.
    header: OutcomePage,
    is_available: bool,
}

pub(crate) struct MergedReader {
    groups: Vec<GroupProgress>,
    /// Each item has an index in `groups`.
    pages: SelectAll<BoxStream<'static, (usize, Result<OutcomePage, ApiError>)>>,
    unreturned_pages: VecDeque<(usize, OutcomePage)>,
    max_length: usize,
    /// The request has named a group, so the cursor is that group's own.
    has_one_group: bool,
}

impl MergedReader {
    /// Returns `None` if this executor's own store has all that `request` asks for. `is_one_page` divides the page among the
    /// groups, because the rest of their pages would be read in vain.
    pub async fn open(
        service: &Arc<Service>,
        caller: &Arc<Caller>,
        request: &StreamOutcomesRequest,
        is_one_page: bool,
    ) -> Result<Option<Self>, ApiError> {
        let group = request.group.as_ref().map(|name| parse_group(service, name)).transpose()?;
        let forwarder = service.settings.forwarder.as_ref();
        let Some(forwarder) = forwarder.filter(|forwarder| group != Some(forwarder.get_own_group())) else {
            return Ok(None);
        };
        let groups = group.map_or_else(|| forwarder.list_groups(), |group| vec![group]);
        let (max_length, has_one_group) = (resolve_page_length(request.limit)?, request.group.is_some());
        let cursor = request.cursor.as_deref().unwrap_or("earliest");
        let cursors = if has_one_group { vec![cursor] } else { split_cursor(cursor, &groups)? };
        let limit = if is_one_page { (max_length / groups.len()).max(1) } else { max_length };
        let (pages, unreturned_pages) = Default::default();
        let mut reader = Self { groups: Vec::new(), pages, unreturned_pages, max_length, has_one_group };
        let mut sources = Vec::new();
        for (group, cursor) in groups.into_iter().zip(cursors) {
            let request = StreamOutcomesRequest {
                cursor: Some(cursor.to_owned()),
                group: Some(group.to_string()),
                limit: Some(limit as u32),
                ..request.clone()
            };
            let source =
                GroupSource { forwarder: forwarder.clone(), service: service.clone(), caller: caller.clone(), group };
            sources.push(source.into_pages(request));
            let header = OutcomePage { next_cursor: cursor.to_owned(), ..OutcomePage::default() };
            reader.groups.push(GroupProgress { group, header, is_available: false });
        }
        reader.read_first_pages(sources).await?;
        Ok(Some(reader))
    }

    async fn read_first_pages(&mut self, mut sources: Vec<Pages>) -> Result<(), ApiError> {
        let deadline = Instant::now() + OPEN_TIMEOUT;
        let first_pages = futures::future::join_all(sources.iter_mut().map(|pages| timeout_at(deadline, pages.next())));
        for (index, result) in first_pages.await.into_iter().enumerate() {
            let GroupProgress { group, header, .. } = &self.groups[index];
            let result = result.ok().flatten().unwrap_or_else(|| Err(report_unavailable_group(*group, "it is silent")));
            // A returned cursor must name a position, because `latest` would be a later one at its next use.
            if header.next_cursor == "latest" {
                self.record_page(index, OutcomePage { outcomes: Vec::new(), ..result? });
            } else {
                self.accept_result(index, result)?;
            }
        }
        // The oldest rows come first, so that no group starves if a page cannot hold a row of each.
        let get_first_time = |(_, page): &(usize, OutcomePage)| page.outcomes.first().map(|row| row.time_ms);
        self.unreturned_pages.make_contiguous().sort_by_key(get_first_time);
        let add_index = |(index, pages): (usize, Pages)| pages.map(move |result| (index, result)).boxed();
        self.pages = sources.into_iter().enumerate().map(add_index).collect();
        Ok(())
    }

    /// A group that is down must not end the stream of the others.
    fn accept_result(&mut self, index: usize, result: Result<OutcomePage, ApiError>) -> Result<(), ApiError> {
        self.groups[index].is_available = result.is_ok();
        match result {
            Ok(page) => self.unreturned_pages.push_back((index, page)),
            Err(error) if error.is_transient() && !self.has_one_group => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn record_page(&mut self, index: usize, page: OutcomePage) {
        let GroupProgress { header, is_available, .. } = &mut self.groups[index];
        let checkpoint_slot = page.checkpoint_slot.or(header.checkpoint_slot);
        let checkpoint_time_ms = page.checkpoint_time_ms.or(header.checkpoint_time_ms);
        (*header, *is_available) = (OutcomePage { checkpoint_slot, checkpoint_time_ms, ..page }, true);
    }

    /// Waits at most `wait` until any group has an outcome after its cursor.
    pub async fn read_page(&mut self, wait: Duration) -> Result<OutcomePage, ApiError> {
        let (deadline, mut outcomes, mut has_advanced) = (Instant::now() + wait, Vec::new(), false);
        loop {
            let max_length = self.max_length;
            while let Some((index, mut page)) =
                self.unreturned_pages.pop_front_if(|(_, page)| outcomes.len() + page.outcomes.len() <= max_length)
            {
                let cursor = self.groups[index].header.next_cursor.parse::<OutcomeCursor>();
                has_advanced |= page.position > cursor.map_or(0, |cursor| cursor.next_sequence);
                outcomes.append(&mut page.outcomes);
                self.record_page(index, page);
            }
            let next = match (self.unreturned_pages.is_empty() && outcomes.len() < max_length, has_advanced) {
                (true, false) => timeout_at(deadline, self.pages.next()).await.ok(),
                (true, true) if !outcomes.is_empty() => self.pages.next().now_or_never(),
                _ => None,
            };
            let Some((index, result)) = next.flatten() else {
                return Ok(OutcomePage { outcomes, ..self.create_header() });
            };
            self.accept_result(index, result)?;
        }
    }

    fn create_header(&self) -> OutcomePage {
        let headers = || self.groups.iter().map(|progress| &progress.header);
        let format_cursor = |GroupProgress { group, header, .. }: &GroupProgress| match self.has_one_group {
            true => header.next_cursor.clone(),
            false => format!("{group}{NAME_SEPARATOR}{}", header.next_cursor),
        };
        let get_position =
            |header: &OutcomePage| header.next_cursor.parse::<OutcomeCursor>().map_or(0, |cursor| cursor.next_sequence);
        let unavailable = self.groups.iter().filter(|progress| !progress.is_available);
        OutcomePage {
            outcomes: Vec::new(),
            next_cursor: Vec::from_iter(self.groups.iter().map(format_cursor)).join(GROUP_SEPARATOR),
            // The position of an unavailable group is the client's own, which nobody has checked.
            position: headers().map(get_position).fold(0, u64::saturating_add),
            end_position: headers()
                .map(|header| header.end_position.max(get_position(header)))
                .fold(0, u64::saturating_add),
            // `None` is the least value.
            checkpoint_slot: headers().map(|header| header.checkpoint_slot).min().flatten(),
            checkpoint_time_ms: headers().map(|header| header.checkpoint_time_ms).min().flatten(),
            unavailable_groups: unavailable.map(|progress| progress.group.to_string()).collect(),
        }
    }

    /// Returns the first page at once, and each later one after at most [`PAGE_INTERVAL`].
    pub fn into_pages(self) -> impl Stream<Item = Result<OutcomePage, ApiError>> {
        futures::stream::try_unfold((self, Duration::ZERO), |(mut reader, wait)| async move {
            Ok(Some((reader.read_page(wait).await?, (reader, PAGE_INTERVAL))))
        })
    }
}

/// Returns the cursor of each of `groups`.
fn split_cursor<'a>(cursor: &'a str, groups: &[GroupId]) -> Result<Vec<&'a str>, ApiError> {
    if matches!(cursor, "earliest" | "latest") {
        return Ok(vec![cursor; groups.len()]);
    }
    let split_part = |part: &'a str| {
        part.split_once(NAME_SEPARATOR).and_then(|(name, own)| Some((name.parse::<GroupId>().ok()?, own)))
    };
    let parts: Option<(Vec<GroupId>, Vec<_>)> = cursor.split(GROUP_SEPARATOR).map(split_part).collect();
    let report_cursor = || {
        let expected = "\"earliest\", \"latest\" or a next_cursor of all groups";
        ApiError::from_field("cursor", format_args!("{cursor:?}"), expected)
    };
    parts.filter(|(names, _)| names == groups).map(|(_, cursors)| cursors).ok_or_else(report_cursor)
}

struct GroupSource {
    forwarder: Arc<Forwarder>,
    service: Arc<Service>,
    caller: Arc<Caller>,
    group: GroupId,
}

impl GroupSource {
    /// Yields the group's pages, and each failure. After one it continues from the last page.
    fn into_pages(self, request: StreamOutcomesRequest) -> Pages {
        let read_page =
            |(source, mut request, pages, has_failed): (Self, StreamOutcomesRequest, Option<Pages>, bool)| async move {
                if has_failed {
                    tokio::time::sleep(REOPEN_DELAY).await;
                }
                let result = async {
                    let mut pages = match pages {
                        Some(pages) => pages,
                        None => source.open_pages(request.clone()).await?,
                    };
                    let report_end = || Err(ErrorCode::Unreachable.with_message("the stream has ended"));
                    match pages.next().await.unwrap_or_else(report_end) {
                        Err(error) if error.is_transient() => {
                            Err(report_unavailable_group(source.group, error.message))
                        }
                        result => Ok((result?, pages)),
                    }
                };
                Some(match result.await {
                    Ok((page, pages)) => {
                        request.cursor = Some(page.next_cursor.clone());
                        (Ok(page), (source, request, Some(pages), false))
                    }
                    Err(error) => (Err(error), (source, request, None, true)),
                })
            };
        futures::stream::unfold((self, request, None, false), read_page).boxed()
    }

    /// A cursor names its executor. Without one, the nearest that is ready is read.
    async fn open_pages(&self, request: StreamOutcomesRequest) -> Result<Pages, ApiError> {
        let cursor = request.cursor.as_deref().filter(|cursor| !matches!(*cursor, "earliest" | "latest"));
        let executor_index = cursor.map(str::parse::<OutcomeCursor>).transpose()?.map(|cursor| cursor.executor_index);
        let mut targets = self.forwarder.config.load().list_forwarding_targets(self.group);
        targets.retain(|target| executor_index.is_none_or(|index| index == target.executor_index));
        let Some(nearest) = targets.first() else {
            return Err(ErrorCode::CursorInvalidated.with_message(format_args!("{} lacks its executor", self.group)));
        };
        if nearest.name == self.service.settings.get_executor_name() {
            match OutcomeReader::open(self.service.clone(), self.caller.clone(), request.clone()).await {
                Err(error) if error.is_transient() => drop(targets.remove(0)),
                reader => return Ok(reader?.into_pages().boxed()),
            }
        }
        let open_stream = |mut client: GrpcClient| {
            let request = create_request(request.clone(), self.caller.get_authorization());
            async move { wait_for_response(client.stream_outcomes(request)).await }
        };
        let pages = self.forwarder.call_in_turn(self.group, &targets, open_stream).await?;
        Ok(pages.map(|page| page?.to_page()).boxed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cursors_of_unavailable_groups_cannot_overflow_the_position() {
        let create_progress = |index| GroupProgress {
            group: GroupId(index),
            header: OutcomePage { next_cursor: format!("v2.0.{}.1", u64::MAX), ..OutcomePage::default() },
            is_available: false,
        };
        let (groups, (pages, unreturned_pages)) = (Vec::from([0, 1].map(create_progress)), Default::default());
        let header =
            MergedReader { groups, pages, unreturned_pages, max_length: 1, has_one_group: false }.create_header();
        assert_eq!((header.position, header.end_position), (u64::MAX, u64::MAX));
    }
}
