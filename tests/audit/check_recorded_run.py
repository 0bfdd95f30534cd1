"""Checks the files of a recorded run against the promises of docs/guarantees.md, without the history checker's code."""

import argparse
import gc
import json
import math
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from promises import Finding
from recorded_files import Arrival, Call, Partition, Status, Topology, read_arrivals, read_history, read_partitions

LATE_SEND_MARGIN_US = 2_000
MAX_BLOCKHASH_AGE_SLOTS = 150
MAX_PRINTED_COUNT = 3
FINAL_STATUSES = (Status.SUBMITTED, Status.REFUSED)
DECLINED_STATUSES = (Status.REJECTED, Status.INVALID)


@dataclass(slots=True)
class Evidence:
    """The calls and the arrivals of one intent key."""

    calls: list[Call] = field(default_factory=list)
    arrivals: list[Arrival] = field(default_factory=list)

    def list_requests(self) -> list[Call]:
        """Returns the requests that an executor may have taken."""
        return [call for call in self.calls if call.has_request and call.status not in DECLINED_STATUSES]


@dataclass
class Run:
    topology: Topology
    lifetime_slots: int
    partitions: list[Partition]

    def is_in_minority(self, executor_index: int, start_us: float, end_us: float) -> bool:
        for indexes, partition_start_us, partition_end_us in self.partitions:
            side_size = len(indexes) if executor_index in indexes else len(self.topology.executor_names) - len(indexes)
            if side_size < self.topology.quorum_size and partition_start_us <= start_us and end_us < partition_end_us:
                return True
        return False

    def check_arrivals(self, evidence: Evidence) -> Iterator[Finding]:
        arrivals, requests = evidence.arrivals, evidence.list_requests()
        if sum(arrival.is_accepted for arrival in arrivals) > 1:
            yield "at_most_once", f"arrivals={arrivals}"
        if len({arrival.digest for arrival in arrivals}) > 1:
            yield "one_version", f"arrivals={arrivals}"
        for arrival in arrivals:
            reference_offset = self.lifetime_slots - MAX_BLOCKHASH_AGE_SLOTS
            causes = [
                call for call in requests if arrival.reference_slot in (None, call.pinned_slot + reference_offset)
            ]
            if not causes:
                is_declined = not requests and any(call.has_request for call in evidence.calls)
                yield "error_has_no_effect" if is_declined else "requested_bytes", f"{arrival}, calls={evidence.calls}"
                continue
            sender_index = arrival.sender_index
            sent_us = arrival.time_us - self.topology.ledger_delays_us[sender_index]
            delays_us = self.topology.certificate_delays_us
            if all(
                sent_us < call.sent_us - call.clock_error_us + delays_us[call.region_index][sender_index]
                for call in causes
            ):
                yield "quorum_match", f"{arrival} precedes the votes of any quorum, calls={causes}"
            lateness_us = sent_us - max(call.deadline_us + call.clock_error_us for call in causes)
            if lateness_us > LATE_SEND_MARGIN_US:
                yield "deadline", f"lateness_us={lateness_us}, {arrival}"
            if self.is_in_minority(sender_index, min(call.sent_us - call.clock_error_us for call in causes), sent_us):
                yield "silent_minority", f"{arrival}, calls={causes}"

    def check_answers(self, evidence: Evidence) -> Iterator[Finding]:
        answers = [call for call in evidence.calls if call.status in FINAL_STATUSES]
        if not answers:
            if evidence.list_requests():
                yield "final_answer", f"calls={evidence.calls}"
            return
        if len({(answer.status, answer.signature_prefix, answer.slot) for answer in answers}) > 1:
            yield "durable_answer", f"answers={answers}"
        known_us = min(answer.answered_us + answer.clock_error_us for answer in answers)
        for call in evidence.calls:
            if call.status == Status.UNKNOWN and known_us < call.sent_us - call.clock_error_us:
                yield "durable_answer", f"{call} follows a final answer"
        first_sent_us = min(call.sent_us - call.clock_error_us for call in evidence.calls)
        landings = [arrival for arrival in evidence.arrivals if arrival.is_accepted]
        for answer in answers:
            answered_us = answer.answered_us + answer.clock_error_us
            if answer.status == Status.REFUSED and landings:
                yield "refused_never_lands", f"{answer}, landings={landings}"
            if answer.status == Status.SUBMITTED and not any(
                (landing.signature_prefix, landing.slot) == (answer.signature_prefix, answer.slot)
                and landing.time_us <= answered_us
                for landing in landings
            ):
                yield "submitted_has_landed", f"{answer}, landings={landings}"
            if self.is_in_minority(answer.executor_index, first_sent_us, answered_us):
                yield "minority_is_pending", f"{answer}"

    def list_findings(self, evidence: Evidence) -> list[Finding]:
        return [*self.check_arrivals(evidence), *self.check_answers(evidence)]


def print_latencies(intents: dict[bytes, Evidence], topology: Topology, origin_us: int) -> None:
    """Prints each region's p99 and the seconds with misses, after the warm-up. A miss has an infinite latency."""
    latencies_ms: dict[int, list[float]] = defaultdict(list)
    missed_counts: dict[int, Counter[int]] = defaultdict(Counter)
    for evidence in intents.values():
        requests = (call for call in evidence.calls if call.has_request)
        trigger = min(requests, key=lambda call: call.scheduled_us, default=None)
        if trigger is None or trigger.scheduled_us < origin_us:
            continue
        landed_us = min((arrival.time_us for arrival in evidence.arrivals if arrival.is_accepted), default=math.inf)
        if landed_us > trigger.deadline_us:
            landed_us = math.inf
            missed_counts[trigger.region_index][(trigger.scheduled_us - origin_us) // 1_000_000] += 1
        latencies_ms[trigger.region_index].append((landed_us - trigger.scheduled_us) / 1000)
    for index, values in sorted(latencies_ms.items()):
        p99_ms, counts = sorted(values)[math.ceil(len(values) * 0.99) - 1], dict(sorted(missed_counts[index].items()))
        print(f"{topology.region_names[index]}: {len(values)} intents, p99 {p99_ms:.1f} ms, misses by second {counts}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("histories", type=Path, nargs="+", help="the history of every generator")
    parser.add_argument("--ledger-dir", type=Path, required=True, help="of a stopped ledger that served only this run")
    parser.add_argument("--timeline", type=Path, help="the faults, as for `quorate check`")
    parser.add_argument("--lifetime-slots", type=int, default=8)
    arguments = parser.parse_args()
    # Millions of records stay alive and form no cycle, so collections would only cost time.
    gc.disable()
    intents: dict[bytes, Evidence] = defaultdict(Evidence)
    for path in arguments.histories:
        header, calls = read_history(path)
        for key, call in calls:
            intents[key].calls.append(call)
    for key, arrival in read_arrivals(arguments.ledger_dir / "arrivals.log"):
        intents[key].arrivals.append(arrival)
    topology = Topology(header["workload"]["topology"])
    partitions = read_partitions(arguments.timeline, topology) if arguments.timeline else []
    run, counts = Run(topology, arguments.lifetime_slots, partitions), Counter[str]()
    for key, evidence in intents.items():
        for promise, detail in run.list_findings(evidence):
            counts[promise] += 1
            if counts[promise] <= MAX_PRINTED_COUNT:
                print(f"{promise}: intent_key={key.hex()}: {detail}")
    status_counts = Counter(call.status.name.lower() for evidence in intents.values() for call in evidence.calls)
    print(f"intents: {len(intents)}, calls by status: {dict(status_counts)}")
    print(f"arrivals: {sum(len(evidence.arrivals) for evidence in intents.values())}, partitions: {len(partitions)}")
    print_latencies(intents, topology, header["origin_us"])
    print(f"violations: {json.dumps(counts)}")
    return 1 if counts else 0


if __name__ == "__main__":
    sys.exit(main())
