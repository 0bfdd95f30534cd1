//! Clusters of several groups.

use quorate_simulator::run_groups;

#[test]
fn groups_keep_every_guarantee_and_never_affect_each_other() {
    let reports = [(0, 2), (1, 3), (0, 30)].map(|(seed, group_count)| run_groups(seed, group_count)).concat();
    reports.iter().for_each(|report| assert_eq!(report.violations, []));
    let histories = || reports.iter().map(|report| &report.history);
    assert!(histories().any(|history| !history.ledger.records.is_empty()));
    assert!(histories().any(|history| history.cap.is_some() && !history.ledger.landings.is_empty()));
}
