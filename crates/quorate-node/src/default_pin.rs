//! Chooses the pin of a request without one on Solana, so that its state is at least as new as what the bot has seen.
//!
//! The bot has seen the blocks of the ingress's node, and the landings that any executor has answered. The quorum's pin
//! trails both by a poll and a heartbeat. `journal/default-pin-on-solana.md` has the alternatives.

use quorate_types::Slot;
use quorate_wire::{NodeState, Rejection};

use crate::client::LAST_PIN_LEAD_MS;

const MAX_WAIT_US: u64 = 1_000_000;
/// A working quorum reports a block within this time. One that takes longer has stalled, and its polls may miss the block.
const MAX_REPORT_DELAY_US: u64 = 300_000;

/// What the polls of the ingress's node have shown.
#[derive(Clone, Copy, Debug)]
pub struct NodeReading {
    /// The monotonic time at which the last successful poll was sent.
    pub sent_us: u64,
    pub height: Slot,
    pub solana_slot: Slot,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PinDecision {
    /// The call needs a poll that is sent after its arrival, and that shows its `min_solana_slot`.
    AwaitPoll,
    AwaitPeers,
    Pin(Slot),
    /// No pin is known to be new enough. The call must have no effect.
    Reject(Rejection),
}

/// One request's wait for its pin. All times are monotonic.
#[derive(Clone, Copy, Debug)]
pub struct DefaultPinWait {
    arrived_us: u64,
    deadline_us: u64,
    /// The pin that the request came with, which is at least the last landing that an SDK has been told.
    requested_slot: Slot,
    /// Whether the action reads ledger state, or has a `min_solana_slot`. Any other does without its node's newest block if that takes too long.
    needs_newest_block: bool,
    reads_accounts: bool,
    /// `None` until a pin has lacked its streamed accounts.
    reads_stream: Option<bool>,
    min_solana_slot: Slot,
    /// The height of a poll after the arrival, once it is known.
    polled_slot: Option<Slot>,
    /// The lowest result of [`Node::find_min_pin_slot`](crate::Node::find_min_pin_slot) for the arrival.
    landing_slot: Option<Slot>,
}

impl DefaultPinWait {
    pub fn new(
        now_us: u64,
        remaining_window_us: u64,
        requested_slot: Slot,
        reads_state: bool,
        min_solana_slot: Option<Slot>,
    ) -> Self {
        Self {
            arrived_us: now_us,
            deadline_us: now_us + remaining_window_us,
            requested_slot,
            needs_newest_block: reads_state || min_solana_slot.is_some(),
            reads_accounts: reads_state,
            reads_stream: None,
            min_solana_slot: min_solana_slot.unwrap_or(0),
            polled_slot: None,
            landing_slot: None,
        }
    }

    /// `reading` is `None` while the polls fail. `landing_slot` is the node's minimum pin for the time of the arrival.
    /// `is_reading_stream` builds the request, and is called at most once for it.
    pub fn choose_pin(
        &mut self,
        now_us: u64,
        reading: Option<NodeReading>,
        landing_slot: Option<Slot>,
        state: &NodeState,
        is_reading_stream: impl FnOnce() -> bool,
    ) -> PinDecision {
        let is_within_share =
            |divisor: u64| now_us < self.arrived_us + MAX_WAIT_US.min((self.deadline_us - self.arrived_us) / divisor);
        let (has_time, may_await_poll) =
            (is_within_share(2), is_within_share(if self.needs_newest_block { 2 } else { 4 }));
        let is_new =
            |reading: &NodeReading| reading.sent_us >= self.arrived_us && reading.solana_slot >= self.min_solana_slot;
        self.polled_slot = self.polled_slot.or(reading.filter(is_new).map(|reading| reading.height));
        self.landing_slot = self.landing_slot.into_iter().chain(landing_slot).min();
        match self.polled_slot {
            None if may_await_poll && reading.is_some() => return PinDecision::AwaitPoll,
            None if self.needs_newest_block => return PinDecision::Reject(Rejection::StaleFeed),
            _ => {}
        }
        let Some(landing_slot) = self.landing_slot else { return self.wait_for_quorum(now_us, has_time, state) };
        let required_slot = landing_slot.max(self.requested_slot);
        let preferred_slot = required_slot.max(self.polled_slot.unwrap_or(0));
        let gaps = state.pin_gaps;
        let lacks_accounts = self.reads_accounts
            && (gaps.lacks_polled_accounts
                || gaps.lacks_streamed_accounts && *self.reads_stream.get_or_insert_with(is_reading_stream));
        // The quorum is about to get the next block, but may miss its accounts. Its own pin avoids such a block.
        let may_miss_next_block =
            self.reads_accounts && (gaps.has_missed_next_block || now_us > self.arrived_us + MAX_REPORT_DELAY_US);
        let max_slot = state.pin_slot + Slot::from(!self.needs_newest_block || !has_time && !may_miss_next_block);
        if preferred_slot <= max_slot && !lacks_accounts {
            PinDecision::Pin(preferred_slot.max(state.pin_slot))
        } else if !self.needs_newest_block && !may_await_poll && landing_slot <= max_slot {
            PinDecision::Pin(required_slot.max(state.pin_slot))
        } else if has_time {
            PinDecision::AwaitPeers
        } else {
            PinDecision::Reject(Rejection::StaleFeed)
        }
    }

    /// A client repeats a request that has no quorum until shortly before its deadline. The last one waits for a quorum.
    fn wait_for_quorum(&self, now_us: u64, has_time: bool, state: &NodeState) -> PinDecision {
        match self.deadline_us.saturating_sub(now_us) {
            0 => PinDecision::Reject(Rejection::StaleFeed),
            remaining_us if remaining_us <= LAST_PIN_LEAD_MS * 1000 || has_time && state.has_quorum => {
                PinDecision::AwaitPeers
            }
            _ => PinDecision::Reject(Rejection::NoQuorum),
        }
    }
}

#[cfg(test)]
mod tests {
    use quorate_wire::PinGaps;

    use super::PinDecision::*;
    use super::*;

    /// The time in milliseconds, the last poll's time and height, the quorum's pin, and the slot of its reports.
    type Step = (u64, Option<(u64, Slot)>, Slot, Option<Slot>);

    const STALE: PinDecision = Reject(Rejection::StaleFeed);

    /// The request arrives at 1,000 ms with the pin 100 and a window of 400 ms.
    fn list_decisions(reads_state: bool, steps: &[Step]) -> Vec<PinDecision> {
        run_steps(DefaultPinWait::new(1_000_000, 400_000, 100, reads_state, None), steps)
    }

    /// The Solana slot of a block is twice its height.
    fn run_steps(mut wait: DefaultPinWait, steps: &[Step]) -> Vec<PinDecision> {
        run_steps_with_gaps(&mut wait, steps, PinGaps::default(), false)
    }

    fn run_steps_with_gaps(
        wait: &mut DefaultPinWait,
        steps: &[Step],
        pin_gaps: PinGaps,
        reads_stream: bool,
    ) -> Vec<PinDecision> {
        let choose_pin = |&(now_ms, reading, pin_slot, landing_slot): &Step| {
            let reading = reading.map(|(sent_ms, height)| NodeReading {
                sent_us: sent_ms * 1000,
                height,
                solana_slot: 2 * height,
            });
            wait.choose_pin(
                now_ms * 1000,
                reading,
                landing_slot,
                &NodeState { pin_slot, pin_gaps, ..NodeState::default() },
                || reads_stream,
            )
        };
        steps.iter().map(choose_pin).collect()
    }

    #[test]
    fn pin_is_at_least_the_block_of_a_poll_that_was_sent_after_the_arrival() {
        let steps = [
            (1_030, Some((999, 100)), 100, Some(0)),
            (1_040, Some((1_030, 101)), 100, Some(0)),
            (1_090, Some((1_080, 102)), 101, Some(0)),
        ];
        assert_eq!(list_decisions(true, &steps), [AwaitPoll, AwaitPeers, Pin(101)]);
        assert_eq!(list_decisions(false, &steps[..2]), [AwaitPoll, Pin(101)]);
    }

    #[test]
    fn reported_landing_counts_although_the_own_node_trails_and_later_ones_do_not() {
        let reading = Some((1_000, 90));
        let steps = [(1_001, reading, 100, None), (1_025, reading, 100, Some(102)), (1_150, reading, 102, Some(104))];
        for reads_state in [true, false] {
            assert_eq!(list_decisions(reads_state, &steps), [AwaitPeers, AwaitPeers, Pin(102)]);
        }
    }

    #[test]
    fn every_action_is_rejected_if_the_quorum_lacks_the_block_of_a_reported_landing() {
        let steps = [1_001, 1_199, 1_200].map(|now_ms| (now_ms, Some((1_000, 100)), 100, Some(110)));
        for reads_state in [true, false] {
            assert_eq!(list_decisions(reads_state, &steps), [AwaitPeers, AwaitPeers, STALE]);
        }
    }

    #[test]
    fn request_without_a_quorum_of_reports_gets_no_pin() {
        let create_step = |now_ms, landing_slot| (now_ms, Some((1_000, 100)), 100, landing_slot);
        for reads_state in [true, false] {
            let decisions = list_decisions(reads_state, &[create_step(1_399, None), create_step(1_400, None)]);
            assert_eq!(decisions, [AwaitPeers, STALE]);
            assert_eq!(list_decisions(reads_state, &[create_step(1_390, Some(99))]), [Pin(100)]);
            let wait = DefaultPinWait::new(1_000_000, 9_000_000, 100, reads_state, None);
            assert_eq!(run_steps(wait, &[create_step(1_001, None)]), [Reject(Rejection::NoQuorum)]);
        }
    }

    #[test]
    fn pin_waits_for_the_min_solana_slot_or_is_rejected() {
        let wait = DefaultPinWait::new(1_000_000, 400_000, 100, false, Some(203));
        let early = (1_030, Some((1_000, 101)), 101, Some(0));
        assert_eq!(run_steps(wait, &[early, (1_100, Some((1_090, 102)), 102, Some(0))]), [AwaitPoll, Pin(102)]);
        assert_eq!(run_steps(wait, &[early, (1_200, Some((1_190, 101)), 101, Some(0))]), [AwaitPoll, STALE]);
    }

    #[test]
    fn action_gets_no_pin_whose_accounts_it_reads_and_no_quorum_has() {
        let without_stream = PinGaps { lacks_streamed_accounts: true, ..PinGaps::default() };
        let without_polls = PinGaps { lacks_polled_accounts: true, ..without_stream };
        let steps = [1_001, 1_200].map(|now_ms| (now_ms, Some((1_000, 100)), 100, Some(0)));
        for (gaps, reads_state, reads_stream, expected) in [
            (without_polls, true, false, [AwaitPeers, STALE]),
            (without_polls, false, false, [Pin(100); 2]),
            (without_stream, true, true, [AwaitPeers, STALE]),
            (without_stream, true, false, [Pin(100); 2]),
        ] {
            let mut wait = DefaultPinWait::new(1_000_000, 400_000, 100, reads_state, Some(0));
            assert_eq!(run_steps_with_gaps(&mut wait, &steps, gaps, reads_stream), expected, "{gaps:?}, {reads_state}");
            assert_eq!(run_steps(wait, &[(1_190, None, 101, None)]), [Pin(101)]);
        }
    }

    #[test]
    fn strategy_does_not_take_the_next_block_if_the_quorum_has_missed_it_or_has_stalled() {
        let create_step = |now_ms| [(now_ms, Some((1_000, 101)), 100, Some(0))];
        let mut wait = DefaultPinWait::new(1_000_000, 400_000, 100, true, None);
        let gaps = PinGaps { has_missed_next_block: true, ..PinGaps::default() };
        assert_eq!(run_steps_with_gaps(&mut wait, &create_step(1_200), gaps, false), [STALE]);
        let wait = DefaultPinWait::new(1_000_000, 2_000_000, 100, true, None);
        assert_eq!(run_steps(wait, &create_step(2_000)), [STALE]);
    }

    #[test]
    fn requested_slot_is_never_lowered() {
        let steps = [(1_025, Some((1_000, 90)), 90, Some(0)), (1_200, Some((1_190, 91)), 91, Some(0))];
        assert_eq!(list_decisions(true, &steps), [AwaitPeers, STALE]);
        assert_eq!(list_decisions(false, &steps), [AwaitPeers, Pin(100)]);
    }

    #[test]
    fn only_an_action_that_reads_state_is_rejected_without_the_newest_block_of_its_node() {
        for (step, expected) in [
            ((1_000, None, 100, Some(100)), [STALE, Pin(100)]),
            ((1_200, Some((999, 100)), 100, Some(100)), [STALE, Pin(100)]),
            ((1_200, Some((1_000, 102)), 100, Some(100)), [STALE, Pin(100)]),
            ((1_200, Some((1_000, 101)), 100, Some(100)), [Pin(101), Pin(101)]),
        ] {
            assert_eq!([true, false].map(|reads_state| list_decisions(reads_state, &[step])[0]), expected, "{step:?}");
        }
    }
}
