#!/usr/bin/env python3
"""Print each report of `quorate bench` as one line.

`p50` and `p99` are milliseconds above each region's floor, `worst` is the highest p99 of any second, `lag` and
`emulator_error` are p99s in milliseconds, and `seconds` lists those with the most misses.
"""

import argparse
import json
import math
from collections import Counter
from pathlib import Path
from typing import Any

Report = dict[str, Any]

MAX_MISSED_SECOND_COUNT = 8


def format_ms(value_ms: float | None, floor_ms: float = 0.0) -> str:
    return "inf" if value_ms is None else f"{value_ms - floor_ms:.1f}"


def describe_misses(report: Report) -> str:
    text = f"missed={report['missed_count']}/{report['intent_count']}"
    if report["missed_count"] == 0:
        return text
    others = {name: report[f"{name}_count"] for name in ("rejected", "pending", "late_landing")}
    reasons = ",".join(f"{name}:{count}" for name, count in (report["refusal_counts"] | others).items() if count)
    counts: Counter[int] = Counter()
    for second in report["seconds"]:
        counts[second["second"]] += second["missed_count"]
    worst_counts = sorted((+counts).most_common(MAX_MISSED_SECOND_COUNT))
    seconds = ",".join(f"{second}:{count}" for second, count in worst_counts)
    return (
        f"{text} with_quorum={report['missed_with_quorum_count']} contested={report['contested_missed_count']}"
        f" reasons={reasons or '-'} seconds={seconds}"
    )


def describe_latency(report: Report) -> str:
    def format_regions(percentile: str) -> str:
        regions = report["regions"].values()
        return "/".join(format_ms(region["latency_ms"][percentile], region["floor_ms"] or 0.0) for region in regions)

    seconds = [second for second in report["seconds"] if second["intent_count"]]
    text = f"p50=+{format_regions('p50')} p99=+{format_regions('p99')}"
    if not seconds:
        return text
    worst = max(seconds, key=lambda second: math.inf if second["p99_ms"] is None else second["p99_ms"])
    return f"{text} worst={format_ms(worst['p99_ms'])}@{worst['second']}:{worst['region']}"


def describe_costs(report: Report) -> str:
    roles = ("executor", "generator", "emulator", "ledger")
    cpu_us = ",".join(f"{role[:3]}:{report[f'{role}_cpu_us_per_intent']:.0f}" for role in roles)
    return (
        f"copies={report['ledger_copies_per_intent']:.2f} bytes={report['inter_region_bytes_per_intent']:.0f}"
        f" cpu_us={cpu_us} signers={report.get('signers_per_intent', math.nan):.2f}"
    )


def describe_testbed(report: Report) -> str:
    emulator_error_ms = max((error["p99_ms"] for error in report["emulator_error_ms"].values()), default=0.0)
    saturated = ",".join(
        f"{name}:{report['late_fractions'][name]:.0%}" for name in report.get("saturated_components", [])
    )
    return (
        f"lag={format_ms(report['generator_lag_ms']['p99'])} emulator_error={emulator_error_ms:.1f}"
        f" stolen={report.get('stolen_cpu_count', math.nan):.2f} saturated={saturated or '-'}"
    )


def describe_seconds(report: Report, region_name: str) -> str:
    values = (
        ("inf" if second["p99_ms"] is None else f"{second['p99_ms']:.0f}")
        + (f"!{second['missed_count']}" if second["missed_count"] else "")
        for second in report["seconds"]
        if second["region"] == region_name
    )
    return f"  {region_name}: {' '.join(values)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", nargs="+", type=Path, metavar="REPORT")
    parser.add_argument("--seconds", action="store_true", help="add each region's p99 by second; !N marks N misses")
    arguments = parser.parse_args()
    for path in arguments.reports:
        report = json.loads(path.read_text())
        parts = (describe(report) for describe in (describe_misses, describe_latency, describe_costs, describe_testbed))
        print(f"{report['workload']}: violations={report['violation_count']}", *parts)
        for region_name in report["regions"] if arguments.seconds else []:
            print(describe_seconds(report, region_name))


if __name__ == "__main__":
    main()
