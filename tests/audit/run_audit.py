"""Runs faults against a `quorate dev` cluster under load, and checks the record against each promise."""

import argparse
import random
import shutil
import socket
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from audit import Audit
from dev_cluster import run_cluster
from promises import find_violations
from scenarios import LONG_SCENARIOS, SHORT_SCENARIOS, SOLANA_SCENARIOS, Scenario, cut_all_power, outlast_retention

MAX_PRINTED_COUNT = 3


def run_scenarios(audit: Audit, scenarios: Sequence[Scenario], intents_per_s: float, rereads: bool) -> None:
    """Runs `scenarios` under load, and then closes every id of that load."""
    started_at, loaded_at = time.monotonic(), time.time()
    audit.bots.start_load(intents_per_s)
    try:
        audit.expect_service(audit.names)
        for scenario in scenarios:
            print(f"{time.monotonic() - started_at:6.1f} s  {scenario.__name__}", flush=True)
            scenario(audit)
            audit.heal_cluster()
    finally:
        audit.bots.stop_load()
    print(f"{time.monotonic() - started_at:6.1f} s  reading every id from every executor", flush=True)
    ids = audit.list_ids(since=loaded_at)
    audit.read_outcomes(ids)
    if rereads:
        cut_all_power(audit)
        audit.heal_cluster()
        audit.read_outcomes(audit.list_ids(since=loaded_at))
    audit.repin_intents(ids)
    audit.stream_readers.wait_for_outcomes()
    if audit.history.retention is None:
        export = audit.exporter.export_outcomes(since=0)
        assert export.exit_code == 0, f"a healthy cluster's export exited with {export.exit_code}: {export.error_text}"


def print_summary(audit: Audit) -> None:
    exchanges = audit.history.exchanges
    answers = {exchange.intent_id: exchange.response for exchange in exchanges if exchange.is_final()}
    print(f"calls by HTTP status: {dict(Counter(exchange.status_code for exchange in exchanges))}")
    print(f"ids by outcome: {dict(Counter(answer.get('reason', 'submitted') for answer in answers.values()))}")
    print(f"landings: {len(audit.history.landings)}")
    passes = audit.history.stream_passes
    print(f"streamed outcomes: {sum(len(item.outcomes) for item in passes)} in {len(passes)} passes")
    print(f"exports by exit code: {dict(Counter(export.exit_code for export in audit.history.exports))}")
    for kind, times_s in audit.restart_times_s.items():
        print(f"restart after {kind}: {min(times_s):.2f} to {max(times_s):.2f} s (count {len(times_s)})")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, help="run every scenario this often, shuffled (default: the short list)")
    parser.add_argument("--rate", type=float, default=15, help="new ids per second; each takes about 3.5 calls")
    parser.add_argument("--seed", type=int, default=1, help="fixes the targets, the order and the traffic mix")
    parser.add_argument(
        "--failed-percent", type=int, default=0, help="the share of landings that fail; above 0 there are no receipts"
    )
    parser.add_argument("--validator-binary", help="use Solana instead, under scripts/run-isolated")
    parser.add_argument("--scenario", action="append", help="run only the scenarios of these names")
    parser.add_argument("--keep", action="store_true", help="keep the directory also without a violation")
    arguments = parser.parse_args()
    scenarios, long_scenarios = SHORT_SCENARIOS, LONG_SCENARIOS
    ledger_arguments = [f"--ledger-argument=--failed-transaction-percent={arguments.failed_percent}"]
    if arguments.validator_binary:
        if [name for _, name in socket.if_nameindex()] != ["lo"]:
            parser.error("the validator listens on every interface; run this under scripts/run-isolated")
        scenarios = long_scenarios = SOLANA_SCENARIOS
        ledger_arguments = ["--ledger=solana", f"--validator-binary={arguments.validator_binary}"]
        ledger_arguments.append("--ledger-argument=--alpenglow")
    if arguments.rounds:
        scenarios = long_scenarios * arguments.rounds
        random.Random(arguments.seed).shuffle(scenarios)
    if arguments.scenario:
        scenarios_by_name = {scenario.__name__: scenario for scenario in long_scenarios}
        scenarios = [scenarios_by_name[name] for name in arguments.scenario]
    # Data directories need a real disk, and /tmp may be in memory.
    directory = Path(tempfile.mkdtemp(prefix="quorate-audit-", dir="/var/tmp"))
    print(f"logs and history: {directory}")
    with run_cluster(directory, *ledger_arguments) as cluster:
        audit = Audit(cluster, arguments.seed)
        audit.history.has_receipts = arguments.failed_percent == 0 and not cluster.is_solana
        try:
            audit.configure_caps()
            audit.stream_readers.start_reading()
            audit.exporter.start_exporting()
            run_scenarios(audit, scenarios, arguments.rate, rereads=bool(arguments.rounds))
            if arguments.rounds and not cluster.is_solana:
                run_scenarios(audit, [outlast_retention], arguments.rate, rereads=False)
        finally:
            audit.complete_history().save(directory / "history.json")
            print_summary(audit)
            violations = find_violations(audit.history)
            counts = Counter(violation.promise for violation in violations)
            for promise in counts:
                print(*[item for item in violations if item.promise == promise][:MAX_PRINTED_COUNT], sep="\n")
            print(f"violations: {len(violations)} {dict(counts)}")
    if not violations and not arguments.keep:
        shutil.rmtree(directory)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
