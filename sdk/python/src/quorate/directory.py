"""What the replies to `GET /v1/cluster` say about the executors' addresses. It has no I/O."""

import json
from collections.abc import Sequence
from dataclasses import dataclass

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA384

from .options import Endpoint

PUBLIC_CONTEXT = "quorate public cluster document\n"
FIRST_GROUP = "g0"


@dataclass(frozen=True, slots=True)
class Target:
    """Where a client reaches an executor. Without a document it has no `machine_name`."""

    endpoint: Endpoint
    machine_name: str | None = None


@dataclass(frozen=True, slots=True)
class ClusterReply:
    """A verified document, and the machine that has sent it."""

    version: int
    groups: dict[str, list[Target]]
    responder: str


def list_authority_keys(ca_pem: str | None) -> list[ec.EllipticCurvePublicKey]:
    try:
        keys = [certificate.public_key() for certificate in x509.load_pem_x509_certificates((ca_pem or "").encode())]
    except ValueError:
        return []
    return [key for key in keys if isinstance(key, ec.EllipticCurvePublicKey) and key.curve.name == "secp384r1"]


def has_signed(key: ec.EllipticCurvePublicKey, payload: str, signature: bytes) -> bool:
    try:
        key.verify(signature, (PUBLIC_CONTEXT + payload).encode(), ec.ECDSA(SHA384()))
    except InvalidSignature:
        return False
    return True


def verify_reply(body: bytes, keys: Sequence[ec.EllipticCurvePublicKey]) -> ClusterReply | None:
    """Returns `None` unless one of `keys` has signed the document in `body`."""
    try:
        reply = json.loads(body)
        payload, signature = reply["signed"]["payload"], bytes.fromhex(reply["signed"]["signature"])
        if not any(has_signed(key, payload, signature) for key in keys):
            return None
        document = json.loads(payload)
        groups = {
            group["name"]: [
                Target(Endpoint(member["name"], member["region"], member["url"]), member["machine_name"])
                for member in group["executors"]
            ]
            for group in document["groups"]
        }
        return ClusterReply(document["version"], groups, str(reply["responder"]))
    except (ValueError, TypeError, KeyError, RecursionError):
        return None


class Directory:
    def __init__(self, seeds: Sequence[Endpoint]) -> None:
        self._seeds = seeds
        # By seed: the machine that has last replied at its URL.
        self._responders: dict[Endpoint, str] = {}
        # The highest version, or 0 while the seeds are the one group.
        self.version = 0
        self._groups = {FIRST_GROUP: [Target(seed) for seed in seeds]}

    def record_reply(self, url: str, reply: ClusterReply) -> None:
        self._responders |= {seed: reply.responder for seed in self._seeds if seed.url == url}
        if reply.version > self.version:
            self.version, self._groups = reply.version, reply.groups

    def list_groups(self) -> dict[str, list[Target]]:
        return {name: [self._find_target(member) for member in members] for name, members in self._groups.items()}

    def list_unconfirmed_seeds(self) -> list[Endpoint]:
        """Returns the seeds that may yet prove to lead to an executor, because no present machine has replied there."""
        members = [member for members in self._groups.values() for member in members]
        urls, machine_names = {member.endpoint.url for member in members}, {member.machine_name for member in members}
        return [
            seed for seed in self._seeds if seed.url not in urls and self._responders.get(seed) not in machine_names
        ]

    def list_seed_groups(self) -> list[str]:
        """Returns the groups that have a seed, in the order of the seeds."""
        groups = {target.endpoint.name: name for name, targets in self.list_groups().items() for target in targets}
        return list(dict.fromkeys(groups[seed.name] for seed in self._seeds if seed.name in groups))

    def list_call_targets(self) -> list[Target]:
        """Returns the executors for a client's streams: those of its first seed's group.

        Seeds in several groups take the first indexes, so that a dead group leaves executors that forward.
        """
        groups, names = self.list_groups(), self.list_seed_groups()
        first_group = groups[next(iter(names or groups))]
        if len(names) <= 1:
            return first_group
        members = {target.endpoint.name: target for name in names for target in groups[name]}
        seeds = [members[seed.name] for seed in self._seeds if seed.name in members]
        return list(dict.fromkeys(seeds + first_group))[: max(len(seeds), len(first_group))]

    def _find_target(self, member: Target) -> Target:
        """A seed at which the present machine has replied takes precedence. It may be a proxy or a NAT's address."""
        for seed in self._seeds:
            if member.machine_name is not None and self._responders.get(seed) == member.machine_name:
                return Target(Endpoint(seed.name, member.endpoint.region, seed.url), member.machine_name)
        return member
