//! Merges the executors' copies of one outcome into its row.
//!
//! Each executor has its own time for an outcome, and the token of the first equal request that it saw. The row has
//! the median of all executors' times, and the token of most. A copy that is missing, or that a replaced disk has taken
//! from a peer, could have had any value. An export has a gap unless all those values put the row on the same side of
//! its filter. Once most disks are replaced, no original majority can return, so their copies count as near the lost ones.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use quorate_api::proto::StoredOutcome;
use quorate_api::{UNNAMED_ID_PREFIX, format_unnamed_id};
use quorate_types::TokenId;

use super::export_refills::MAX_SPREAD_MS;

/// The time and the token of one executor's copy. An outcome of format version 1 has neither.
struct CopyValues {
    time_ms: u64,
    token: Option<String>,
    /// Set if the executor has taken the values from a peer: the times that its own copy may have had.
    refill_ms: Option<Range<u64>>,
}

/// Whether an outcome passes a filter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Membership {
    Outside,
    Uncertain,
    Inside,
}

pub struct MergedOutcome {
    pub outcome: StoredOutcome,
    copies: Vec<CopyValues>,
}

impl MergedOutcome {
    /// The result has no copy, and so no time, before [`Self::add_copy`] or [`Self::add_time`].
    pub fn new(outcome: StoredOutcome) -> Self {
        Self { outcome, copies: Vec::new() }
    }

    /// Adds a copy that has the token of `outcome`.
    pub fn add_time(&mut self, time_ms: u64, refill_ms: Option<Range<u64>>) {
        self.copies.push(CopyValues { time_ms, token: self.outcome.token.clone(), refill_ms });
    }

    /// Fills in what the earlier copies do not know.
    pub fn add_copy(&mut self, other: &StoredOutcome, refill_ms: Option<Range<u64>>) {
        let outcome = &mut self.outcome;
        if is_unnamed(&outcome.fee_payer) && other.fee_payer.is_some() {
            outcome.fee_payer.clone_from(&other.fee_payer);
        }
        outcome.fee_lamports = outcome.fee_lamports.or(other.fee_lamports);
        outcome.pinned_slot = outcome.pinned_slot.or(other.pinned_slot);
        if outcome.voters.is_empty() {
            outcome.voters.clone_from(&other.voters);
        }
        self.copies.extend(other.time_ms.map(|time_ms| CopyValues { time_ms, token: other.token.clone(), refill_ms }));
    }

    pub fn get_copy_count(&self) -> usize {
        self.copies.len()
    }

    pub fn has_token(&self) -> bool {
        self.copies.iter().any(|copy| copy.token.is_some())
    }

    /// Returns whether some copies precede a bound of `period_ms` and others do not, or some name `token` and others do not.
    pub fn is_split(&self, period_ms: &Range<u64>, token: Option<&str>) -> bool {
        let token_id = token.map(format_token_id);
        let classify_copy = |copy: &CopyValues| {
            let has_token = token.is_some() && (copy.token.as_deref() == token || copy.token == token_id);
            (copy.time_ms < period_ms.start, copy.time_ms < period_ms.end, has_token)
        };
        self.copies.windows(2).any(|pair| classify_copy(&pair[0]) != classify_copy(&pair[1]))
    }

    pub fn has_refilled_copy(&self) -> bool {
        self.count_refilled_copies() > 0
    }

    fn iter_original_copies(&self) -> impl Iterator<Item = &CopyValues> {
        self.copies.iter().filter(|copy| copy.refill_ms.is_none())
    }

    /// Returns the id of each token with the number of its copies that are not refilled, the row's token first.
    fn rank_tokens(&self) -> Vec<(String, usize)> {
        let mut counts = BTreeMap::new();
        for (token, copy) in self.copies.iter().filter_map(|copy| Some((copy.token.as_ref()?, copy))) {
            *counts.entry(format_token_id(token)).or_default() += usize::from(copy.refill_ms.is_none());
        }
        let mut ranking = Vec::from_iter(counts);
        ranking.sort_by_key(|&(_, count)| Reverse(count));
        ranking
    }

    /// Returns whether most of the `executor_count` original copies name `token`. A missing or refilled one may have
    /// named any token, and one without a token later takes a peer's.
    pub fn match_token(&self, token: &str, executor_count: usize) -> Membership {
        if self.copies.is_empty() {
            return Membership::Outside;
        }
        let (mut rivals, token_id) = (self.rank_tokens(), format_token_id(token));
        let open_count = executor_count.saturating_sub(rivals.iter().map(|(_, count)| count).sum());
        let is_every_token_named = self.copies.len() >= executor_count
            && (self.count_refilled_copies() == 0 || rivals.len() <= 1 || self.has_refilled_majority(executor_count));
        let own_count = rivals.extract_if(.., |(id, _)| *id == token_id).next().map(|(_, count)| count);
        if is_every_token_named && own_count.is_none() && !rivals.is_empty() {
            return Membership::Outside;
        }
        // This stands for a token that only the lost copies name. The empty id wins every tie.
        rivals.extend((!is_every_token_named).then(|| (String::new(), 0)));
        let beats_rivals = |own_gain: usize, rival_gain: usize| {
            let rank = (own_count.unwrap_or(0) + own_gain, Reverse(&token_id));
            rivals.iter().all(|(id, count)| rank > (count + rival_gain, Reverse(id)))
        };
        match (own_count.is_some() && beats_rivals(0, open_count), beats_rivals(open_count, 0)) {
            (true, _) => Membership::Inside,
            (false, true) => Membership::Uncertain,
            (false, false) => Membership::Outside,
        }
    }

    fn count_refilled_copies(&self) -> usize {
        self.copies.len() - self.iter_original_copies().count()
    }

    fn has_refilled_majority(&self, executor_count: usize) -> bool {
        self.count_refilled_copies() > executor_count / 2
    }

    fn has_original_majority(&self, executor_count: usize) -> bool {
        self.iter_original_copies().count() > executor_count / 2
    }

    /// Returns whether the median of the `executor_count` original times is in `period_ms`.
    pub fn match_period(&self, period_ms: &Range<u64>, executor_count: usize) -> Membership {
        let times_ms = self.copies.iter().map(|copy| copy.time_ms);
        let Some((first_ms, last_ms)) = times_ms.clone().min().zip(times_ms.max()) else {
            return if period_ms.start == 0 { Membership::Inside } else { Membership::Outside };
        };
        let near_ms = (self.has_refilled_majority(executor_count))
            .then(|| first_ms.saturating_sub(MAX_SPREAD_MS)..last_ms + MAX_SPREAD_MS + 1);
        let has_original_majority = self.has_original_majority(executor_count);
        let ranges_ms = self.copies.iter().filter_map(|copy| match &copy.refill_ms {
            None => Some(copy.time_ms..copy.time_ms + 1),
            Some(refill_ms) => (!has_original_majority).then(|| near_ms.as_ref().unwrap_or(refill_ms).clone()),
        });
        let has_majority = |is_match: &dyn Fn(Range<u64>) -> bool| {
            ranges_ms.clone().filter(|range_ms| is_match(range_ms.clone())).count() > executor_count / 2
        };
        let precedes = |bound_ms: u64| bound_ms == u64::MAX || has_majority(&|range_ms| range_ms.end <= bound_ms);
        let follows = |bound_ms: u64| bound_ms == 0 || has_majority(&|range_ms| range_ms.start >= bound_ms);
        if precedes(period_ms.start) || follows(period_ms.end) {
            Membership::Outside
        } else if follows(period_ms.start) && precedes(period_ms.end) {
            Membership::Inside
        } else {
            Membership::Uncertain
        }
    }

    /// Returns the median of the original times, or of all times if only a minority is original.
    fn estimate_time_ms(&self, executor_count: usize) -> Option<u64> {
        let has_original_majority = self.has_original_majority(executor_count);
        let copies = self.copies.iter().filter(|copy| copy.refill_ms.is_none() || !has_original_majority);
        let mut times_ms = Vec::from_iter(copies.map(|copy| copy.time_ms));
        times_ms.sort_unstable();
        times_ms.get(times_ms.len().checked_sub(1)? / 2).copied()
    }

    pub fn into_row(mut self, executor_count: usize) -> StoredOutcome {
        let time_ms = self.estimate_time_ms(executor_count);
        if self.copies.iter().any(|copy| copy.token != self.outcome.token)
            && let Some((token_id, _)) = self.rank_tokens().first()
        {
            let tokens = self.copies.into_iter().filter_map(|copy| copy.token);
            let names = tokens.filter(|token| format_token_id(token) == *token_id);
            self.outcome.token = names.min_by_key(|token| token.starts_with(UNNAMED_ID_PREFIX));
        }
        StoredOutcome { time_ms, ..self.outcome }
    }
}

/// Returns the form in which `token` appears at an executor that does not know its name.
pub fn format_token_id(token: &str) -> String {
    if token.starts_with(UNNAMED_ID_PREFIX) { token.to_owned() } else { format_unnamed_id(TokenId::from_name(token).0) }
}

fn is_unnamed(name: &Option<String>) -> bool {
    name.as_ref().is_none_or(|name| name.starts_with(UNNAMED_ID_PREFIX))
}

/// An outcome without a time is of format version 1, which had none of these fields.
pub fn list_unknown_fields(outcome: &StoredOutcome) -> impl Iterator<Item = &'static str> + use<> {
    let (has_time, has_landed) = (outcome.time_ms.is_some(), outcome.signature.is_some());
    let fields = [
        ("token", is_unnamed(&outcome.token)),
        ("fee_payer", has_landed && is_unnamed(&outcome.fee_payer)),
        ("fee_lamports", has_landed && outcome.fee_lamports.is_none()),
    ];
    fields.into_iter().filter_map(move |(field, is_unknown)| (has_time && is_unknown).then_some(field))
}

#[cfg(test)]
mod tests;
