"""Reads the files of a recorded run: `quorate load` histories, the ledger's arrival log and a fault timeline.

docs/benchmarking.md has the layout of a history, and crates/quorate-ledger/src/store that of the arrival log.
All times are Unix time in microseconds.
"""

import hashlib
import json
import struct
import zlib
from collections.abc import Iterator
from enum import IntEnum
from pathlib import Path
from typing import NamedTuple

from history import Json

CALL_LAYOUT = struct.Struct("<BBBBBBQI6s6sqII8s6sI")
FRAME_HEADER = struct.Struct("<QIQQ")
ARRIVAL_LAYOUT = struct.Struct("<BBQHB6s16s64s")
CLOCK_SAMPLE_TAG, END_TAG = 0x80, 0x81
PRELOADED_PURPOSE, FIRST_READ_PURPOSE = 5, 7


class Status(IntEnum):
    SUBMITTED = 1
    REFUSED = 2
    PENDING = 3
    UNKNOWN = 4
    REJECTED = 5
    UNANSWERED = 6
    INVALID = 7


class Call(NamedTuple):
    """One SDK call. Its times are on the ledger's clock, and wrong by at most `clock_error_us`."""

    has_request: bool
    region_index: int
    executor_index: int
    status: Status
    pinned_slot: int
    scheduled_us: int
    sent_us: int
    answered_us: int
    deadline_us: int
    clock_error_us: int
    signature_prefix: bytes
    slot: int


class Arrival(NamedTuple):
    time_us: int
    sender_index: int
    is_accepted: bool
    slot: int
    digest: bytes
    signature_prefix: bytes
    # `None` if the blockhash is unknown or has expired.
    reference_slot: int | None


class Partition(NamedTuple):
    """An interval during all of which `executor_indexes` and the other executors were cut off in both directions."""

    executor_indexes: set[int]
    start_us: int
    end_us: int


class Topology:
    """One-way delays along the shortest path."""

    def __init__(self, description: Json) -> None:
        regions = description["regions"]
        self.region_names = list(regions)
        executors = [(name, index + 1) for name in regions for index in range(regions[name]["executor_count"])]
        self.executor_names = [f"{name}-{number}" for name, number in executors]
        self.executor_regions = [self.region_names.index(name) for name, _ in executors]
        self.ledger_delays_us = [regions[name]["ledger_rtt_ms"] * 500 for name, _ in executors]
        self.quorum_size = len(executors) // 2 + 1
        indexes = range(len(regions))
        delays_us = [[0 if source == target else float("inf") for target in indexes] for source in indexes]
        for link in description["link"]:
            source, target = map(self.region_names.index, link["regions"])
            delays_us[source][target] = delays_us[target][source] = link["rtt_ms"] * 500
        for via in indexes:
            for row in delays_us:
                row[:] = [min(row[target], row[via] + delays_us[via][target]) for target in indexes]

        def compute_floor_us(region: int, sender_region: int) -> float:
            votes_us = [delays_us[region][voter] + delays_us[voter][sender_region] for voter in self.executor_regions]
            return sorted(votes_us)[self.quorum_size - 1]

        # By the bot's region and the sender: the least time from a call to a certificate.
        self.certificate_delays_us = [
            [compute_floor_us(region, sender_region) for sender_region in self.executor_regions] for region in indexes
        ]


def read_history(path: Path) -> tuple[Json, Iterator[tuple[bytes, Call]]]:
    """Returns the header, and each call with its intent key."""
    content = memoryview(path.read_bytes())
    magic, version, header_length = struct.unpack_from("<8sII", content)
    assert (magic, version) == (b"QRTHISTO", 1), f"path={path}: magic={magic!r}, version={version}"
    header, records = json.loads(bytes(content[16 : 16 + header_length])), content[16 + header_length :]
    assert len(records) % 64 == 0 and records[-64] == END_TAG, f"path={path}: the end record is missing"
    samples = []
    for offset in range(0, len(records), 64):
        assert zlib.crc32(records[offset : offset + 60]) == int.from_bytes(records[offset + 60 : offset + 64], "little")
        if records[offset] == CLOCK_SAMPLE_TAG:
            samples.append(struct.unpack_from("<qqq", records, offset + 1))
    # One offset serves the whole run. Drift makes the bounds cross, and then counts as error.
    lower_us = max((ledger_us - received_us for _, ledger_us, received_us in samples), default=0)
    upper_us = min((ledger_us - sent_us for sent_us, ledger_us, _ in samples), default=0)
    offset_us, error_us = (lower_us + upper_us) // 2, abs(upper_us - lower_us) // 2

    def iterate_calls() -> Iterator[tuple[bytes, Call]]:
        for purpose, region, _, executor, status, _, number, _, *fields in CALL_LAYOUT.iter_unpack(records):
            if purpose in (CLOCK_SAMPLE_TAG, END_TAG, PRELOADED_PURPOSE):
                continue
            pin, deadline_ms, scheduled_us, lag_us, delay_us, signature_prefix, slot, _ = fields
            scheduled_us += offset_us
            call = Call(
                has_request=purpose < FIRST_READ_PURPOSE,
                region_index=region,
                executor_index=executor,
                status=Status(status),
                pinned_slot=int.from_bytes(pin, "little"),
                scheduled_us=scheduled_us,
                sent_us=scheduled_us + lag_us,
                answered_us=scheduled_us + delay_us,
                deadline_us=int.from_bytes(deadline_ms, "little") * 1000 + offset_us,
                clock_error_us=error_us,
                signature_prefix=signature_prefix,
                slot=int.from_bytes(slot, "little"),
            )
            yield hashlib.sha256(f"load/{header['run_id']:x}/{number:016x}".encode()).digest()[:16], call

    return header, iterate_calls()


def read_arrivals(path: Path) -> Iterator[tuple[bytes, Arrival]]:
    """Yields each arrival with its intent key, which is empty if the transaction has none."""
    content, frame_offset = path.read_bytes(), 0
    while any(content[frame_offset : frame_offset + FRAME_HEADER.size]):
        own_offset, length, _, _ = FRAME_HEADER.unpack_from(content, frame_offset)
        offset, end_offset = frame_offset + FRAME_HEADER.size, frame_offset + length - 4
        checksum = int.from_bytes(content[end_offset : end_offset + 4], "little")
        is_intact = own_offset == frame_offset and zlib.crc32(content[frame_offset:end_offset]) == checksum
        assert is_intact, f"path={path}: corrupt frame at offset={frame_offset}"
        while offset < end_offset:
            flags, sender, time_ns, _, verdict, slot, digest, signature = ARRIVAL_LAYOUT.unpack_from(content, offset)
            key_offset = offset + ARRIVAL_LAYOUT.size + (32 if flags & 1 else 0)
            reference_offset = key_offset + (16 if flags & 2 else 0)
            offset = reference_offset + (6 if flags & 4 else 0)
            reference_slot = int.from_bytes(content[reference_offset:offset], "little") if flags & 4 else None
            slot = int.from_bytes(slot, "little")
            arrival = Arrival(time_ns // 1000, sender, verdict == 0, slot, digest, signature[:8], reference_slot)
            yield content[key_offset:reference_offset], arrival
        frame_offset += length


def read_partitions(path: Path, topology: Topology) -> list[Partition]:
    partitions = []
    for entry in json.loads(path.read_text())["faults"]:
        fault = entry["fault"]
        if fault["kind"] == "partition" and not fault.get("one_way"):
            names = enumerate(topology.executor_names)
            indexes = {index for index, name in names if {name, name.rsplit("-", 1)[0]} & set(fault["targets"])}
            assert indexes, f"path={path}: targets={fault['targets']} names no executor"
            partitions.append(Partition(indexes, int(entry["start_ms"][1] * 1000), int(entry["end_ms"][0] * 1000)))
    return partitions
