//! One check per intent, as executors send it, against one check for all votes of a flush.
//!
//! A batch lists its intents by prefix. Its receiver can check it once it has built all of them, and after a mismatch
//! asks for the single votes, which takes a round trip. In both variants a vote that differs is then sent in full.

use std::hash::{DefaultHasher, Hash, Hasher};

use quorate_protocol::wire::{Message, decode_value, encode_value};
use quorate_protocol::{ExecutorIndex, KeyPrefix, MAX_EXECUTOR_COUNT, Record, Vote};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::encoding::COMPACT_VOTE_BYTES;
use crate::intents::{FLUSH_INTERVAL_US, Intent, Traffic};

/// A tag, the prefixes and the check. The query after a mismatch is a tag and the check.
type BatchVote = (u8, Vec<KeyPrefix>, [u8; 8]);
const BATCH_QUERY_BYTES: usize = 9;

struct Case<'a> {
    intent: &'a Intent,
    /// The executor that builds other bytes.
    divergent_index: Option<ExecutorIndex>,
}

impl Case<'_> {
    fn is_divergent(&self, executor: ExecutorIndex) -> bool {
        self.divergent_index == Some(executor)
    }

    fn measure_full_vote(&self) -> usize {
        let vote = Vote { version: self.intent.create_version(false), excluded: Default::default() };
        let (request, record) = (&self.intent.request, Box::new(Record::default().with_ballot(0, Some(vote))));
        let message = Message::Record { key: request.key, deadline_ms: request.deadline_ms, author: None, record };
        let mut bytes = Vec::new();
        encode_value(&message, &mut bytes);
        bytes.len()
    }
}

fn compute_batch_check(batch: &[&Case], builder: ExecutorIndex) -> [u8; 8] {
    let mut hasher = DefaultHasher::new();
    batch.iter().for_each(|case| case.intent.create_check(case.is_divergent(builder)).hash(&mut hasher));
    hasher.finish().to_le_bytes()
}

pub fn report_comparison(traffic: &Traffic, divergent_fraction: f64) {
    let (members, mut random) = (traffic.topology.get_all_executors(), ChaCha8Rng::seed_from_u64(1));
    let create_case = |intent| {
        let divergent_index = random.random_bool(divergent_fraction).then(|| random.random_range(0..members.len()));
        Case { intent, divergent_index }
    };
    let cases: Vec<Case> =
        traffic.intents.iter().filter(|intent| intent.time_us >= traffic.warmup_us).map(create_case).collect();
    let get_flush_us =
        |case: &Case, voter| traffic.compute_vote_time_us(case.intent, voter).next_multiple_of(FLUSH_INTERVAL_US);
    // By intent, voter and receiver: how much later a vote counts as part of a batch.
    let mut delays_us = vec![[[0_u32; MAX_EXECUTOR_COUNT]; MAX_EXECUTOR_COUNT]; cases.len()];
    let (mut single_bytes, mut batch_bytes, mut full_bytes) = (0, 0, 0);
    let get_count_time_us = |case: &Case, voter, receiver| {
        let arrival_us = get_flush_us(case, voter) + traffic.get_delay_us(voter, receiver);
        arrival_us.max(traffic.compute_vote_time_us(case.intent, receiver))
    };
    for voter in members.iter() {
        let mut indexes: Vec<usize> = (0..cases.len()).collect();
        indexes.sort_by_key(|&index| get_flush_us(&cases[index], voter));
        let is_same_flush =
            |&left: &usize, &right: &usize| get_flush_us(&cases[left], voter) == get_flush_us(&cases[right], voter);
        for batch_indexes in indexes.chunk_by(is_same_flush) {
            let batch: Vec<&Case> = batch_indexes.iter().map(|&index| &cases[index]).collect();
            let prefixes = batch.iter().map(|case| case.intent.request.key.to_prefix()).collect();
            let mut frame = Vec::new();
            let vote: BatchVote = (0, prefixes, compute_batch_check(&batch, voter));
            encode_value(&vote, &mut frame);
            let (_, _, check): BatchVote = decode_value(&mut &frame[..]).expect("a valid frame");
            for receiver in traffic.get_peers(voter).iter() {
                let is_mismatch = check != compute_batch_check(&batch, receiver);
                let checked_us = batch.iter().map(|case| get_count_time_us(case, voter, receiver)).max().unwrap_or(0);
                let counted_us = checked_us + u64::from(is_mismatch) * 2 * traffic.get_delay_us(voter, receiver);
                for &index in batch_indexes {
                    delays_us[index][voter][receiver] =
                        (counted_us - get_count_time_us(&cases[index], voter, receiver)) as u32;
                }
                if traffic.is_inter_region(voter, receiver) {
                    let differing = batch.iter().filter(|case| case.is_divergent(voter) || case.is_divergent(receiver));
                    let repair_bytes: usize = differing.map(|case| case.measure_full_vote()).sum();
                    let fallback_bytes = BATCH_QUERY_BYTES + batch.len() * COMPACT_VOTE_BYTES;
                    single_bytes += batch.len() * COMPACT_VOTE_BYTES + repair_bytes;
                    batch_bytes += frame.len() + usize::from(is_mismatch) * fallback_bytes + repair_bytes;
                    full_bytes += batch.len() * batch[0].measure_full_vote();
                }
            }
        }
    }
    let compute_added_us = |(case, delays_us): (&Case, &[[u32; MAX_EXECUTOR_COUNT]; MAX_EXECUTOR_COUNT])| {
        let voters = members.filter(|voter| !case.is_divergent(voter));
        let get_single_us = |voter, holder| get_count_time_us(case, voter, holder);
        let get_batched_us =
            |voter: usize, holder: usize| get_single_us(voter, holder) + u64::from(delays_us[voter][holder]);
        traffic.find_certificate(case.intent, voters, get_batched_us).0
            - traffic.find_certificate(case.intent, voters, get_single_us).0
    };
    let mut added_us: Vec<u64> = cases.iter().zip(&delays_us).map(compute_added_us).collect();
    added_us.sort_unstable();
    let get_percentile_ms = |fraction: f64| added_us[(fraction * added_us.len() as f64) as usize] as f64 / 1e3;
    println!(
        "{:.0}% divergent: per intent {:.0} bytes (all in full: {:.0}), per batch {:.0} bytes; \
         delay p50 {:.2}, p99 {:.2}, p99.9 {:.2} ms; {:.2}% of the intents are delayed by over 3 ms",
        100.0 * divergent_fraction,
        single_bytes as f64 / cases.len() as f64,
        full_bytes as f64 / cases.len() as f64,
        batch_bytes as f64 / cases.len() as f64,
        get_percentile_ms(0.5),
        get_percentile_ms(0.99),
        get_percentile_ms(0.999),
        100.0 * added_us.iter().filter(|&&delay_us| delay_us > 3_000).count() as f64 / cases.len() as f64,
    );
}
