"""A ladder of prices, with scripted answers."""

from types import SimpleNamespace

import pytest
from quorate import Client, InDoubtError, Intent, Refused, RejectedError, Submitted
from sdk_helpers import LIQUIDATION

TIMEOUT, LANDING = Refused("ledger_timeout"), Submitted("signature", 1, 1, (), False, execution_error='"Unknown"')


@pytest.mark.parametrize(
    "answers",
    [
        [LANDING],
        [TIMEOUT, LANDING],
        [TIMEOUT, Refused("stale_pin")],
        [TIMEOUT, InDoubtError("no_reply")],
        [TIMEOUT] * 3,
    ],
)
async def test_only_a_ledger_timeout_leads_to_the_next_price(answers: list[object]) -> None:
    attempts: list[Intent] = []

    async def submit(intent: Intent, **_: object) -> object:
        attempts.append(intent)
        if isinstance(answer := answers[len(attempts) - 1], Exception):
            raise answer
        return answer

    client, intent = SimpleNamespace(submit=submit), Intent("a", LIQUIDATION, lifetime_slots=4)
    try:
        result = await Client.submit_price_ladder(client, intent, [10, 20, 40])
    except InDoubtError as error:
        result = error
    assert result is answers[-1]
    expected = [("a/0", 10, 4), ("a/1", 20, 4), ("a/2", 40, 4)][: len(answers)]
    assert [(each.intent_id, each.compute_unit_price, each.lifetime_slots) for each in attempts] == expected
    with pytest.raises(RejectedError, match="prices"):
        await Client.submit_price_ladder(client, intent, [])
