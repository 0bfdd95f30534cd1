//! The one limit on all repeated and repairing traffic of a shard.
//!
//! Without it a brief overload delays the replies, every intent repeats its exchange, and the repetitions sustain the
//! overload. One token stands for one question to one peer with its reply, about 150 bytes. The asking executor takes
//! the token, so a reply needs none.

/// The bucket gains one token per this many new intents, which bounds the repair traffic per intent...
const INTENTS_PER_TOKEN: u64 = 4;
/// ...and one per this interval, so that an idle cluster also finishes its repairs.
const TOKEN_INTERVAL_US: u64 = 400;
const CAPACITY: u64 = 5_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Urgency {
    /// The intent is known to lack a certificate, and can still land.
    High,
    /// Anything else. It leaves half of the bucket to the urgent repairs.
    Low,
}

/// A token bucket that starts full.
#[derive(Default)]
pub(super) struct RetryBudget {
    missing_token_count: u64,
    refilled_us: u64,
    intent_count: u64,
}

impl RetryBudget {
    pub fn count_intent(&mut self) {
        self.intent_count += 1;
    }

    /// Returns whether `count` tokens are available, and takes them if so.
    pub fn try_take_tokens(&mut self, now_us: u64, count: usize, urgency: Urgency) -> bool {
        let interval_count = now_us.saturating_sub(self.refilled_us) / TOKEN_INTERVAL_US;
        let refill_count = interval_count + self.intent_count / INTENTS_PER_TOKEN;
        self.refilled_us += interval_count * TOKEN_INTERVAL_US;
        self.intent_count %= INTENTS_PER_TOKEN;
        self.missing_token_count = self.missing_token_count.saturating_sub(refill_count);
        let limit = if urgency == Urgency::High { CAPACITY } else { CAPACITY / 2 };
        let is_available = self.missing_token_count + count as u64 <= limit;
        if is_available {
            self.missing_token_count += count as u64;
        }
        is_available
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn drain_tokens(budget: &mut RetryBudget, now_us: u64, urgency: Urgency) -> u64 {
        (0..).take_while(|_| budget.try_take_tokens(now_us, 1, urgency)).count() as u64
    }

    #[test]
    fn low_urgency_leaves_half_and_the_refill_follows_intents_and_time() {
        let mut budget = RetryBudget::default();
        assert_eq!(drain_tokens(&mut budget, 0, Urgency::Low), CAPACITY / 2);
        assert_eq!(drain_tokens(&mut budget, 0, Urgency::High), CAPACITY / 2);
        (0..10 * INTENTS_PER_TOKEN).for_each(|_| budget.count_intent());
        assert_eq!(drain_tokens(&mut budget, 5 * TOKEN_INTERVAL_US, Urgency::Low), 0);
        assert_eq!(drain_tokens(&mut budget, 5 * TOKEN_INTERVAL_US, Urgency::High), 15);
    }
}
