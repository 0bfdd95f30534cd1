"""How a client reaches a cluster."""

import ipaddress
import os
import re
import tomllib
from collections.abc import Mapping, Sequence
from dataclasses import KW_ONLY, dataclass, field
from pathlib import Path
from typing import Any, Literal, Self
from urllib.parse import urlsplit

from .errors import ConfigError

MAX_ENDPOINT_COUNT = 7
CONFIG_VERSION = 1
# A token that was pasted in place of a path or a key must not reach an error message.
TOKEN_PATTERN = re.compile(r"qrt_[\w-]+")
CONFIG_TYPES = {"version": int, "region": str, "token_file": str, "ca_file": str, "endpoint": list}
ENDPOINT_TYPES = {"name": str, "region": str, "url": str}


@dataclass(frozen=True, slots=True)
class Endpoint:
    """One executor's API."""

    name: str
    region: str
    url: str


@dataclass(frozen=True, slots=True)
class ClientOptions:
    endpoints: Sequence[Endpoint]
    """The seeds: one to seven executors, from which the client learns the others."""
    token: str = field(repr=False)
    _: KW_ONLY
    ca_pem: str | None = field(default=None, repr=False)
    """The authority that signs the executors' certificates and the cluster document. Required for `https` endpoints.
    Without the cluster's own authority, the client uses only `endpoints`."""
    region: str | None = None
    """The region in which the bot runs. Its executors are preferred unless another is clearly faster."""
    timeout_ms: float = 60_000
    """How long the client follows an intent, and how long `connect` waits for a ready executor."""
    max_in_flight_count: int = 50_000
    """Further calls are rejected while this many have no result."""
    backup_transport: Literal["datagram", "stream"] = "datagram"
    """`stream` suits a network that forbids UDP. It costs more CPU, and under packet loss a failover misses triggers;
    see journal/backups.md."""

    def __post_init__(self) -> None:
        names = [endpoint.name for endpoint in self.endpoints]
        if not 1 <= len(names) <= MAX_ENDPOINT_COUNT or len(set(names)) < len(names):
            raise ConfigError(f"endpoints: expected 1 to {MAX_ENDPOINT_COUNT} distinct names, got {names}")
        for endpoint in self.endpoints:
            if parse_url(endpoint)[2] and not self.ca_pem:
                raise ConfigError(f"url of {endpoint.name}: https needs ca_file or ca_pem")
        if not re.fullmatch(r"[!-~]+", self.token):
            raise ConfigError("token: expected printable ASCII characters without spaces")
        for name, value in (("timeout_ms", self.timeout_ms), ("max_in_flight_count", self.max_in_flight_count)):
            if not value > 0:
                raise ConfigError(f"{name}: expected a positive number, got {value!r}")
        if self.backup_transport not in ("datagram", "stream"):
            raise ConfigError(f"backup_transport: expected 'datagram' or 'stream', got {self.backup_transport!r}")

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Self:
        """Reads a `client.toml` of `quorate init` or `quorate dev`, and the files that it names."""
        path = Path(path)
        try:
            config = check_table(tomllib.loads(read_text(path)), CONFIG_TYPES, optional_keys=("region", "ca_file"))
            if config["version"] != CONFIG_VERSION:
                raise ConfigError(f"version: expected {CONFIG_VERSION}, got {config['version']}")
            return cls(
                [Endpoint(**check_table(table, ENDPOINT_TYPES)) for table in config["endpoint"]],
                read_token(path.parent / config["token_file"]),
                ca_pem=read_text(path.parent / config["ca_file"]) if "ca_file" in config else None,
                region=config.get("region"),
            )
        except (OSError, ValueError, ConfigError) as error:
            raise ConfigError(TOKEN_PATTERN.sub("(a token)", f"{path}: {error}")) from None

    def find_endpoint_index(self, name: str) -> int:
        return find_name_index(self.endpoints, name)


def find_name_index(endpoints: Sequence[Endpoint], name: str) -> int:
    names = [endpoint.name for endpoint in endpoints]
    if name not in names:
        raise ConfigError(f"executor: expected one of {names}, got {name!r}")
    return names.index(name)


def parse_url(endpoint: Endpoint) -> tuple[str, int, bool]:
    """Returns the host, the port and whether to use TLS. Plain HTTP off loopback would expose the token."""
    try:
        parts = urlsplit(endpoint.url)
        host, is_secure = parts.hostname, parts.scheme == "https"
        if host and is_secure:
            return host, parts.port or 443, True
        if host and parts.scheme == "http" and (host == "localhost" or ipaddress.ip_address(host).is_loopback):
            return host, parts.port or 80, False
    except ValueError:
        pass
    raise ConfigError(f"url of {endpoint.name}: expected https://HOST:PORT, or http on a loopback address")


def describe_value(value: object) -> str:
    """Text is never quoted, because it may be a token or a URL with an API key."""
    return repr(value) if isinstance(value, int | float) else f"a value of type {type(value).__name__}"


def check_table(table: object, types: Mapping[str, type], optional_keys: Sequence[str] = ()) -> dict[str, Any]:
    if not isinstance(table, dict):
        raise ConfigError(f"expected a table with the keys {list(types)}, got {describe_value(table)}")
    for key, value in table.items():
        if key not in types:
            raise ConfigError(f"unknown key {key!r}, expected one of {list(types)}")
        if type(value) is not types[key]:
            raise ConfigError(f"{key}: expected a value of type {types[key].__name__}, got {describe_value(value)}")
    for key in types:
        if key not in table and key not in optional_keys:
            raise ConfigError(f"missing key {key!r}")
    return table


def read_text(path: Path) -> str:
    return path.read_text(encoding="utf-8-sig")


def read_token(path: Path) -> str:
    mode = path.stat().st_mode & 0o777
    if os.name == "posix" and mode & 0o077:
        raise ConfigError(f"token_file: {path} has mode {mode:o}, expected 600, so that other users cannot read it")
    return read_text(path).strip()
