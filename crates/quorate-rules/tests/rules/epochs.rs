use quorate_rules::{Endorsers, Epoch, EpochKnowledge, EpochRecord, Incarnations, SourceRules, Sources};
use quorate_types::{BlockTime, ExecutorSet};

fn create_epoch(number: u64, slot: u64) -> Epoch {
    Epoch { record: EpochRecord { number, ..EpochRecord::default() }, block: BlockTime { slot, time_ms: 0 } }
}

#[test]
fn earliest_record_of_the_highest_number_wins_in_any_order() {
    let epochs = [create_epoch(1, 5), create_epoch(2, 9), create_epoch(2, 8), create_epoch(1, 12)];
    for rotation in 0..epochs.len() {
        let mut knowledge = EpochKnowledge::default();
        epochs.iter().cycle().skip(rotation).take(epochs.len()).for_each(|&epoch| knowledge.add_candidate(epoch));
        assert!(!knowledge.decide_through(7) && knowledge.decide_through(8));
        knowledge.add_candidate(create_epoch(2, 7));
        assert_eq!(knowledge, EpochKnowledge { current: epochs[2], candidate: None });
    }
}

#[test]
fn member_that_returns_is_synced_only_by_a_later_copy() {
    let without = EpochRecord::default().create_successor(ExecutorSet(1), &Incarnations::default());
    let with = without.create_successor(ExecutorSet::EMPTY, &Incarnations::default());
    assert!(!without.is_synced(0, Some(1)) && !with.is_synced(0, Some(1)) && !with.is_synced(1, None));
    assert!(with.is_synced(0, Some(2)) && with.is_synced(1, Some(0)));
}

#[test]
fn removal_needs_a_quorum_of_synced_or_forced_endorsers_that_stay() {
    let previous = EpochRecord::default();
    // The removed executors; all, the synced and the forced endorsers.
    for (sets, expected) in [
        ([0, 0b00111, 0, 0], true),
        ([0, 0b00011, 0b00011, 0], false),
        ([0b10000, 0b00111, 0b00111, 0], true),
        ([0b10000, 0b01111, 0b00011, 0b01100], false),
        ([0b00100, 0b00111, 0b00111, 0], false),
        ([0b11000, 0b00111, 0, 0b00111], true),
    ] {
        let [removed, all, synced, forced] = sets.map(ExecutorSet);
        let record = previous.create_successor(removed, &Incarnations::default());
        assert_eq!(Endorsers { all, synced, forced }.permit_record(&previous, &record, 3), expected, "sets={sets:?}");
    }
}

#[test]
fn start_needs_the_refusals_and_the_votes() {
    // The members; all, the active and the synced sources, those with data and those past the expiry.
    for (name, sets, is_registered, expected) in [
        ("every peer", [0b11111, 0b11111, 0, 0b00100, 0b00111, 0], false, true),
        ("every peer, two disks", [0b11111, 0b11111, 0, 0b00011, 0b00011, 0], true, false),
        ("every peer, none synced", [0b11111, 0b11111, 0, 0, 0b11111, 0], true, false),
        ("three active, no record", [0b11111, 0b01111, 0b01110, 0b01110, 0b01110, 0], false, false),
        ("three active", [0b11111, 0b01111, 0b01110, 0b01110, 0b01110, 0], true, true),
        ("two peers, early", [0b11111, 0b00111, 0b00110, 0b00111, 0b00111, 0], true, false),
        ("two peers", [0b11111, 0b00111, 0, 0b00111, 0b00111, 0b00111], true, true),
        ("two peers, one member", [0b11001, 0b00111, 0b00110, 0b00001, 0b00111, 0b00111], true, false),
        ("two of three members", [0b10011, 0b01111, 0, 0b00011, 0b01111, 0b01111], true, false),
        ("one active member", [0b10011, 0b00111, 0b00010, 0b00010, 0b00110, 0b00111], true, true),
    ] {
        let [members, all, active, synced, with_data, past_expiry] = sets.map(ExecutorSet);
        let sources =
            Sources { all, active, with_data, undamaged: with_data, synced, past_expiry, forced: ExecutorSet::EMPTY };
        let rules = SourceRules { executors: ExecutorSet(0b11111), members, quorum_size: 3 };
        assert_eq!(rules.permits_start(&sources, is_registered), expected, "name={name}");
    }
}
