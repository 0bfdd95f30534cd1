//! Attempts one action at rising prices, with at most one landing.

use quorate_api::{ApiError, Intent, IntentStatus};
use quorate_types::{RefusalReason, TransactionOptions};

use crate::{Client, ClientError, FinalAnswer};

impl Client {
    /// Submits `intent` with each of `prices` in turn, under the ids `ID/0`, `ID/1` and so on. It goes on only after the
    /// refusal `ledger_timeout`, and returns the last answer. After an error, the same call resumes the ladder.
    pub async fn submit_price_ladder(&self, intent: &Intent, prices: &[u64]) -> Result<FinalAnswer, ClientError> {
        submit_attempts(intent, prices, |attempt| self.submit(attempt)).await
    }
}

async fn submit_attempts<F: Future<Output = Result<FinalAnswer, ClientError>>>(
    intent: &Intent,
    prices: &[u64],
    mut submit: impl FnMut(&Intent) -> F,
) -> Result<FinalAnswer, ClientError> {
    for (index, &price) in prices.iter().enumerate() {
        let options = TransactionOptions { compute_unit_price: Some(price), ..intent.options };
        let answer =
            submit(&Intent { intent_id: format!("{}/{index}", intent.intent_id), options, ..intent.clone() }).await?;
        let has_timed_out = matches!(&answer.status, IntentStatus::Refused { reason, .. } if *reason == RefusalReason::LedgerTimeout.to_code());
        if !has_timed_out || index + 1 == prices.len() {
            return Ok(answer);
        }
    }
    Err(ApiError::from_field("prices", "[]", "at least one price").into())
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use quorate_types::{Action, Address};

    use super::*;

    /// Returns the attempts, and the reason of the result. `None` among `reasons` is a call in doubt.
    async fn run_ladder(prices: &[u64], reasons: &[Option<&str>]) -> (Vec<(String, u64)>, Option<String>) {
        let intent = Intent::new("a", Action::Liquidation { version: 1, position: Address::default() });
        let mut attempts = Vec::new();
        let submit = |attempt: &Intent| {
            attempts.push((attempt.intent_id.clone(), attempt.options.compute_unit_price.unwrap()));
            let status = reasons[attempts.len() - 1]
                .map(|reason| IntentStatus::Refused { reason: reason.to_owned().into(), detail: None });
            ready(
                status
                    .map(|status| FinalAnswer { status, endpoint_index: 0 })
                    .ok_or(ClientError::InDoubt { reason: "no_reply".into() }),
            )
        };
        let reason = match submit_attempts(&intent, prices, submit).await {
            Ok(FinalAnswer { status: IntentStatus::Refused { reason, .. }, .. }) => Some(reason.to_string()),
            _ => None,
        };
        (attempts, reason)
    }

    #[tokio::test]
    async fn only_a_ledger_timeout_leads_to_the_next_price() {
        let (timeout, declined) = (Some("ledger_timeout"), Some("strategy_declined"));
        for reasons in [&[declined][..], &[timeout, declined], &[timeout, None], &[timeout; 3]] {
            let expected = [("a/0", 10), ("a/1", 20), ("a/2", 40)].map(|(id, price)| (id.to_owned(), price));
            let last_reason = reasons[reasons.len() - 1].map(str::to_owned);
            assert_eq!(run_ladder(&[10, 20, 40], reasons).await, (expected[..reasons.len()].to_vec(), last_reason));
        }
        assert_eq!(run_ladder(&[], &[]).await, (Vec::new(), None));
    }
}
