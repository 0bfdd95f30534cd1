//! A shard's recent rejections, by which the gateway rejects further requests before it decodes them.
//!
//! In a flood, most requests are rejected, and each would cost a shard as much as a third of a landing. The admission is
//! monotonic: if it rejects a request, it rejects one of the same token and priority with a lower rank and less time. So the
//! gateway needs none of its rules.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arc_swap::ArcSwap;
use hashbrown::HashMap;
use quorate_types::{IntentKey, Priority, Request, TokenId};
use quorate_wire::Backup;

use super::get_rank;

const PUBLICATION_INTERVAL_US: u64 = 4_000;
const VALIDITY_US: u64 = 12_000;
/// One key in this many goes to its shard in any case, so that the admission keeps running, and renews the precedents.
const KEYS_PER_SAMPLE: u8 = 16;
/// A request has lost up to this part of its remaining time on its way to the shard.
const REMAINING_TIME_PER_TOLERANCE: u64 = 32;

/// What the admission reads of a request.
#[derive(Clone, Copy)]
pub struct Applicant {
    pub key: IntentKey,
    pub token: Option<TokenId>,
    pub priority: Priority,
    pub deadline_ms: u64,
}

impl Applicant {
    /// `time_us` is cluster time.
    pub fn compute_remaining_us(&self, time_us: u64) -> u64 {
        self.deadline_ms.saturating_mul(1000).saturating_sub(time_us)
    }
}

impl From<&Request> for Applicant {
    fn from(&Request { key, token, flags, deadline_ms, .. }: &Request) -> Self {
        Self { key, token, priority: flags.priority, deadline_ms }
    }
}

impl<W> From<&Backup<W>> for Applicant {
    fn from(&Backup { key, token, priority, deadline_ms, .. }: &Backup<W>) -> Self {
        Self { key, token, priority, deadline_ms }
    }
}

/// The rank and the remaining time of the rejected request that implies the most others.
type Precedents = HashMap<(Option<TokenId>, Priority), (u8, u64)>;

#[derive(Default)]
pub struct PrecedentRecorder {
    precedents: Precedents,
    next_publication_us: u64,
}

impl PrecedentRecorder {
    pub fn record_rejection(&mut self, applicant: Applicant, remaining_us: u64) {
        let get_weight = |&(rank, remaining_us): &(u8, u64)| (u64::from(rank) + 1).saturating_mul(remaining_us.max(1));
        let rejected = (get_rank(applicant.key), remaining_us);
        let precedent = self.precedents.entry((applicant.token, applicant.priority)).or_insert(rejected);
        *precedent = std::cmp::max_by_key(*precedent, rejected, get_weight);
    }

    /// Must follow the rejections of each pass.
    pub fn publish_precedents(&mut self, now_us: u64, published: &PublishedPrecedents) {
        // Rejections that no pass has followed in time are outdated.
        if now_us >= self.next_publication_us + VALIDITY_US {
            self.next_publication_us = now_us + PUBLICATION_INTERVAL_US;
            return self.precedents.clear();
        }
        if now_us >= self.next_publication_us {
            self.next_publication_us = now_us + PUBLICATION_INTERVAL_US;
            if !self.precedents.is_empty() {
                published.precedents.store(Arc::new(std::mem::take(&mut self.precedents)));
                published.valid_until_us.store(now_us + VALIDITY_US, Ordering::Release);
            }
        }
    }
}

#[derive(Default)]
pub struct PublishedPrecedents {
    precedents: ArcSwap<Precedents>,
    valid_until_us: AtomicU64,
}

impl PublishedPrecedents {
    pub fn is_valid(&self, now_us: u64) -> bool {
        now_us < self.valid_until_us.load(Ordering::Acquire)
    }

    pub fn rejects_request(&self, now_us: u64, applicant: Applicant, remaining_us: u64) -> bool {
        let is_implied = |&(rank, rejected_us): &(u8, u64)| {
            get_rank(applicant.key) <= rank && remaining_us - remaining_us / REMAINING_TIME_PER_TOLERANCE <= rejected_us
        };
        self.is_valid(now_us)
            && !applicant.key.0[14].is_multiple_of(KEYS_PER_SAMPLE)
            && self.precedents.load().get(&(applicant.token, applicant.priority)).is_some_and(is_implied)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_US: u64 = 1_000_000;

    fn create_applicant(rank: u8) -> Applicant {
        let key = IntentKey(std::array::from_fn(|index| if index == 15 { rank } else { 1 }));
        Applicant { key, token: Some(TokenId::from_name("flood")), priority: Priority::Normal, deadline_ms: 0 }
    }

    fn publish_rejections(rejections: &[(u8, u64)], delay_us: u64) -> PublishedPrecedents {
        let (mut recorder, published) = (PrecedentRecorder::default(), PublishedPrecedents::default());
        recorder.publish_precedents(NOW_US - delay_us, &published);
        for &(rank, remaining_us) in rejections {
            recorder.record_rejection(create_applicant(rank), remaining_us);
        }
        recorder.publish_precedents(NOW_US, &published);
        published
    }

    #[test]
    fn precedent_rejects_only_what_its_own_rejection_implies() {
        let published = publish_rejections(&[(100, 290_000), (250, 10_000), (3, 5_000_000)], PUBLICATION_INTERVAL_US);
        let applicant = create_applicant(100);
        assert!(published.rejects_request(NOW_US, applicant, 295_000));
        assert!(published.rejects_request(NOW_US, create_applicant(0), 0));
        let sample = Applicant { key: IntentKey([0; 16]), ..applicant };
        let other_token = Applicant { token: Some(TokenId::from_name("light")), ..applicant };
        for other in [create_applicant(101), sample, other_token, Applicant { priority: Priority::High, ..applicant }] {
            assert!(!published.rejects_request(NOW_US, other, 290_000), "key={}", other.key);
        }
        assert!(!published.rejects_request(NOW_US, applicant, 400_000));
        assert!(!published.rejects_request(NOW_US + VALIDITY_US, applicant, 290_000));
    }

    #[test]
    fn rejection_before_an_idle_interval_is_no_precedent() {
        assert!(!publish_rejections(&[(255, 290_000)], 100_000).is_valid(NOW_US));
    }
}
