use super::simulation::{DELAY_MS, Simulation, create_settings};
use crate::LinkSettings;
use crate::link::REKEY_DATAGRAM_COUNT;
use crate::wire::Datagram;

#[test]
fn traffic_resumes_one_round_trip_after_a_restart() {
    let settings = create_settings();
    let mut simulation = Simulation::connect(&settings);
    for downtime_ms in [60, 1000, 130, 60, 60, 300] {
        simulation.paths[0].loss_fraction = 1.0;
        simulation.run_load(downtime_ms, 1);
        simulation.paths[0].loss_fraction = 0.0;
        simulation.restart(0, &settings[0]);
        let restart_ms = simulation.now_ms;
        simulation.run_load(500, 1);
        let count_deliveries = |receiver, first_send_ms| {
            let send_times = first_send_ms..restart_ms + 400;
            let count =
                simulation.get_delivery_times_ms(receiver).filter(|times| send_times.contains(&times.0)).count();
            assert_eq!(count, send_times.count(), "receiver={receiver}, downtime_ms={downtime_ms}");
        };
        count_deliveries(0, restart_ms + DELAY_MS);
        count_deliveries(1, restart_ms + 2 * DELAY_MS);
    }
}

#[test]
fn traffic_resumes_at_once_when_a_partition_heals() {
    let settings = create_settings();
    for loss_fractions in [[1.0, 1.0], [1.0, 0.0]] {
        let mut simulation = Simulation::connect(&settings);
        [simulation.paths[0].loss_fraction, simulation.paths[1].loss_fraction] = loss_fractions;
        simulation.run_load(3020, 1);
        assert!(!simulation.get_statistics(1).is_connected);
        [simulation.paths[0].loss_fraction, simulation.paths[1].loss_fraction] = [0.0, 0.0];
        simulation.run_load(500, 1);
        simulation.run_idle(100);
        let expected_counts = loss_fractions.map(|fraction| if fraction == 1.0 { 500 } else { 3520 });
        assert_eq!([1, 0].map(|receiver| simulation.delivered[receiver].len()), expected_counts);
        assert!(!simulation.get_statistics(0).is_duplicating, "an outage is not random loss");
    }
}

#[test]
fn handshake_completes_at_50_percent_loss() {
    let settings = create_settings();
    let mut simulation = Simulation::connect(&settings);
    simulation.paths.iter_mut().for_each(|path| path.loss_fraction = 0.5);
    for side in [0, 1, 1, 0, 0, 1] {
        simulation.restart(side, &settings[side]);
        simulation.run_load(1500, 1);
        simulation.delivered = Default::default();
        simulation.run_load(100, 1);
        assert!(simulation.delivered.iter().all(|payloads| payloads.len() > 30), "side={side}");
    }
}

#[test]
fn rekeying_loses_nothing() {
    let settings = create_settings();
    let mut simulation = Simulation::connect(&settings);
    let session_count = simulation.get_statistics(0).session_count;
    simulation.links[0].sessions.get_sessions().for_each(|session| session.sent_count = REKEY_DATAGRAM_COUNT - 100);
    simulation.run_load(1000, 1);
    simulation.run_idle(100);
    assert_eq!(simulation.delivered.each_ref().map(Vec::len), [1000, 1000]);
    assert_eq!(simulation.get_statistics(0).session_count, session_count + 1);
    assert!(simulation.links[0].sessions.get_sessions().next().unwrap().sent_count < 1000);
}

#[test]
fn both_sides_name_a_difference_and_exchange_nothing() {
    let mut settings = create_settings();
    for settings in &mut settings {
        settings.required_values = vec![("settings.lifetime_slots".to_owned(), "8".to_owned())];
    }
    let modify = |change: &dyn Fn(&mut LinkSettings)| {
        let mut modified = settings[1].clone();
        change(&mut modified);
        modified
    };
    let cases = [
        (modify(&|settings| settings.cluster_id[0] = 1), "cluster_id differs"),
        (modify(&|settings| settings.required_values[0].1 = "9".to_owned()), "settings.lifetime_slots differs"),
        (modify(&|settings| settings.required_values.clear()), "number of required settings differs"),
        (modify(&|settings| settings.public_keys[0] = [9; 32]), "peer_public_key differs"),
        (settings[2].clone(), "index differs"),
    ];
    for (modified, expected) in cases {
        let mut simulation = Simulation::connect(&settings);
        simulation.restart(1, &modified);
        simulation.run_load(600, 1);
        for side in 0..2 {
            let rejection = simulation.get_statistics(side).rejection.unwrap_or_default();
            assert!(rejection.contains(expected), "side={side}, expected={expected}, rejection={rejection}");
            assert_eq!(simulation.delivered[side], []);
        }
        simulation.restart(1, &settings[1]);
        simulation.run_idle(300);
        assert_eq!(simulation.get_statistics(0).rejection, None);
    }
}

#[test]
fn a_peer_without_the_secret_key_gets_no_session() {
    let settings = create_settings();
    let mut simulation = Simulation::new(&settings);
    simulation.links[1].handshaker.secret_key = settings[2].secret_key;
    simulation.run_load(500, 1);
    assert!(simulation.get_statistics(0).rejection.unwrap().contains("failed authentication"));
    assert_eq!(simulation.delivered, [[], []]);
}

#[test]
fn a_forged_response_does_not_end_the_handshake() {
    let settings = create_settings();
    let mut simulation = Simulation::new(&settings);
    simulation.run_idle(1);
    let handshake_id = simulation.links[0].initiation.as_ref().unwrap().handshake_id;
    simulation.inject_datagram(0, &Datagram::Response { handshake_id: &handshake_id, message: &[9; 48] }.to_bytes());
    assert_eq!(simulation.get_statistics(0).invalid_datagram_count, 1);
    simulation.run_idle(2 * DELAY_MS);
    assert!(simulation.links[0].initiation.is_none(), "the authentic response completed the handshake");
}
