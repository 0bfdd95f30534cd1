"""The correction of the bot's clock."""

import time

import pytest
from quorate.driver import get_time_ms
from quorate.routing.clock import ClockOffset
from quorate.routing.link import Link
from quorate.v1.executor_pb2 import ServerState
from quorate.wall_clock import WallClock, compute_remaining_window_ms

TIME_MS = 1_800_000_000_000


def record_round(clock: ClockOffset, start_ms: int, errors_ms: list[int]) -> None:
    """Each executor with an error reads its clock halfway through a round trip of 80 ms that starts at `start_ms`."""
    for index, error_ms in enumerate(errors_ms):
        clock.record_sample(index, TIME_MS + start_ms + 40 + error_ms, start_ms, start_ms + 80)


@pytest.mark.parametrize(
    ("error_ms", "expected_ms"), [(-500, 460), (-51, 11), (-50, 0), (0, 0), (51, 0), (52, -92), (3_000, -3_040)]
)
def test_clock_is_corrected_by_the_bound_that_cannot_extend_a_deadline(error_ms: int, expected_ms: int) -> None:
    clock = ClockOffset(5)
    record_round(clock, 0, [0] * 5)
    assert clock.get_correction_ms(TIME_MS + error_ms, 0) == expected_ms


@pytest.mark.parametrize(
    ("endpoint_count", "errors_ms"),
    [
        (5, [0, 0, 0, 0, 350]),
        (5, [0, 0, 0, 350, 350]),
        (5, [0, 0, 0, -350, -350]),
        (5, [350, 350]),
        (2, [0, 350]),
        (1, [350]),
    ],
)
def test_minority_of_executors_changes_no_deadline(endpoint_count: int, errors_ms: list[int]) -> None:
    clock = ClockOffset(endpoint_count)
    record_round(clock, 0, errors_ms)
    assert clock.get_correction_ms(TIME_MS, 0) == 0


def test_stamp_from_before_an_uncounted_pause_is_not_corrected_by_it() -> None:
    clock = ClockOffset(5)
    record_round(clock, 0, [0] * 3)
    record_round(clock, 2_000, [10_000] * 3)
    assert [clock.get_correction_ms(TIME_MS + time_ms, time_ms) for time_ms in (1_000, 3_000)] == [0, 9_960]


@pytest.mark.parametrize("direction", [1, -1])
def test_slew_extends_no_deadline_and_costs_little_of_a_window(direction) -> None:
    def get_error_ms(time_ms):
        return direction * (10_000 - time_ms // 12)

    clock, ping_ms = ClockOffset(3), 0
    for time_ms in range(80, 20_000, 10):
        if time_ms >= ping_ms + 80:
            record_round(clock, ping_ms, [get_error_ms(ping_ms + 40)] * 3)
            clock.record_wall_offset(TIME_MS)
            ping_ms = time_ms + clock.limit_ping_interval_ms(4_000)
        excess_ms = clock.get_correction_ms(TIME_MS + time_ms, time_ms) - get_error_ms(time_ms)
        # The slew shows once it has outgrown the round trip.
        assert time_ms < 1_500 or -70 <= excess_ms <= 0, time_ms


@pytest.mark.parametrize("slew_divisor", [10, 50])
def test_backward_slew_extends_no_deadline_of_an_old_stamp(slew_divisor) -> None:
    clock = ClockOffset(3)
    for time_ms in range(0, 60_001, 100):
        record_round(clock, time_ms, [time_ms // slew_divisor - 10_000] * 3)
    assert -10_050 <= clock.get_correction_ms(TIME_MS + 100, 100) <= -10_000


@pytest.mark.parametrize("is_ping_under_way", [False, True])
def test_pings_restart_at_once_after_a_step(is_ping_under_way) -> None:
    link = Link(0, ServerState(), 1, has_datagrams=False)
    for _ in range(4):
        link.record_pong(0, 2_000, 1)
    assert link.handle_timer(2_001 if is_ping_under_way else 2_000) == is_ping_under_way
    link.restart_pings(2_000)
    if is_ping_under_way:
        link.record_pong(0, 2_000, 2_000)
    assert link.handle_timer(2_000)


def test_old_lower_bound_does_not_outlast_a_drift_within_the_round_trip() -> None:
    clock = ClockOffset(3)
    record_round(clock, 0, [0] * 3)
    record_round(clock, 100_000, [-70] * 3)
    assert clock.get_correction_ms(TIME_MS + 101_000 - 500, 101_000) == 390


@pytest.mark.parametrize(
    ("step_ms", "stamp_ms", "now", "expected_error_ms"),
    [
        pytest.param(-2_000, 900, 2_900, 0, id="before a backward step"),
        pytest.param(-30_000, 900, 63_000, 0, id="long before its submission and a backward step"),
        pytest.param(-2_000, 1_500, 3_500, -2_000, id="after the repeated times"),
        pytest.param(-3_600_000, -3_598_000, 2_000, -3_600_000, id="after a backward step beyond the longest window"),
        pytest.param(2_000, 900, 1_500, 0, id="before a forward step"),
        pytest.param(2_000, 3_500, 1_500, 2_000, id="after a forward step"),
    ],
)
def test_stamp_gets_the_earliest_time_at_which_the_clock_showed_it(step_ms, stamp_ms, now, expected_error_ms) -> None:
    clock = WallClock(TIME_MS + 1_000, 1_000)
    clock.record_reading(TIME_MS + 1_400 + step_ms, 1_400)
    clock.record_reading(TIME_MS + now + step_ms, now)
    assert clock.find_offset_ms(TIME_MS + stamp_ms) == TIME_MS + expected_error_ms


def test_monotonic_clock_counts_a_suspension(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(time, "clock_gettime", {time.CLOCK_MONOTONIC: 1, time.CLOCK_BOOTTIME: 4}.get)
    assert get_time_ms() == 4_000


def test_remaining_window_includes_the_lead_of_a_trigger_that_gets_a_backup() -> None:
    windows_ms = [compute_remaining_window_ms(300, TIME_MS + lead_ms, TIME_MS) for lead_ms in (-100, 0, 490, 600_000)]
    assert windows_ms == [200, 300, 790, 800]


def test_ended_slew_leaves_no_correction() -> None:
    for initial_error_ms in range(400, 500, 5):
        clock = ClockOffset(3)
        for time_ms in range(0, 20_000, 200):
            record_round(clock, time_ms, [max(0, initial_error_ms - time_ms // 12)] * 3)
            clock.record_wall_offset(TIME_MS)
        assert clock.get_correction_ms(TIME_MS + 20_000, 20_000) == 0, initial_error_ms
