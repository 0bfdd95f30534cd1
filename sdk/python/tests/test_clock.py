"""The correction of the bot's clock."""

import pytest
from quorate.routing.clock import ClockOffset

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


def test_old_lower_bound_does_not_outlast_a_drift_within_the_round_trip() -> None:
    clock = ClockOffset(3)
    record_round(clock, 0, [0] * 3)
    record_round(clock, 100_000, [-70] * 3)
    assert clock.get_correction_ms(TIME_MS - 500, 0) == 390
