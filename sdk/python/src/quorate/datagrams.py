"""Seals and sends the datagrams that carry backups. docs/reference/api.md has the format."""

import contextlib
import socket
import struct
from typing import Any

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from .v1.executor_pb2 import Hello

# The session id and the sequence number, which together are the nonce.
HEADER = struct.Struct(">IQ")


def seal_batch(key: AESGCM, session_id: int, sequence: int, batch: bytes) -> bytes:
    header = HEADER.pack(session_id, sequence)
    return header + key.encrypt(header, batch, None)


class DatagramSession:
    """The key and the socket of one stream's datagrams."""

    def __init__(self, hello: Hello, family: socket.AddressFamily, address: tuple[Any, ...]) -> None:
        self._key, self._session_id, self._address = AESGCM(hello.datagram_key), hello.datagram_session_id, address
        self._socket = socket.socket(family, socket.SOCK_DGRAM)
        self._socket.setblocking(False)

    def send_batch(self, sequence: int, batch: bytes) -> None:
        """Never blocks. A datagram that cannot be sent is lost like any other, and probes show a lasting failure."""
        with contextlib.suppress(OSError):
            self._socket.sendto(seal_batch(self._key, self._session_id, sequence, batch), self._address)

    def close(self) -> None:
        self._socket.close()
