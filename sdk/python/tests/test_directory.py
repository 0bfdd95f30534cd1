"""The executors that a client of several groups connects to."""

import pytest
from quorate.directory import ClusterReply, Directory, Target
from quorate.options import Endpoint


def create_endpoint(name: str) -> Endpoint:
    return Endpoint(name, "us-east", f"https://{name}:7400")


@pytest.mark.parametrize(
    ("seed_names", "expected"), [("e", "def"), ("x", "abc"), ("be", "bea"), ("adbe", "adbe"), ("xfa", "fad")]
)
def test_call_targets_span_the_groups_of_the_seeds(seed_names: str, expected: str) -> None:
    directory = Directory([create_endpoint(name) for name in seed_names])
    groups = {
        group: [Target(create_endpoint(name), name) for name in names]
        for group, names in (("g0", "abc"), ("g1", "def"))
    }
    directory.record_reply("", ClusterReply(1, groups, ""))
    assert "".join(target.endpoint.name for target in directory.list_call_targets()) == expected
