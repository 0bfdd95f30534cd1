//! Reads of one executor's outcome store: the resumable stream, and look-ups by intent id.

use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt};
use quorate_api::limits::MAX_OUTCOME_PAGE_LENGTH;
use quorate_api::proto::{FindOutcomesRequest, FoundOutcomes, OutcomePage, StoredOutcome, StreamOutcomesRequest};
use quorate_api::{ApiError, EncodedOutcomePage, ErrorCode, parse_intent_id};
use quorate_types::{BlockTime, IntentKey, Outcome, OutcomeFilter, Slot, TokenId};
use quorate_wire::Rejection;
use tokio::time::Instant;

use crate::cursor::OutcomeCursor;
use crate::service::{Service, report_disk_error};
use crate::tokens::Caller;
use crate::validator::{check_history, check_ready, convert_rejection};

/// How often a reader at the end of the store looks for new outcomes.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A stream sends a page at least this often, empty if need be, and checks its token each time.
pub(crate) const PAGE_INTERVAL: Duration = Duration::from_secs(5);

/// A stream formats this many pages at once, because that takes longer than their reads.
const MAX_FORMATTED_PAGE_COUNT: usize = 3;

/// The form in which a reader returns its pages.
pub(crate) trait FormattedPage: Send + 'static {
    fn from_rows(header: OutcomePage, rows: impl ExactSizeIterator<Item = StoredOutcome>) -> Self;
}

impl FormattedPage for OutcomePage {
    fn from_rows(header: OutcomePage, rows: impl ExactSizeIterator<Item = StoredOutcome>) -> Self {
        Self { outcomes: rows.collect(), ..header }
    }
}

impl FormattedPage for EncodedOutcomePage {
    fn from_rows(header: OutcomePage, rows: impl ExactSizeIterator<Item = StoredOutcome>) -> Self {
        Self::from_rows(header, rows)
    }
}

/// A page without its rows, and the outcomes that become them.
struct UnformattedPage(OutcomePage, Vec<(u64, Outcome)>);

impl UnformattedPage {
    async fn format_rows<T: FormattedPage>(self, service: &Arc<Service>, caller: &Caller) -> Result<T, ApiError> {
        let Self(page, outcomes) = self;
        if outcomes.is_empty() {
            return Ok(T::from_rows(page, std::iter::empty()));
        }
        let format = move |service: &Service| {
            let (names, executor_names) = (service.update_names(), &service.settings.executor_names);
            let rows = outcomes.iter().map(|(_, outcome)| names.describe_outcome(outcome, executor_names));
            Ok(T::from_rows(page, rows))
        };
        service.run_read(caller, format).await
    }
}

pub(crate) fn resolve_page_length(limit: Option<u32>) -> Result<usize, ApiError> {
    match limit.map_or(MAX_OUTCOME_PAGE_LENGTH, |limit| limit as usize) {
        length @ 1..=MAX_OUTCOME_PAGE_LENGTH => Ok(length),
        length => Err(ApiError::from_field("limit", length, format_args!("1 to {MAX_OUTCOME_PAGE_LENGTH}"))),
    }
}

pub(crate) struct OutcomeReader {
    service: Arc<Service>,
    caller: Arc<Caller>,
    filter: OutcomeFilter,
    max_length: usize,
    next_sequence: u64,
    /// A checkpoint that no page has reported yet, and the number of outcomes that include those before it.
    pending_checkpoint: Option<(BlockTime, u64)>,
}

impl OutcomeReader {
    pub async fn open(
        service: Arc<Service>,
        caller: Arc<Caller>,
        request: StreamOutcomesRequest,
    ) -> Result<Self, ApiError> {
        let StreamOutcomesRequest { cursor, since_ms, until_ms, token, limit, .. } = request;
        let max_length = resolve_page_length(limit)?;
        check_history(&service.get_engine_state())?;
        let store = service.engine.get_outcome_store();
        let next_sequence = match cursor.as_deref().unwrap_or("earliest") {
            "earliest" => 0,
            "latest" => store.get_synced_count(),
            text => {
                let OutcomeCursor { executor_index, next_sequence, epoch } = text.parse()?;
                let is_valid =
                    executor_index == service.settings.executor_index && store.has_kept_prefix(epoch, next_sequence);
                if !is_valid {
                    let name = service.settings.get_executor_name();
                    let message = format!("cursor {text:?} does not match the outcome store of {name}");
                    return Err(ErrorCode::CursorInvalidated.with_message(message));
                }
                next_sequence
            }
        };
        let filter = OutcomeFilter {
            since_ms,
            until_ms,
            token: token.as_deref().map(TokenId::from_name),
            ..OutcomeFilter::default()
        };
        Ok(Self { service, caller, filter, max_length, next_sequence, pending_checkpoint: None })
    }

    /// Waits at most `wait` for an outcome after the cursor, and returns the next ones that match the filter.
    pub async fn read_page(&mut self, wait: Duration) -> Result<OutcomePage, ApiError> {
        self.wait_for_page(self.max_length, wait).await?.format_rows(&self.service, &self.caller).await
    }

    /// Returns the pages in order: the first at once, and each later one after at most [`PAGE_INTERVAL`]. Tasks read and format them,
    /// so that a consumer that stalls holds none of its token's permits.
    pub fn into_pages<T: FormattedPage>(mut self) -> impl Stream<Item = Result<T, ApiError>> {
        let (sender, mut receiver) = tokio::sync::mpsc::channel(MAX_FORMATTED_PAGE_COUNT);
        tokio::spawn(async move {
            let mut wait = Duration::ZERO;
            while let Ok(permit) = sender.reserve().await {
                let page = tokio::select! {
                    page = self.wait_for_page(self.max_length, std::mem::replace(&mut wait, PAGE_INTERVAL)) => page,
                    () = sender.closed() => return,
                };
                let (service, caller, is_last) = (self.service.clone(), self.caller.clone(), page.is_err());
                permit.send(tokio::spawn(async move { page?.format_rows(&service, &caller).await }));
                if is_last {
                    return;
                }
            }
        });
        let tasks = futures::stream::poll_fn(move |context| receiver.poll_recv(context));
        tasks.then(async |task| task.await.map_err(|error| ErrorCode::Internal.with_message(error))?)
    }

    async fn wait_for_page(&mut self, max_length: usize, wait: Duration) -> Result<UnformattedPage, ApiError> {
        let deadline = Instant::now() + wait;
        let previous_sequence = self.next_sequence;
        loop {
            let store = self.service.engine.get_outcome_store();
            if store.get_synced_count() > previous_sequence || Instant::now() >= deadline {
                let page = self.search_store(max_length).await?;
                // A token filter makes no progress at a provisional landing.
                if page.0.position > previous_sequence || Instant::now() >= deadline {
                    return Ok(page);
                }
            }
            tokio::time::sleep_until(deadline.min(Instant::now() + POLL_INTERVAL)).await;
        }
    }

    async fn search_store(&mut self, max_length: usize) -> Result<UnformattedPage, ApiError> {
        let (state, store) = (self.service.get_engine_state(), self.service.engine.get_outcome_store());
        check_ready(&state)?;
        // The store has synced the outcomes before a checkpoint when that is published.
        let end_sequence = store.get_synced_count();
        self.pending_checkpoint.get_or_insert((state.checkpoint, end_sequence));
        let (filter, mut sequences) = (self.filter.clone(), self.next_sequence..end_sequence);
        let search = move |service: &Service| {
            let store = service.engine.get_outcome_store();
            if filter.token.is_some() {
                let filter = OutcomeFilter { token: None, needs_provisional: true, ..filter.clone() };
                let page = store.search(sequences.clone(), 1, &filter).map_err(report_disk_error)?;
                sequences.end = page.outcomes.first().map_or(page.next_sequence, |(sequence, _)| *sequence);
            }
            let page = store.search(sequences, max_length, &filter).map_err(report_disk_error)?;
            let (executor_index, position) = (service.settings.executor_index, page.next_sequence);
            let next_cursor =
                OutcomeCursor { executor_index, next_sequence: position, epoch: store.get_epoch() }.to_string();
            let header =
                OutcomePage { next_cursor, position, end_position: store.get_count(), ..OutcomePage::default() };
            Ok(UnformattedPage(header, page.outcomes))
        };
        let UnformattedPage(mut page, outcomes) = self.service.run_read(&self.caller, search).await?;
        self.next_sequence = page.position;
        let passed = self.pending_checkpoint.take_if(|(_, outcome_count)| *outcome_count <= page.position);
        (page.checkpoint_slot, page.checkpoint_time_ms) = passed.map(|(block, _)| (block.slot, block.time_ms)).unzip();
        Ok(UnformattedPage(page, outcomes))
    }
}

/// A key, with the slot and the text of its id.
type RequestedKey = (IntentKey, Option<Slot>, Option<String>);

fn parse_keys(
    FindOutcomesRequest { intent_ids, intent_keys }: FindOutcomesRequest,
) -> Result<Vec<RequestedKey>, ApiError> {
    let count = intent_ids.len() + intent_keys.len();
    if count > MAX_OUTCOME_PAGE_LENGTH {
        let message =
            format_args!("intent_ids and intent_keys: expected at most {MAX_OUTCOME_PAGE_LENGTH}, got {count}");
        return Err(ErrorCode::RequestTooLarge.with_message(message));
    }
    let parse_id = |id: String| Ok((IntentKey::from_intent_id(&id), parse_intent_id(&id)?, Some(id)));
    let parse_key = |text: String| match IntentKey::from_hex(text.as_bytes()) {
        Some(key) => Ok((key, None, None)),
        None => Err(ApiError::from_field("intent_keys", format_args!("{text:?}"), "32 hex digits")),
    };
    let keys = intent_ids.into_iter().map(parse_id).chain(intent_keys.into_iter().map(parse_key));
    keys.collect()
}

impl Service {
    pub async fn find_outcomes(
        self: &Arc<Self>,
        caller: &Caller,
        request: FindOutcomesRequest,
    ) -> Result<FoundOutcomes, ApiError> {
        let Some(forwarder) = &self.settings.forwarder else { return self.find_own_outcomes(caller, request).await };
        let keys = parse_keys(request.clone())?.into_iter().map(|(key, ..)| key).collect();
        forwarder.find_outcomes(self, caller, request, keys).await
    }

    pub async fn find_own_outcomes(
        self: &Arc<Self>,
        caller: &Caller,
        request: FindOutcomesRequest,
    ) -> Result<FoundOutcomes, ApiError> {
        let keys = parse_keys(request)?;
        check_history(&self.get_engine_state())?;
        let find = move |service: &Self| {
            let (store, names) = (service.engine.get_outcome_store(), service.update_names());
            let mut found = FoundOutcomes::default();
            for (key, bound_slot, intent_id) in keys {
                let is_inherited = service.engine.has_inherited_damage(key);
                if let Some(outcome) = store.read(key).map_err(report_disk_error)? {
                    let outcome = names.describe_outcome(&outcome, &service.settings.executor_names);
                    found.outcomes.push(StoredOutcome { intent_id: intent_id.or(outcome.intent_id), ..outcome });
                } else if is_inherited {
                    return Err(convert_rejection(Rejection::Damaged));
                } else if bound_slot.is_some_and(|slot| slot < service.get_engine_state().retention_watermark) {
                    found.outside_retention_ids.extend(intent_id);
                }
            }
            Ok(found)
        };
        self.run_read(caller, find).await
    }
}
