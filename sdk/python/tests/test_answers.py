"""The decoding of replies."""

import pytest
from quorate.answers import decode_reply
from quorate.v1.executor_pb2 import Reply


@pytest.mark.parametrize("conflict", [None, False, True])
def test_unknown_conflict_stays_unknown(conflict: bool | None) -> None:
    reply = Reply(answer={"submitted": {"signature": bytes(64), "conflict": conflict}})
    assert decode_reply(Reply.FromString(reply.SerializeToString()), ()).is_conflict is conflict
