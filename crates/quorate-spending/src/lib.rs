//! The caps per period, as ranges of units that are each written once.
//!
//! A cap has the units from zero to its maximum in each period. An issuer proposes a *claim* of units for a charge. An
//! executor *reserves* a claim that overlaps nothing that it has for another intent, and a quorum's reservations are a
//! *grant*, without which nothing is sent. Two grants share an executor, so the landings have disjoint units.
//!
//! | Rule | Where |
//! | --- | --- |
//! | When a claim is reserved | `Accounts::try_reserve` |
//! | When a reservation is released or spent | [`Reservations`] |
//! | Which period a charge counts in | `periods.rs` |
//! | When a spent unit is dropped | `comparison.rs` |
//! | When a starting executor may reserve | `start_check.rs` |
//!
//! Reservations stay with their intent. The units are shared by all shards, which lock them once for the claims of a
//! batch, and once for all the [`Settlements`] of a pass. `docs/internals/protocol.md` has the argument, and `models/`
//! the model.

mod account;
mod allocator;
mod batches;
mod comparison;
mod issuing;
mod periods;
mod range_list;
mod range_set;
mod records;
mod reporter;
mod reservations;
mod settlements;
mod start_check;
mod sum_bounds;
mod sums;
mod unsummed;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use arc_swap::ArcSwap;
use parking_lot::{Mutex, MutexGuard};
use quorate_types::{Cap, CapId, Charge, ExecutorIndex, ExecutorSet, PeriodCaps, Slot, TokenId};
use quorate_wire::{AccountId, Claim, ClaimedRange, Reservation, SumPosition};

use self::account::Account;
pub use self::issuing::Headroom;
use self::periods::Periods;
use self::range_set::RangeSet;
pub use self::records::create_initial_records;
pub use self::reporter::SpendingReporter;
pub use self::reservations::Reservations;
pub use self::settlements::Settlements;
use self::start_check::StartCheck;
pub use self::sums::CapUsage;
pub use self::unsummed::{LandingId, UnsummedLandings};

/// Together about 100 us on AMD EPYC. `journal/caps-under-load.md` has the measurements.
const LOCK_ATTEMPT_COUNT: usize = 500;
const PAUSES_PER_LOCK_ATTEMPT: usize = 8;

/// One executor's accounts.
///
/// While the executor is active, only the threads of the shards and the router may lock them. Any other thread can wait tens of
/// milliseconds for a CPU, and every shard would wait with it. Those read what the router has published.
pub struct SpendingMeter {
    accounts: Mutex<Accounts>,
    has_had_caps: AtomicBool,
    /// Whether [`Self::lacks_checked_quorum`] holds for any token.
    has_blocked_cap: AtomicBool,
    has_unchecked_cap: AtomicBool,
    has_continued_period: AtomicBool,
    usage: ArcSwap<Vec<CapUsage>>,
}

impl SpendingMeter {
    pub fn new(own_index: ExecutorIndex, executor_count: usize) -> Self {
        let accounts = Mutex::new(Accounts::new(own_index, executor_count));
        let [has_had_caps, has_blocked_cap, has_unchecked_cap, has_continued_period] = Default::default();
        Self {
            accounts,
            has_had_caps,
            has_blocked_cap,
            has_unchecked_cap,
            has_continued_period,
            usage: ArcSwap::default(),
        }
    }

    /// A holder needs some microseconds, and a thread that yields its CPU can lose it for milliseconds. So a waiter spins first.
    pub fn lock_accounts(&self) -> MutexGuard<'_, Accounts> {
        for _ in 0..LOCK_ATTEMPT_COUNT {
            if let Some(accounts) = self.accounts.try_lock() {
                return accounts;
            }
            (0..PAUSES_PER_LOCK_ATTEMPT).for_each(|_| std::hint::spin_loop());
        }
        self.accounts.lock()
    }

    /// Replaces the caps, before any build uses them. The units of a cap stay spent and reserved when its maximum changes.
    pub fn set_caps(&self, PeriodCaps { schedule, max_period_span_s, caps }: PeriodCaps) {
        self.has_had_caps.fetch_or(!caps.is_empty(), Ordering::Release);
        let mut accounts = self.lock_accounts();
        accounts.periods.set_schedule(schedule, max_period_span_s);
        let caps = caps.into_iter().map(|cap| (cap.budget.to_cap_id(), cap)).collect();
        let earlier_caps = std::mem::replace(&mut accounts.caps, caps);
        accounts.earlier_caps.extend(earlier_caps);
        accounts.refresh_periods();
        accounts.refresh_unit_limits();
        self.publish_checks(&accounts);
        self.publish_usage(&accounts);
    }

    /// Notes that a peer has a cap, whose claims this executor then reserves even without that document.
    pub fn record_peer_claim(&self) {
        if !self.has_had_caps() {
            self.has_had_caps.store(true, Ordering::Release);
        }
    }

    /// Calls [`Accounts::date_charge`], and takes the lock only around a change of `period_s`.
    pub fn date_charges<'a>(&self, charges: impl Iterator<Item = &'a mut Charge>) {
        if self.has_continued_period.load(Ordering::Relaxed) {
            let accounts = self.lock_accounts();
            charges.for_each(|charge| accounts.date_charge(charge));
        }
    }

    /// Returns false if no build of this process has a charge.
    pub fn has_had_caps(&self) -> bool {
        self.has_had_caps.load(Ordering::Acquire)
    }

    /// Must follow each change of the peers, of their checks or of the periods.
    pub fn publish_checks(&self, accounts: &Accounts) {
        self.has_blocked_cap.store(accounts.iter_blocked_caps().next().is_some(), Ordering::Relaxed);
        self.has_unchecked_cap.store(accounts.has_unchecked_cap(), Ordering::Relaxed);
        self.has_continued_period.store(accounts.periods.has_continued_period(), Ordering::Relaxed);
    }

    /// Returns whether a quorum is active, but too few of its executors are checked for a cap of the cluster or of `token`.
    pub fn lacks_checked_quorum(&self, token: Option<TokenId>) -> bool {
        self.has_blocked_cap.load(Ordering::Relaxed)
            && self.lock_accounts().iter_blocked_caps().any(|cap| [None, token].contains(&cap.budget.token))
    }

    pub fn has_unchecked_cap(&self) -> bool {
        self.has_unchecked_cap.load(Ordering::Relaxed)
    }

    pub fn publish_usage(&self, accounts: &Accounts) {
        self.usage.store(Arc::new(accounts.list_usage()));
    }

    /// Returns the usage that was last published.
    pub fn get_usage(&self) -> Arc<Vec<CapUsage>> {
        self.usage.load_full()
    }
}

/// Locks the accounts at their first use, and keeps them locked.
pub struct AccountsLock<'a> {
    meter: &'a SpendingMeter,
    guard: Option<MutexGuard<'a, Accounts>>,
}

impl<'a> AccountsLock<'a> {
    pub fn new(meter: &'a SpendingMeter) -> Self {
        Self { meter, guard: None }
    }

    pub fn get_accounts(&mut self) -> &mut Accounts {
        self.guard.get_or_insert_with(|| self.meter.lock_accounts())
    }
}

/// The state of every cap in the recent periods.
pub struct Accounts {
    own_index: ExecutorIndex,
    peers: ExecutorSet,
    active_peers: ExecutorSet,
    quorum_size: usize,
    periods: Periods,
    caps: BTreeMap<CapId, Cap>,
    /// The last value of each cap of an earlier document. It still bounds the builds under that document, which have not
    /// passed the limits that replace it.
    earlier_caps: BTreeMap<CapId, Cap>,
    by_id: BTreeMap<AccountId, Account>,
    /// The executor has every landing through this slot. It reserves only for versions that expire later.
    verified_slot: Slot,
    verified_time_s: u64,
    start_check: StartCheck,
    sum_position: SumPosition,
    unsummed_amounts: BTreeMap<(AccountId, Slot), u64>,
    /// No peer's sum can continue from before this slot, because the unsummed amounts are merged.
    merged_slot: Slot,
    /// The ledger's slot at the earliest activation that this executor or a source has had.
    first_slot: Option<Slot>,
    /// The number of coverage checks that have ended here. The peers' reports repeat it, which shows that they are later.
    round: u64,
}

impl Accounts {
    fn new(own_index: ExecutorIndex, executor_count: usize) -> Self {
        Self {
            own_index,
            peers: ExecutorSet::from_count(executor_count) - ExecutorSet::from_index(own_index),
            active_peers: ExecutorSet::EMPTY,
            quorum_size: quorate_rules::Quorums::new(executor_count).get_size(),
            periods: Periods::default(),
            caps: BTreeMap::new(),
            earlier_caps: BTreeMap::new(),
            by_id: BTreeMap::new(),
            verified_slot: 0,
            verified_time_s: 0,
            start_check: StartCheck::default(),
            sum_position: SumPosition::default(),
            unsummed_amounts: BTreeMap::new(),
            merged_slot: 0,
            first_slot: None,
            round: 0,
        }
    }

    /// Returns whether there is neither a cap nor the account of a removed one.
    pub fn is_empty(&self) -> bool {
        self.caps.is_empty() && self.by_id.is_empty()
    }

    /// Returns each cap with its account in the period of the verified block.
    fn iter_present_accounts(&self) -> impl Iterator<Item = (&Cap, AccountId)> {
        let period_start_s = self.periods.find_period(self.verified_time_s).start;
        self.caps.iter().map(move |(&id, cap)| (cap, AccountId { period_start_s, cap: id }))
    }

    /// Returns `None` for a discarded period.
    fn open_account(&mut self, id: AccountId) -> Option<&mut Account> {
        let sum = sums::create_empty_sum(self.sum_position, id);
        (id.period_start_s >= self.periods.get_min_start_s())
            .then(|| self.by_id.entry(id).or_insert_with(|| Account::new(sum)))
    }

    fn find_cap(&self, cap: CapId) -> Option<&Cap> {
        self.caps.get(&cap).or_else(|| self.earlier_caps.get(&cap))
    }

    /// A claim may name a cap that this executor does not have yet.
    fn get_maximum(&self, cap: CapId) -> u64 {
        self.find_cap(cap).map_or(u64::MAX, |cap| cap.maximum)
    }

    fn refresh_unit_limits(&mut self) {
        for (id, account) in &mut self.by_id {
            account.refresh_unit_limit(self.caps.get(&id.cap).map_or(u64::MAX, |cap| cap.maximum));
        }
    }

    fn is_period_open(&self, id: AccountId) -> bool {
        self.periods.is_open(id.period_start_s, self.start_check.get_lost_time_s())
    }

    /// Returns whether this executor may reserve for a version that expires at `expiry_slot`, in the account `id`.
    fn may_reserve(&self, id: AccountId, expiry_slot: Slot) -> bool {
        expiry_slot > self.verified_slot && self.is_period_open(id) && self.is_checked(id)
    }

    /// Returns the units of an account that no new claim gets here, or `None` if this executor reserves nothing in it.
    pub fn list_blocked_ranges(&self, id: AccountId) -> Option<Vec<Range<u64>>> {
        let sets = self.by_id.get(&id).into_iter().flat_map(|account| [account.get_spent(), account.reserved.as_set()]);
        self.may_reserve(id, Slot::MAX).then(|| sets.flat_map(RangeSet::iter).collect())
    }

    /// Reserves the units of `claim` if they lie within their caps, and no other intent has reserved or spent one here.
    /// `held` are the intent's reservations.
    fn try_reserve(&mut self, claim: &Claim, expiry_slot: Slot, held: &Reservations) -> bool {
        self.exclude_reservations(held, |accounts| {
            accounts.try_reserve_ranges(claim.get_period(), &claim.ranges, expiry_slot)
        })
    }

    /// `ranges` are sorted and disjoint.
    fn try_reserve_ranges(&mut self, period: Range<u64>, ranges: &[ClaimedRange], expiry_slot: Slot) -> bool {
        let is_free = ranges.chunk_by(|left, right| left.cap == right.cap).all(|ranges| {
            let id = AccountId { period_start_s: period.start, cap: ranges[0].cap };
            let (maximum, may_reserve) = (self.get_maximum(id.cap), self.may_reserve(id, expiry_slot));
            self.open_account(id).is_some_and(|account| {
                may_reserve
                    && account.has_room(ranges.iter().map(|range| range.length).sum(), maximum)
                    && ranges
                        .iter()
                        .map(|range| range.to_units())
                        .all(|range| range.end <= account.get_unit_limit(maximum) && !account.is_used(&range))
            })
        });
        if is_free {
            self.add_reservation(period, ranges, expiry_slot);
        }
        is_free
    }

    fn add_reservation(&mut self, period: Range<u64>, ranges: &[ClaimedRange], expiry_slot: Slot) {
        for range in ranges {
            if let Some(account) = self.open_account(AccountId { period_start_s: period.start, cap: range.cap }) {
                account.reserved.insert(range.to_units());
                account.reserved_slot = account.reserved_slot.max(expiry_slot);
            }
        }
        self.periods.record_reservation(period);
    }

    /// Calls `evaluate` while the units of `held` are not reserved. At most one claim of an intent is needed, so its
    /// claims may overlap.
    fn exclude_reservations<R>(&mut self, held: &Reservations, evaluate: impl FnOnce(&mut Self) -> R) -> R {
        for (id, range) in held.iter().flat_map(|reservation| reservation.claim.iter_ranges()) {
            self.by_id.get_mut(&id).into_iter().for_each(|account| account.reserved.remove(range.clone()));
        }
        let result = evaluate(self);
        for Reservation { claim, expiry_slot, .. } in held.iter() {
            self.add_reservation(claim.get_period(), &claim.ranges, *expiry_slot);
        }
        result
    }
}
