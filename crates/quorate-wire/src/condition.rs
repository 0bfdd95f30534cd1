//! The ways in which an executor can be unhealthy, and the effect of each on a new intent.

use std::fmt;

use serde::{Deserialize, Serialize};

/// What a condition takes from an executor. Each effect includes the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ConditionEffect {
    None,
    /// The executor does not count toward the margin.
    NoMargin,
    NoSend,
    NoVote,
}

macro_rules! define_conditions {
    ($($variant:ident, $effect:ident, $code:literal, $description:literal;)*) => {
        /// Causes precede their consequences, so the first condition describes an executor best.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Condition {
            $(#[doc = $description] $variant,)*
        }

        quorate_types::implement_code_table!(Condition { $($variant, $code, $description;)* });

        impl Condition {
            fn to_effect(self) -> ConditionEffect {
                match self {
                    $(Self::$variant => ConditionEffect::$effect,)*
                }
            }
        }
    };
}

define_conditions! {
    Unreachable, NoVote, "unreachable", "Heartbeats do not pass in both directions.";
    Recovering, NoVote, "recovering", "The executor is recovering or shutting down.";
    Stopped, NoVote, "stopped", "The emergency stop is applied.";
    LedgerUnreachable, NoSend, "ledger_unreachable", "The ledger does not reply.";
    SubmissionsLost, NoSend, "submissions_lost", "The ledger replies, but submissions do not reach it.";
    LedgerSlow, NoSend, "ledger_slow", "The path to the ledger has more than 150 ms of excess delay.";
    StaleFeed, NoVote, "stale_feed", "The state feed is more than 3 slots behind the ledger.";
    LedgerStalled, NoVote, "ledger_stalled", "No new slot has arrived for 16 slot lengths.";
    Fenced, NoVote, "fenced", "The scanned blocks are more than `fence_slots` behind the feed while a peer is silent, so it may have missed an epoch.";
    FeePayerPending, NoVote, "fee_payer_pending", "A peer has not confirmed the default fee payer.";
    UnfundedFeePayer, NoSend, "unfunded_fee_payer", "The default fee payer cannot pay a fee.";
    ClockUnbounded, NoSend, "clock_unbounded", "No quorum of clocks agrees, so the executor does not send.";
    Overloaded, NoVote, "overloaded", "Its queues, disk or link add more than 300 ms.";
    ConfigurationDiffers, None, "configuration_differs", "Its limits, keys or strategies differ from the majority's.";
    Divergent, NoVote, "divergent", "It built other bytes than its peers in the last 15 s.";
    BuildsDiffer, None, "builds_differ", "Its bytes differ from a peer's, and no quorum shows which are right.";
    NotLanding, None, "not_landing", "The last transactions that it sent expired without landing.";
    UnfundedRecordPayer, None, "unfunded_record_payer", "The record payer cannot pay a fee, so refusals and starts wait while an executor is down.";
    NotMember, None, "not_member", "It is not a synced member yet, so it can lack refusals, and a start of only three executors cannot count its disk.";
    CopyingHistory, None, "copying_history", "It votes, but asks a peer about each id and serves no outcome stream until it has copied the history. Its disk still counts as lost.";
    BlocksBehind, None, "blocks_behind", "The scanned blocks are over 25 behind the final one, or 150 behind the newest, so answers are late.";
    LedgerErrors, None, "ledger_errors", "A subscription to the ledger is down, or more than 2% of the requests to it fail.";
    Slow, NoMargin, "slow", "Its queues, disk or link exceed the suspicion timeout, or its feed is 3 slots behind.";
    Alarm, None, "alarm", "A key of the cluster signed a transaction that no quorum produced.";
    DiskLow, None, "disk_low", "The disk has under 5% free, or is full within 6 hours at the rate of the last hour.";
    DamagedOutcomes, None, "damaged_outcomes", "Stored outcomes are damaged, and no peer has supplied their copies yet.";
    SharedLedgerNode, None, "shared_ledger_node", "A quorum has one Solana node as its own, which could make it refuse a landed intent.";
    CapSpent, NoVote, "cap_spent", "The fee limits of the cluster, or of every token that may submit, leave less than one fee.";
    CapUnchecked, NoVote, "cap_unchecked", "It has started beside too few peers to know what a cap has left, so it reserves nothing until a further executor starts or the period ends. After the loss of three disks, or if a landing of the period has no known amount, only the end of the period or removing the cap may help.";
    StrategyDisabled, None, "strategy_disabled", "16 calls of a custom strategy's version have not returned, so the executor builds no intent of it until a restart.";
}

/// A set of conditions. It is one byte in a heartbeat while it is empty.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conditions(u32);

impl Conditions {
    pub const EMPTY: Self = Self(0);

    pub fn contains(self, condition: Condition) -> bool {
        self.0 >> condition as u32 & 1 == 1
    }

    pub fn insert_if(&mut self, is_present: bool, condition: Condition) {
        self.0 |= u32::from(is_present) << condition as u32;
    }

    pub fn iter(self) -> impl Iterator<Item = Condition> {
        Condition::ALL.iter().copied().filter(move |&condition| self.contains(condition))
    }

    /// Returns the code of the first condition that takes the executor out of the margin, or "active".
    pub fn to_state(self) -> &'static str {
        self.iter().find(|condition| condition.to_effect() > ConditionEffect::None).map_or("active", Condition::to_code)
    }

    pub fn get_effect(self) -> ConditionEffect {
        self.iter().map(Condition::to_effect).max().unwrap_or(ConditionEffect::None)
    }
}

impl FromIterator<Condition> for Conditions {
    fn from_iter<T: IntoIterator<Item = Condition>>(conditions: T) -> Self {
        Self(conditions.into_iter().fold(0, |bits, condition| bits | 1 << condition as u32))
    }
}

impl fmt::Debug for Conditions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter().map(Condition::to_code)).finish()
    }
}
