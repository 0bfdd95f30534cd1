//! How API tokens share a budget of admission.
//!
//! Every executor sees every request, so a shard's count of a token's unfinished intents covers all ingresses. The token
//! with the most is rejected first. Tokens that overload the cluster thus end with equal shares, and one that asks for
//! less is not rejected at all.

/// Returns the part of `budget` that may be in use when a token with `token_count` of the `total_count` unfinished
/// intents gets one more: all of it for a token without any, and three quarters for a token with all.
pub fn compute_token_budget(budget: u64, token_count: u64, total_count: u64) -> u64 {
    budget - budget * token_count / (4 * total_count.max(1))
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Returns how many intents of each token are admitted per step, if 100 finish in each and 10,000 may be unfinished.
    fn measure_admitted_rates<const N: usize>(offered_rates: [u64; N]) -> [u64; N] {
        const STEP_COUNT: u64 = 1_000;
        let (mut queue, mut unfinished_counts, mut admitted_counts) = (VecDeque::new(), [0; N], [0; N]);
        for step in 0..2 * STEP_COUNT {
            for (token, rate) in offered_rates.into_iter().enumerate() {
                for _ in 0..rate {
                    let total_count = queue.len() as u64;
                    if total_count <= compute_token_budget(10_000, unfinished_counts[token], total_count) {
                        queue.push_back(token);
                        unfinished_counts[token] += 1;
                        admitted_counts[token] += u64::from(step >= STEP_COUNT);
                    }
                }
            }
            queue.drain(..queue.len().min(100)).for_each(|token| unfinished_counts[token] -= 1);
        }
        admitted_counts.map(|count| (count + STEP_COUNT / 2) / STEP_COUNT)
    }

    #[test]
    fn capacity_is_divided_equally_among_the_tokens_that_exceed_their_share() {
        assert_eq!(measure_admitted_rates([1_000]), [100]);
        assert_eq!(measure_admitted_rates([1_000, 10]), [90, 10]);
        // The model offers the first token's intents first in every step, which gains it one.
        assert_eq!(measure_admitted_rates([1_000, 100, 10]), [46, 44, 10]);
    }
}
