//! Rebuilds transactions from the ledger's true state.
//!
//! The market is a pure function of the seed and the slot. Only the accounts that all actions read are kept per slot;
//! positions and portfolios are computed when they are needed. `journal/history-checker.md` says why.

use std::collections::HashSet;
use std::sync::OnceLock;

use bytes::Bytes;
use quorate_simulated_ledger::market::{AccountClass, Market, SAMPLE_POSITION_COUNT, corrupt_prices};
use quorate_simulated_ledger::store::matches_stored_digest;
use quorate_transaction::{Action, Address, MessageBuilder, SlotState, SlotUpdate, TransactionOptions, encode_body};
use quorate_types::{IntentKey, Request, RequestFlags, Slot};

use crate::checker::evidence::Arrival;
use crate::checker::signatures::SignatureVerifier;
use crate::load::history::RequestContent;

/// The ledger's slots, and what an executor must build from each.
pub struct ExpectedTransactions {
    market: Market,
    /// `market` without its positions and portfolios, apart from `sample_addresses`.
    shared_market: Market,
    sample_addresses: HashSet<Address>,
    builder: MessageBuilder,
    max_blockhash_age: usize,
    slot_end_times_us: Vec<i64>,
    /// By slot, with true and with corrupt prices.
    base_states: Vec<[OnceLock<SlotState>; 2]>,
}

/// Returns a request whose fields other than the arguments do not change the bytes.
pub(crate) fn create_request(key: IntentKey, pinned_slot: Slot, body: Bytes) -> Request {
    Request {
        key,
        pinned_slot,
        deadline_ms: 0,
        flags: RequestFlags::default(),
        token: None,
        body,
        metadata: Default::default(),
    }
}

impl ExpectedTransactions {
    /// `slot_end_times_us` is indexed by slot.
    pub fn new(market: Market, builder: MessageBuilder, max_blockhash_age: usize, slot_end_times_us: Vec<i64>) -> Self {
        let list_samples =
            |class: AccountClass| (0..SAMPLE_POSITION_COUNT).map(move |index| class.derive_address(index));
        Self {
            shared_market: Market::new(market.get_seed(), 0),
            market,
            sample_addresses: AccountClass::ALL.into_iter().flat_map(list_samples).collect(),
            builder,
            max_blockhash_age,
            base_states: slot_end_times_us.iter().map(|_| Default::default()).collect(),
            slot_end_times_us,
        }
    }

    pub(crate) fn get_market(&self) -> &Market {
        &self.market
    }

    /// `slot` must be one for which [`Self::matches`] has held.
    pub(crate) fn get_published_at_us(&self, slot: Slot) -> i64 {
        self.slot_end_times_us[slot as usize]
    }

    /// Returns the median length of a slot.
    pub(crate) fn get_slot_us(&self) -> i64 {
        let mut lengths_us: Vec<_> = self.slot_end_times_us.windows(2).map(|pair| pair[1] - pair[0]).collect();
        lengths_us.sort_unstable();
        lengths_us.get(lengths_us.len() / 2).map_or(1, |&length_us| length_us.max(1))
    }

    pub(crate) fn find_newest_slot(&self, time_us: i64) -> Slot {
        self.slot_end_times_us.partition_point(|&end_us| end_us <= time_us).saturating_sub(1) as Slot
    }

    /// Returns the state of `slot` with the accounts that `contents` read, or `None` if the ledger has no such slot.
    pub(crate) fn build_state<'a>(
        &self,
        slot: Slot,
        contents: impl Iterator<Item = &'a RequestContent>,
        has_corrupt_prices: bool,
    ) -> Option<SlotState> {
        let base_states = self.base_states.get(slot as usize).filter(|_| slot > 0)?;
        let base_state = base_states[usize::from(has_corrupt_prices)]
            .get_or_init(|| self.build_base_state(slot, has_corrupt_prices));
        let find_address = |content: &RequestContent| match content.to_action(&self.market) {
            Action::Liquidation { position: address, .. } | Action::Rebalance { portfolio: address, .. } => {
                Some(address)
            }
            _ => None,
        };
        let mut seen = hashbrown::HashSet::new();
        let addresses =
            contents.filter(|content| seen.insert((content.kind, content.account_index))).filter_map(find_address);
        let update = SlotUpdate {
            slot,
            time_ms: 0,
            blockhash: self.market.get_blockhash(slot),
            fee_estimate: self.market.get_fee_estimate(slot),
            accounts: addresses
                .filter_map(|address| Some((address, self.market.get_account(&address, slot)?)))
                .collect(),
        };
        Some(base_state.derive_next(&update).expect("a base state precedes its slot"))
    }

    /// Returns whether `content` builds to the arrival's bytes in `state`, and the arrival's signature of them is valid.
    pub(crate) fn matches(
        &self,
        content: &RequestContent,
        arrival: &Arrival,
        state: &SlotState,
        verifier: &SignatureVerifier,
    ) -> bool {
        let (action, slot) = (content.to_action(&self.market), content.pinned_slot);
        let body = encode_body(&action, &TransactionOptions::default()).expect("generated actions are valid");
        let request = create_request(arrival.key, slot, body);
        let Ok(message) = self.builder.build_message(&request, state) else { return false };
        let built = message.attach_signature(arrival.signature);
        matches_stored_digest(&built.bytes, arrival.digest) && verifier.is_signature_valid(&built.bytes)
    }

    /// Returns the shared accounts of `slot`, numbered as the slot before it so that one update completes the state.
    fn build_base_state(&self, slot: Slot, has_corrupt_prices: bool) -> SlotState {
        let mut snapshot = self.shared_market.get_snapshot(slot);
        snapshot.accounts.retain(|(address, _)| !self.sample_addresses.contains(address));
        if has_corrupt_prices {
            corrupt_prices(&mut snapshot.accounts);
        }
        snapshot.slot -= 1;
        snapshot.blockhashes.pop();
        snapshot.blockhashes.drain(..snapshot.blockhashes.len().saturating_sub(self.max_blockhash_age));
        SlotState::from_snapshot(&snapshot)
    }
}
