//! Chooses the pin of a request without one on Solana, so that its state is at least as new as what the bot has seen.
//!
//! The bot has seen the blocks of the ingress's node, and the landings that any executor has answered. The quorum's pin
//! trails both by a poll and a heartbeat. `journal/default-pin-on-solana.md` has the alternatives.

use quorate_types::Slot;
use quorate_wire::NodeState;

/// A peer's heartbeat reports a block at most 10 ms after the peer has it, and so may follow the peer's answer.
const HEARTBEAT_WAIT_US: u64 = 25_000;
/// A peer that is further ahead of the quorum's pin may have a wrong feed, which must not delay every request.
const MAX_PEER_LEAD_SLOTS: Slot = 4;
const MAX_WAIT_US: u64 = 1_000_000;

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
    Reject,
}

/// One request's wait for its pin. All times are monotonic.
#[derive(Clone, Copy, Debug)]
pub struct DefaultPinWait {
    arrived_us: u64,
    timeout_us: u64,
    /// The pin that the request came with, which is at least the last landing that an SDK has been told.
    requested_slot: Slot,
    /// Whether the action reads ledger state. The bytes of any other are right at every pin, so it is never rejected.
    reads_state: bool,
    min_solana_slot: Slot,
    /// The lowest pin that the bot cannot be ahead of, once it is known.
    min_slot: Option<Slot>,
}

impl DefaultPinWait {
    /// A request with `min_solana_slot` is treated like one that reads state.
    pub fn new(
        now_us: u64,
        remaining_window_us: u64,
        requested_slot: Slot,
        reads_state: bool,
        min_solana_slot: Option<Slot>,
    ) -> Self {
        let (reads_state, min_solana_slot) = (reads_state || min_solana_slot.is_some(), min_solana_slot.unwrap_or(0));
        let timeout_us = now_us + MAX_WAIT_US.min(remaining_window_us / if reads_state { 2 } else { 4 });
        Self { arrived_us: now_us, timeout_us, requested_slot, reads_state, min_solana_slot, min_slot: None }
    }

    /// `reading` is `None` while the polls fail.
    pub fn choose_pin(&mut self, now_us: u64, reading: Option<NodeReading>, state: &NodeState) -> PinDecision {
        let has_time = now_us < self.timeout_us;
        let min_slot = match self.min_slot {
            Some(slot) => slot,
            None => {
                let is_new = |reading: &NodeReading| {
                    reading.sent_us >= self.arrived_us && reading.solana_slot >= self.min_solana_slot
                };
                let own_height = reading.filter(is_new).map(|each| each.height);
                match own_height {
                    None if has_time && reading.is_some() => return PinDecision::AwaitPoll,
                    None if self.reads_state => return PinDecision::Reject,
                    _ if has_time && self.reads_state && now_us < self.arrived_us + HEARTBEAT_WAIT_US => {
                        return PinDecision::AwaitPeers;
                    }
                    _ => {}
                }
                let peer_slot = Some(state.newest_slot).filter(|&slot| slot <= state.pin_slot + MAX_PEER_LEAD_SLOTS);
                *self.min_slot.insert(self.requested_slot.max(own_height.max(peer_slot).unwrap_or(0)))
            }
        };
        // The quorum is about to get the next block, but may miss its accounts. Its own pin avoids such a block.
        let is_next_block_usable = !self.reads_state || !has_time;
        if min_slot <= state.pin_slot + Slot::from(is_next_block_usable) {
            PinDecision::Pin(min_slot.max(state.pin_slot))
        } else if has_time {
            PinDecision::AwaitPeers
        } else if self.reads_state {
            PinDecision::Reject
        } else {
            PinDecision::Pin(self.requested_slot.max(state.pin_slot))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::PinDecision::*;
    use super::*;

    /// The time in milliseconds, the last poll's time and height, the quorum's pin, and the newest slot of a peer.
    type Step = (u64, Option<(u64, Slot)>, Slot, Slot);

    /// The request arrives at 1,000 ms with the pin 100 and a window of 400 ms.
    fn list_decisions(reads_state: bool, steps: &[Step]) -> Vec<PinDecision> {
        run_steps(DefaultPinWait::new(1_000_000, 400_000, 100, reads_state, None), steps)
    }

    /// The Solana slot of a block is twice its height.
    fn run_steps(mut wait: DefaultPinWait, steps: &[Step]) -> Vec<PinDecision> {
        let choose_pin = |&(now_ms, reading, pin_slot, newest_slot): &Step| {
            let reading = reading.map(|(sent_ms, height)| NodeReading {
                sent_us: sent_ms * 1000,
                height,
                solana_slot: 2 * height,
            });
            wait.choose_pin(now_ms * 1000, reading, &NodeState { pin_slot, newest_slot, ..NodeState::default() })
        };
        steps.iter().map(choose_pin).collect()
    }

    #[test]
    fn pin_is_at_least_the_block_of_a_poll_that_was_sent_after_the_arrival() {
        let steps = [
            (1_030, Some((999, 100)), 100, 100),
            (1_040, Some((1_030, 101)), 100, 100),
            (1_090, Some((1_080, 102)), 101, 102),
        ];
        assert_eq!(list_decisions(true, &steps), [AwaitPoll, AwaitPeers, Pin(101)]);
        assert_eq!(list_decisions(false, &steps[..2]), [AwaitPoll, Pin(101)]);
    }

    #[test]
    fn block_of_a_peer_counts_although_the_own_node_trails_and_the_heartbeat_follows_the_request() {
        let reading = Some((1_000, 90));
        let steps = [(1_001, reading, 100, 100), (1_025, reading, 100, 102), (1_150, reading, 102, 103)];
        assert_eq!(list_decisions(true, &steps), [AwaitPeers, AwaitPeers, Pin(102)]);
    }

    #[test]
    fn pin_waits_for_the_min_solana_slot_or_is_rejected() {
        let wait = DefaultPinWait::new(1_000_000, 400_000, 100, false, Some(203));
        let early = (1_030, Some((1_000, 101)), 101, 101);
        assert_eq!(run_steps(wait, &[early, (1_100, Some((1_090, 102)), 102, 102)]), [AwaitPoll, Pin(102)]);
        assert_eq!(run_steps(wait, &[early, (1_200, Some((1_190, 101)), 101, 101)]), [AwaitPoll, Reject]);
    }

    #[test]
    fn peer_that_is_far_ahead_delays_no_request() {
        assert_eq!(list_decisions(true, &[(1_025, Some((1_000, 100)), 100, 105)]), [Pin(100)]);
    }

    #[test]
    fn requested_slot_is_never_lowered() {
        let steps = [(1_025, Some((1_000, 90)), 90, 90), (1_200, Some((1_190, 91)), 91, 91)];
        assert_eq!(list_decisions(true, &steps), [AwaitPeers, Reject]);
        assert_eq!(list_decisions(false, &steps), [AwaitPeers, Pin(100)]);
    }

    #[test]
    fn only_an_action_that_reads_state_is_rejected_without_a_new_pin() {
        for (step, expected) in [
            ((1_000, None, 100, 100), [Reject, Pin(100)]),
            ((1_200, Some((999, 100)), 100, 100), [Reject, Pin(100)]),
            ((1_200, Some((1_000, 102)), 100, 102), [Reject, Pin(100)]),
            ((1_200, Some((1_000, 101)), 100, 101), [Pin(101), Pin(101)]),
        ] {
            assert_eq!([true, false].map(|reads_state| list_decisions(reads_state, &[step])[0]), expected, "{step:?}");
        }
    }
}
