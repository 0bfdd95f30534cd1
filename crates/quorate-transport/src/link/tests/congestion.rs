//! Congestion control, priorities and duplicates. Side 0 sends the load; both sides send heartbeats.

use std::collections::VecDeque;
use std::ops::Range;

use quorate_wire::{Delivery, Priority};

use super::simulation::{Bottleneck, DELAY_MS, PAYLOAD_BYTES, Simulation, create_settings, get_send_time_ms};
use crate::{LinkLoad, StreamPacer};

fn create_simulation() -> Simulation {
    let mut simulation = Simulation::connect(&create_settings());
    run_traffic(&mut simulation, 1000, 3, 0);
    simulation
}

/// Sends the given payloads in each millisecond, and returns the period.
fn run_traffic(simulation: &mut Simulation, duration_ms: u64, live_count: usize, repair_count: usize) -> Range<u64> {
    for _ in 0..duration_ms {
        if simulation.now_ms.is_multiple_of(10) {
            (0..2).for_each(|side| simulation.send_load(side, 1, Delivery::HEARTBEAT, 60));
        }
        simulation.send_load(0, repair_count, Delivery::REPAIR, PAYLOAD_BYTES);
        simulation.send_load(0, live_count, Delivery::LIVE, PAYLOAD_BYTES);
        simulation.run_idle(1);
    }
    simulation.now_ms - duration_ms..simulation.now_ms
}

#[derive(Debug)]
struct Figures {
    delivered_per_ms: f64,
    /// Beyond the path's `DELAY_MS`.
    mean_delay_ms: u64,
    max_delay_ms: u64,
}

/// Describes the payloads that were sent in `period`.
fn measure_delivery(simulation: &mut Simulation, period: &Range<u64>, priority: Priority) -> Figures {
    run_traffic(simulation, (period.end + 1500).saturating_sub(simulation.now_ms), 0, 0);
    let payloads = simulation.delivered[1].iter().filter(|(_, payload)| payload[16] == priority as u8);
    let times_ms = payloads.map(|(arrival_ms, payload)| (get_send_time_ms(payload), arrival_ms));
    let delays_ms: Vec<_> =
        times_ms.filter(|times| period.contains(&times.0)).map(|times| times.1 - times.0 - DELAY_MS).collect();
    let figures = Figures {
        delivered_per_ms: delays_ms.len() as f64 / (period.end - period.start) as f64,
        mean_delay_ms: delays_ms.iter().sum::<u64>() / delays_ms.len().max(1) as u64,
        max_delay_ms: delays_ms.into_iter().max().unwrap_or(0),
    };
    println!("period={period:?}, priority={priority:?}: {figures:?}");
    figures
}

#[test]
fn jitter_causes_neither_duplicates_nor_a_limit() {
    let mut simulation = create_simulation();
    simulation.paths[0].jitter_ms = 25;
    run_traffic(&mut simulation, 3000, 3, 0);
    let statistics = simulation.get_statistics(0);
    assert!(statistics.sent_duplicate_count == 0 && !statistics.is_congested, "{statistics:?}");
}

#[test]
fn duplicates_square_random_loss_without_delay_and_stop_with_it() {
    for loss_fraction in [0.01, 0.1, 0.35] {
        let mut simulation = create_simulation();
        simulation.paths.iter_mut().for_each(|path| path.loss_fraction = loss_fraction);
        run_traffic(&mut simulation, 300, 3, 0);
        let period = run_traffic(&mut simulation, 10_000, 3, 0);
        simulation.paths.iter_mut().for_each(|path| path.loss_fraction = 0.0);
        run_traffic(&mut simulation, 1200, 3, 0);
        assert!(!simulation.get_statistics(0).is_duplicating);
        let live = measure_delivery(&mut simulation, &period, Priority::Live);
        let max_loss_fraction = 1.2 * loss_fraction * loss_fraction + 0.0002;
        assert!(live.delivered_per_ms >= 3.0 * (1.0 - max_loss_fraction) && live.max_delay_ms == 0, "{live:?}");
    }
}

#[test]
fn a_burst_on_a_wide_link_never_waits_at_the_sender() {
    let disturbances: [fn(&mut Simulation); 6] = [
        |_| {},
        |simulation| simulation.paths[0].stalled_until_ms = simulation.now_ms + 200,
        |simulation| simulation.paths[0].extra_delay_ms = 20,
        |simulation| simulation.paths[0].extra_delay_ms = 190,
        |simulation| (simulation.paths[0].extra_delay_ms, simulation.paths[0].jitter_ms) = (35, 25),
        |simulation| (simulation.paths[0].extra_delay_ms, simulation.paths[0].loss_fraction) = (100, 0.35),
    ];
    let count_originals = |simulation: &Simulation| {
        let statistics = simulation.get_statistics(0);
        statistics.sent_datagram_count - statistics.sent_duplicate_count
    };
    for (index, disturb) in disturbances.iter().enumerate() {
        let mut simulation = create_simulation();
        disturb(&mut simulation);
        for step in 0..3000 {
            let live_count = if step % 400 < 300 { 3 } else { 36 };
            let earlier_count = count_originals(&simulation);
            run_traffic(&mut simulation, 1, live_count, 0);
            let sent_count = count_originals(&simulation) - earlier_count;
            assert!(sent_count >= live_count as u64, "index={index}, step={step}, sent_count={sent_count}");
        }
        assert!(simulation.get_statistics(0).queue_delay_us < 5_000, "index={index}");
    }
}

#[test]
fn duplicates_and_repair_use_only_spare_capacity() {
    for (capacity, loss_fraction, repair_count) in [(3.6, 0.02, 0), (5.0, 0.02, 0), (4.0, 0.0, 9), (8.0, 0.02, 9)] {
        let mut simulation = create_simulation();
        simulation.paths[0].bottleneck = Some(Bottleneck::new(capacity, 100.0));
        simulation.paths[0].loss_fraction = loss_fraction;
        run_traffic(&mut simulation, 1500, 3, repair_count);
        let period = run_traffic(&mut simulation, 8000, 3, repair_count);
        let live = measure_delivery(&mut simulation, &period, Priority::Live);
        assert!(live.delivered_per_ms >= 2.99 * (1.0 - loss_fraction), "capacity={capacity}: {live:?}");
        assert!(live.mean_delay_ms <= 15 && live.max_delay_ms <= 50, "capacity={capacity}: {live:?}");
        let repair = measure_delivery(&mut simulation, &period, Priority::Repair);
        assert!(repair_count == 0 || live.delivered_per_ms + repair.delivered_per_ms > 0.8 * capacity, "{repair:?}");
    }
}

#[test]
fn duplicates_yield_to_a_policer() {
    let mut simulation = create_simulation();
    simulation.paths[0].bottleneck = Some(Bottleneck::new(3.6, 5.0));
    simulation.paths[0].bottleneck.as_mut().unwrap().is_policer = true;
    run_traffic(&mut simulation, 100, 9, 0);
    let period = simulation.now_ms + 1000..simulation.now_ms + 9000;
    for step in 0..9000 {
        run_traffic(&mut simulation, 1, [1, 1, 7][step % 3], 0);
    }
    let live = measure_delivery(&mut simulation, &period, Priority::Live);
    assert!(live.delivered_per_ms >= 2.98, "{live:?}");
}

#[test]
fn an_overloaded_link_adds_only_the_allowance_to_live_traffic_and_recovers_within_a_second() {
    for (capacity, max_queue_ms, extra_delay_ms) in
        [(0.5, 100.0, 0), (2.0, 100.0, 75), (2.0, 2000.0, 0), (2.7, 500.0, 0)]
    {
        let mut simulation = create_simulation();
        simulation.paths.iter_mut().for_each(|path| path.extra_delay_ms = extra_delay_ms);
        simulation.paths[0].bottleneck = Some(Bottleneck::new(capacity, max_queue_ms));
        run_traffic(&mut simulation, 2000, 3, 1);
        let earlier = simulation.get_statistics(0);
        let overload = run_traffic(&mut simulation, 8000, 3, 1);
        let statistics = simulation.get_statistics(0);
        let sent_per_ms = (statistics.sent_datagram_count - earlier.sent_datagram_count) as f64 / 8000.0;
        assert!((3.15..3.6).contains(&sent_per_ms), "capacity={capacity}: sent_per_ms={sent_per_ms}");
        assert!(statistics.queue_delay_us >= 50_000, "capacity={capacity}: {statistics:?}");
        assert!(simulation.get_statistics(1).lost_datagram_count > 1000, "the receiver knows what it has missed");
        simulation.paths[0].bottleneck = None;
        run_traffic(&mut simulation, 1000, 3, 0);
        let recovery = run_traffic(&mut simulation, 500, 12, 0);

        let [live, repair] =
            [Priority::Live, Priority::Repair].map(|priority| measure_delivery(&mut simulation, &overload, priority));
        assert!(live.delivered_per_ms + repair.delivered_per_ms >= 0.85 * capacity, "capacity={capacity}");
        let live = measure_delivery(&mut simulation, &recovery, Priority::Live);
        assert_eq!((live.delivered_per_ms, live.max_delay_ms), (12.0, extra_delay_ms));
    }
}

/// Returns the mean delays in milliseconds of heartbeats and of live traffic, beyond the path's, on a link that has
/// two thirds of the capacity that its live traffic needs.
fn measure_overload_delays(max_queue_ms: f64) -> [u64; 2] {
    let mut simulation = create_simulation();
    simulation.paths[0].bottleneck = Some(Bottleneck::new(2.0, max_queue_ms));
    run_traffic(&mut simulation, 2000, 3, 1);
    let overload = run_traffic(&mut simulation, 8000, 3, 1);
    [Priority::Heartbeat, Priority::Live]
        .map(|priority| measure_delivery(&mut simulation, &overload, priority).mean_delay_ms)
}

#[test]
#[should_panic(expected = "heartbeats wait for the queue")]
fn known_issue_heartbeats_on_an_overloaded_link_stay_timely() {
    let [delay_ms, _] = measure_overload_delays(100.0);
    assert!(delay_ms <= 50, "heartbeats wait for the queue: delay_ms={delay_ms}");
}

#[test]
fn live_traffic_on_an_overloaded_link_with_a_short_buffer_stays_timely() {
    assert!(measure_overload_delays(100.0)[1] <= 140);
}

#[test]
#[should_panic(expected = "live traffic waits for the queue")]
fn known_issue_live_traffic_on_an_overloaded_link_with_a_deep_buffer_stays_timely() {
    let [_, delay_ms] = measure_overload_delays(2000.0);
    assert!(delay_ms <= 140, "live traffic waits for the queue: delay_ms={delay_ms}");
}

#[test]
fn jitter_and_route_steps_do_not_stop_the_duplicates_of_a_lossy_link() {
    for (jitter_ms, extra_delay_ms) in [(15, 0), (50, 0), (0, 10), (0, 30)] {
        let mut simulation = create_simulation();
        simulation.paths.iter_mut().for_each(|path| (path.loss_fraction, path.jitter_ms) = (0.1, jitter_ms));
        run_traffic(&mut simulation, 1000, 3, 0);
        simulation.paths[0].extra_delay_ms = extra_delay_ms;
        let period = run_traffic(&mut simulation, 3000, 3, 0);
        let live = measure_delivery(&mut simulation, &period, Priority::Live);
        assert!(live.delivered_per_ms >= 2.95, "jitter_ms={jitter_ms}, extra_delay_ms={extra_delay_ms}: {live:?}");
    }
}

#[test]
#[should_panic(expected = "a burst of loss takes both copies")]
fn known_issue_duplicates_repair_short_bursts_of_loss() {
    let mut simulation = create_simulation();
    let period = simulation.now_ms + 1000..simulation.now_ms + 3000;
    for step in 0..3000 {
        simulation.paths[0].loss_fraction = if step % 10 == 0 { 1.0 } else { 0.0 };
        run_traffic(&mut simulation, 1, 3, 0);
    }
    let live = measure_delivery(&mut simulation, &period, Priority::Live);
    assert!(live.delivered_per_ms >= 2.95, "a burst of loss takes both copies: {live:?}");
}

#[test]
fn repair_on_one_link_yields_to_live_traffic_on_others_that_share_the_uplink() {
    let bottleneck = Bottleneck::new(12.0, 100.0);
    let mut simulations = [0, 35, 75].map(|extra_delay_ms| {
        let mut simulation = create_simulation();
        simulation.paths.iter_mut().for_each(|path| (path.extra_delay_ms, path.loss_fraction) = (extra_delay_ms, 0.02));
        simulation.paths[0].bottleneck = Some(bottleneck.clone());
        simulation
    });
    for step in 0..10_000 {
        for index in (0..3).map(|offset| (step + offset) % 3) {
            run_traffic(&mut simulations[index], 1, 3, if index == 0 { 9 } else { 0 });
        }
    }
    let period = simulations[0].now_ms - 8000..simulations[0].now_ms;
    for simulation in &mut simulations {
        let live = measure_delivery(simulation, &period, Priority::Live);
        assert!(
            live.delivered_per_ms >= 2.92 && live.mean_delay_ms <= simulation.paths[0].extra_delay_ms + 15,
            "{live:?}"
        );
    }
}

#[test]
fn a_repair_payload_is_never_sent_after_its_expiry() {
    let mut simulation = create_simulation();
    simulation.paths[0].bottleneck = Some(Bottleneck::new(1.0, 100.0));
    run_traffic(&mut simulation, 2000, 3, 0);
    // The limit outlasts the bottleneck, so a backlog of repair payloads waits at the sender and none is lost.
    simulation.paths[0].bottleneck = None;
    simulation.send_load(0, 60, Delivery::REPAIR, PAYLOAD_BYTES);
    let now_us = simulation.get_time_us(0);
    for (marker, lifetime_us) in [(0xee, 20_000), (0xef, 900_000)] {
        simulation.links[0].send(
            now_us,
            &[marker; 17],
            Delivery { expires_us: now_us + lifetime_us, ..Delivery::REPAIR },
        );
    }
    run_traffic(&mut simulation, 1000, 3, 0);
    let is_delivered = |marker| simulation.delivered[1].iter().any(|(_, payload)| payload[16] == marker);
    assert_eq!((is_delivered(0xee), is_delivered(0xef)), (false, true));
    assert_eq!(simulation.get_statistics(0).expired_payload_count, 1);

    // `PeerSocket` subtracts the last reported count, so a peer's new key must not reset it.
    simulation.replace_peer(0, &create_settings()[0]);
    assert_eq!(simulation.get_statistics(0).expired_payload_count, 1);
}

#[test]
fn a_catch_up_stream_uses_spare_capacity_and_keeps_the_queue_short() {
    // 50, 200 and 1,000 Mbit/s.
    for capacity in [8.6, 34.0, 172.0] {
        let (mut simulation, mut pacer) = (create_simulation(), StreamPacer::default());
        let bottleneck = Bottleneck::new(capacity, 100.0);
        simulation.paths[0].bottleneck = Some(bottleneck.clone());
        let (start_ms, mut write_us, mut write_count) = (simulation.now_ms, 0, 0);
        // TCP's slow start, which never ends here: each acknowledged write permits two more.
        let (mut permitted_count, mut acknowledgement_times_ms) = (1, VecDeque::new());
        for _ in 0..10_000 {
            let (now_us, queue_delay_us) = (simulation.get_time_us(0), simulation.get_statistics(0).queue_delay_us);
            while acknowledgement_times_ms.pop_front_if(|time_ms| *time_ms <= simulation.now_ms).is_some() {
                permitted_count += 2;
            }
            while write_us <= now_us && permitted_count > 0 {
                permitted_count -= 1;
                if let Some(queue_ms) = bottleneck.enqueue_bytes(simulation.now_ms, StreamPacer::MAX_WRITE_BYTES) {
                    write_count += 1;
                    acknowledgement_times_ms.push_back(simulation.now_ms + queue_ms + 2 * DELAY_MS);
                }
                write_us = pacer.schedule_write(
                    now_us,
                    StreamPacer::MAX_WRITE_BYTES,
                    LinkLoad { queue_delay_us, sent_bytes_per_s: 3000 * PAYLOAD_BYTES as u64 },
                );
            }
            run_traffic(&mut simulation, 1, 3, 0);
        }
        let live = measure_delivery(&mut simulation, &(start_ms..start_ms + 10_000), Priority::Live);
        let used_share =
            (write_count * StreamPacer::MAX_WRITE_BYTES) as f64 / PAYLOAD_BYTES as f64 / 10_000.0 / (capacity - 3.0);
        println!("capacity={capacity}, used_share={used_share}");
        assert!(live.delivered_per_ms == 3.0 && live.mean_delay_ms <= 5 && live.max_delay_ms <= 40, "{live:?}");
        assert!(used_share > 0.5, "capacity={capacity}, used_share={used_share}");
    }
}

#[test]
fn a_catch_up_stream_never_waits_without_a_queue() {
    let mut pacer = StreamPacer::default();
    assert!((0..10_000).all(|_| pacer.schedule_write(7, StreamPacer::MAX_WRITE_BYTES, LinkLoad::default()) == 7));
}

#[test]
fn a_catch_up_stream_progresses_between_queues_that_it_does_not_cause() {
    let (mut pacer, mut now_us, mut byte_count) = (StreamPacer::default(), 0, 0);
    while now_us < 20_000_000 {
        let queue_delay_us = if now_us % 400_000 < 120_000 { 30_000 } else { 0 };
        let load = LinkLoad { queue_delay_us, sent_bytes_per_s: 10_000_000 };
        now_us = now_us.max(pacer.schedule_write(now_us, StreamPacer::MAX_WRITE_BYTES, load));
        byte_count += StreamPacer::MAX_WRITE_BYTES;
    }
    assert!(byte_count / 20 >= 2_500_000, "byte_count={byte_count}");
}

#[test]
fn a_catch_up_stream_recovers_from_jitter_at_its_start() {
    let (mut pacer, mut now_us) = (StreamPacer::default(), 0);
    // The outcomes of 4 s at 40,000 intents/s.
    for _ in 0..20_000_000 / StreamPacer::MAX_WRITE_BYTES {
        let queue_delay_us = [12_000, 7_000, 2_000, 9_000, 0, 4_000, 6_000, 1_000][now_us as usize / 10_000 % 8];
        let load = LinkLoad { queue_delay_us, sent_bytes_per_s: 0 };
        now_us = now_us.max(pacer.schedule_write(now_us, StreamPacer::MAX_WRITE_BYTES, load));
    }
    assert!(now_us < 4_000_000, "now_us={now_us}");
}
