use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use quorate_rules::{Record, Version, Vote};
use quorate_types::{Digest, ExecutorSet, Fingerprint, RefusalReason, RequestHash};

pub const VERSION_COUNT: u8 = 3;
pub const ROUND_COUNT: usize = 3;

pub fn create_config(case_count: u32) -> ProptestConfig {
    ProptestConfig { cases: case_count, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() }
}

/// Version `number` expires in slot `number`. Versions 1 and 2 are different builds of one request.
pub fn create_version(number: u8) -> Version {
    Version {
        request_hash: RequestHash(number.div_ceil(2).into()),
        digest: Digest([number; 16]),
        expiry_slot: number.into(),
        fingerprint: Fingerprint([0, 0, number.into(), 0, 0, 0, 0, 0]),
    }
}

pub fn create_vote(number: u8, excluded: &[usize]) -> Option<Vote> {
    Some(Vote { version: create_version(number), excluded: excluded.iter().copied().collect() })
}

pub fn generate_record() -> impl Strategy<Value = Record> {
    let number = prop_oneof![3 => Just(1), 2 => 1..=VERSION_COUNT];
    let excluded = prop_oneof![3 => Just(0), 1 => (0..7).prop_map(|index| 1_u8 << index), 1 => 0..128_u8];
    let vote = (number, excluded)
        .prop_map(|(number, bits)| Vote { version: create_version(number), excluded: ExecutorSet(bits) });
    let ballots = prop::collection::vec(prop::option::weighted(0.8, vote), 0..=ROUND_COUNT);
    let written = (ballots, any::<bool>()).prop_map(|(ballots, is_closed)| {
        let record = Record { ballots: ballots.into(), close: None };
        if is_closed { record.with_close(RefusalReason::StalePin) } else { record }
    });
    prop_oneof![8 => written, 1 => (0..=u64::from(VERSION_COUNT)).prop_map(Record::from_recovery)]
}
