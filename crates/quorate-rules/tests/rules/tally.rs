//! `Tally` against a reference that tries every set of executors for every version.

use proptest::prelude::*;
use quorate_rules::{Quorums, Record, Tally, UnsyncedRecord, Viability};
use quorate_types::{ExecutorSet, RefusalReason, Slot};

use crate::strategies::*;

/// No record names this version.
const UNSEEN_NUMBER: u8 = VERSION_COUNT + 1;

fn create_tally(records: &[Record]) -> Tally {
    let mut tally = Tally::default();
    records.iter().enumerate().for_each(|(author, record)| tally.merge_record(author, record));
    tally
}

/// Returns whether `tally` proves a refusal once each executor has followed its slot in `followed_slots`.
fn is_refused(tally: &Tally, followed_slots: &[Slot]) -> bool {
    let mut tally = tally.clone();
    followed_slots.iter().enumerate().for_each(|(author, &slot)| tally.merge_followed_slot(author, slot));
    tally.has_refusal_proof(&Quorums::new(followed_slots.len()))
}

/// Returns whether a majority has voted, or with `counts_unknown` could still vote, for version `number` in `round`.
fn has_majority(records: &[Record], round: usize, number: u8, counts_unknown: bool) -> bool {
    let mut sets = (0..1 << records.len()).map(ExecutorSet).filter(|set| 2 * set.len() > records.len());
    sets.any(|set| {
        set.iter().all(|member| match records[member].ballots.get(round) {
            Some(Some(vote)) => vote.version == create_version(number) && (vote.excluded & set).is_empty(),
            Some(None) => false,
            None => counts_unknown && records[member].close.is_none_or(|close| close.has_lost_votes),
        })
    })
}

fn generate_records() -> impl Strategy<Value = Vec<Record>> {
    prop_oneof![Just(3), Just(5), Just(7)].prop_flat_map(|count| prop::collection::vec(generate_record(), count))
}

proptest! {
    #![proptest_config(create_config(3000))]

    #[test]
    fn certificate_matches_the_reference(records in generate_records()) {
        let is_certified = |round| (1..=VERSION_COUNT).any(|number| has_majority(&records, round, number, false));
        let certificate = create_tally(&records).find_certificate(&Quorums::new(records.len()));
        prop_assert_eq!(certificate.map(|found| found.round), (0..ROUND_COUNT).find(|&round| is_certified(round)));
        if let Some(certificate) = certificate {
            prop_assert_eq!(certificate.voters.len(), records.len() / 2 + 1);
            for voter in certificate.voters.iter() {
                let vote = records[voter].ballots[certificate.round].unwrap();
                prop_assert!(vote.version == certificate.version && (vote.excluded & certificate.voters).is_empty());
            }
        }
    }

    #[test]
    fn viability_matches_the_reference(records in generate_records(), later_round_count in 0..3_usize) {
        let round = records[0].ballots.len() + later_round_count;
        let viability = create_tally(&records).compute_earlier_viability(&Quorums::new(records.len()), 0, round);
        let mut records = records;
        records[0].ballots.resize(round, None);
        let is_viable = |number| (0..round).any(|earlier_round| has_majority(&records, earlier_round, number, true));
        for number in 1..=VERSION_COUNT {
            let is_permitted = (1..=UNSEEN_NUMBER).all(|other| other == number || !is_viable(other));
            prop_assert_eq!(viability.permits(&create_version(number)), is_permitted);
        }
    }

    #[test]
    fn refusal_proof_matches_the_reference(records in generate_records(), slots in prop::array::uniform7(0..4_u64)) {
        let closes = || records.iter().filter_map(|record| record.close);
        let is_majority = |count: usize| 2 * count > records.len();
        let count_followers = |slot| records.iter().zip(slots).filter(|(record, followed_slot)| record.close.is_some() && *followed_slot >= slot).count();
        let count_expired = |slot| closes().filter(|close| close.max_expiry_slot <= slot).count();
        let has_expired = (0..4).any(|slot| is_majority(count_expired(slot)) && is_majority(count_followers(slot)));
        let is_viable = |round| (1..=UNSEEN_NUMBER).any(|number| has_majority(&records, round, number, true));
        let is_proven = is_majority(closes().count()) && (has_expired || !(0..=ROUND_COUNT).any(is_viable));
        prop_assert_eq!(is_refused(&create_tally(&records), &slots[..records.len()]), is_proven);
    }

    /// The model check gives each step the most that could be known, and relies on this.
    #[test]
    fn earlier_records_never_permit_more(records in generate_records(), author in 1..3_usize, round_count in 0..4_usize) {
        let quorums = Quorums::new(records.len());
        let mut earlier = records.clone();
        earlier[author].ballots.truncate(round_count);
        earlier[author].close = None;
        let (tally, earlier_tally) = (create_tally(&records), create_tally(&earlier));
        prop_assert!(earlier_tally.find_certificate(&quorums).is_some() <= tally.find_certificate(&quorums).is_some());
        for number in 1..=VERSION_COUNT {
            let round = records[0].ballots.len();
            let permits = |tally: &Tally| tally.compute_earlier_viability(&quorums, 0, round).permits(&create_version(number));
            let is_refused = |tally: &Tally| is_refused(tally, &vec![u64::from(number) - 1; records.len()]);
            prop_assert!(permits(&earlier_tally) <= permits(&tally) && is_refused(&earlier_tally) <= is_refused(&tally));
        }
    }

    #[test]
    fn newest_record_wins_in_either_order(record in generate_record(), round_count in 0..4_usize) {
        let earlier = Record { ballots: record.ballots.iter().take(round_count).copied().collect(), close: None };
        for order in [[&earlier, &record], [&record, &earlier]] {
            let mut tally = Tally::default();
            order.into_iter().for_each(|merged| tally.merge_record(2, merged));
            prop_assert_eq!(&tally.get_record(2), &record);
            tally.discard_record(2);
            prop_assert_eq!((tally.get_record(2), tally.get_authors() | tally.get_closed()), Default::default());
        }
    }
}

#[test]
fn exclusion_resolves_a_split_with_a_silent_executor() {
    let compute_viability = |excluded: &[usize]| {
        let votes = [create_vote(1, &[]), create_vote(1, &[]), create_vote(3, excluded), create_vote(3, &[])];
        let records = votes.map(|vote| Record::default().with_ballot(0, vote));
        create_tally(&records).compute_earlier_viability(&Quorums::new(5), 0, 1)
    };
    assert_eq!(compute_viability(&[]), Viability::Many);
    assert_eq!(compute_viability(&[4]), Viability::One(create_version(1)));
}

#[test]
fn lost_votes_leave_only_the_expiry_as_proof() {
    let closed = Record::default().with_close(RefusalReason::QuorumTimeout);
    assert!(is_refused(&create_tally(&[closed.clone(), closed.clone(), closed.clone()]), &[0; 5]));
    let tally = create_tally(&[closed.clone(), closed, Record::from_recovery(9)]);
    assert!(!is_refused(&tally, &[8; 5]) && is_refused(&tally, &[9; 5]));
}

#[test]
fn expiry_is_proof_only_once_a_quorum_has_followed_it() {
    let tally = create_tally(&vec![Record::from_recovery(9); 5]);
    assert!(!is_refused(&tally, &[Slot::MAX, Slot::MAX, 8, 8, 8]));
    assert!(is_refused(&tally, &[0, 0, 9, 9, 9]));
}

#[test]
fn record_is_released_once_and_only_after_its_sync() {
    let record = Record::default().with_ballot(0, create_vote(1, &[]));
    let mut unsynced = UnsyncedRecord::new(7, record.clone());
    assert_eq!([6, 7, 8].map(|sequence| unsynced.take_synced_record(sequence)), [None, Some(record), None]);
}

#[test]
#[should_panic(expected = "round=0, entered=1")]
fn second_ballot_in_one_round_panics() {
    let _ = Record::default().with_ballot(0, None).with_ballot(0, create_vote(1, &[]));
}

#[test]
fn mismatch_names_the_first_differing_field_of_one_request() {
    assert_eq!(create_version(1).find_mismatch(&create_version(2)), Some("prices"));
    assert_eq!(create_version(1).find_mismatch(&create_version(3)), None);
}

#[test]
fn close_whose_ballots_are_missing_proves_no_skip_until_they_arrive() {
    let record = Record::default().with_ballot(0, create_vote(1, &[])).with_close(RefusalReason::QuorumTimeout);
    let (quorums, close) = (Quorums::new(5), record.close.unwrap());
    let mut tally = Tally::default();
    (0..3).for_each(|author| tally.merge_close(author, 1, close));
    assert_eq!(tally.compute_earlier_viability(&quorums, 4, 1), Viability::Many);
    assert!(!is_refused(&tally, &[0; 5]) && is_refused(&tally, &[1; 5]));
    tally.merge_record(0, &record);
    assert_eq!(tally.get_record(0), record);
}

#[test]
fn own_ballot_is_refused_while_another_version_is_viable() {
    let records = [1, 1, 3].map(|number| Record::default().with_ballot(0, create_vote(number, &[4])));
    let (tally, quorums) = (create_tally(&records), Quorums::new(5));
    assert!(tally.add_own_ballot(&quorums, 2, 1, create_vote(1, &[])).is_some());
    assert!(tally.add_own_ballot(&quorums, 2, 1, create_vote(3, &[])).is_none());
}
