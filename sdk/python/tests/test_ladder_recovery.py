"""The manual's recovery of a price ladder settles the ids that the ladder has used."""

import ast
import re
from pathlib import Path
from types import SimpleNamespace

import pytest
from quorate import Client, Intent, Refused, Submitted
from sdk_helpers import LIQUIDATION

PAGE_PATH = Path(__file__).parents[3] / "docs/bots/sdks.md"
LANDING = Submitted("signature", 1, 1, (), False)


@pytest.mark.parametrize("timeout_count", [0, 1, 2])
async def test_sample_finds_the_attempt_that_has_landed(timeout_count: int) -> None:
    outcomes: dict[str, object] = {}

    async def submit(attempt: Intent, **_: object) -> object:
        answer = Refused("ledger_timeout") if len(outcomes) < timeout_count else LANDING
        return outcomes.setdefault(attempt.intent_id, answer)

    async def settle(intent_id: str) -> object:
        return outcomes.get(intent_id, Refused("not_started"))

    client, intent, prices = SimpleNamespace(submit=submit, settle=settle), Intent("a", LIQUIDATION), [10, 20, 40]
    await Client.submit_price_ladder(client, intent, prices)
    [sample] = [text for text in re.findall(r"```python\n(.*?)```", PAGE_PATH.read_text(), re.S) if ".settle(" in text]
    variables = {"client": client, "intent": intent, "prices": prices, "Refused": Refused}
    await eval(compile(sample, PAGE_PATH, "exec", ast.PyCF_ALLOW_TOP_LEVEL_AWAIT), variables)
    assert variables["answer"] is LANDING
