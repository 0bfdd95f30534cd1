"""Fault schedules. Each starts on a healthy cluster under load; the caller heals what it leaves."""

import json
import re
import shutil
import struct
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from urllib.parse import quote

from audit import Audit
from bots import (
    PROBE_CAP,
    PROBE_WAIT_MS,
    PROBE_WINDOW_MS,
    TRANSFER_LAMPORTS,
    create_memo_action,
    create_transfer_action,
)
from dev_cluster import BINARY, wait_until
from history import Exchange, Retention

FOUR_HOURS_MS = 4 * 3600 * 1000
# Longer than the background load's window and its wait for an answer.
HOLD_S = 1.0
RETENTION_SLOTS = 12


def partition_minority(audit: Audit) -> None:
    minority = audit.choose_executors(2)
    audit.cluster.apply_fault("partition", minority)
    with audit.record_period("minority", minority):
        audit.expect_service(audit.list_others(minority))
        ids = {name: audit.bots.create_id("minority", is_slot_bound=True) for name in minority}
        for name, intent_id in ids.items():
            audit.bots.call_intent(
                name, audit.bots.create_request(intent_id, audit.bots.probe_action, PROBE_WINDOW_MS), 0
            )
        audit.ledger.wait_for_slots(audit.ledger.lifetime_slots + 2)
        for name, intent_id in ids.items():
            exchange = audit.bots.call_intent(name, intent_id, 200)
            assert exchange.status_code == 202, f"a minority has answered an expired id: exchange={exchange}"


def cut_all_power(audit: Audit) -> None:
    audit.cluster.apply_fault("power_loss", audit.names)
    audit.restart_executors("cold start of five", audit.names)


def start_three_cold(audit: Audit) -> None:
    """Any three synced members suffice. A member that an earlier fault has removed may not be back yet."""
    status = audit.cluster.call_executor(audit.names[0], "GET", "/v1/status")[1]
    survivors = audit.random.sample(status["synced_members"], 3)
    audit.cluster.apply_fault("power_loss", audit.names)
    audit.restart_executors("cold start of three", survivors)
    audit.expect_service(survivors)


def restart_one(audit: Audit) -> None:
    for kind in ("kill", "power_loss"):
        targets = audit.choose_executors(1)
        audit.cluster.apply_fault(kind, targets)
        audit.restart_executors(kind, targets)
        audit.cluster.wait_until_healthy(audit.names)


def wipe_and_roll_back(audit: Audit) -> None:
    """Two disks lose data at once, while a third executor has a slow disk."""
    wiped, rolled_back, slow = audit.choose_executors(3)
    audit.cluster.apply_fault("slow_disk", [slow], delay_ms=20)
    audit.cluster.apply_fault("rollback", [rolled_back])
    audit.cluster.apply_fault("wipe", [wiped])
    audit.restart_executors("wipe and rollback", [wiped, rolled_back])


def step_clocks(audit: Audit) -> None:
    for offset_ms in (200, -200, FOUR_HOURS_MS, -FOUR_HOURS_MS):
        step_clock(audit, offset_ms)


def step_clock(audit: Audit, offset_ms: int) -> None:
    [target] = audit.choose_executors(1)
    audit.cluster.apply_fault("clock_skew", [target], offset_ms=offset_ms)
    expired = audit.bots.create_request(
        audit.bots.create_id("expired"), audit.bots.probe_action, window_ms=300, age_ms=305
    )
    audit.bots.call_intents([(target, expired)], "refused")
    audit.expect_service(audit.names)

    def is_reported() -> bool:
        statuses = json.loads(audit.cluster.run_command("status", "--json"))["executors"]
        entries = [entry for status in statuses for entry in (status, *status["peers"])]
        expected_ms = {name: offset_ms if name == target else 0 for name in audit.names}
        # The offset is null while an executor's clock has no bound.
        return all(
            entry["clock_offset_ms"] is not None and abs(entry["clock_offset_ms"] - expected_ms[entry["name"]]) < 50
            for entry in entries
        )

    wait_until(f"`status` reports offset_ms={offset_ms} for {target} alone", is_reported)
    audit.cluster.heal_faults([target])


def kill_two_beside_stepped_clock(audit: Audit) -> None:
    targets = audit.choose_executors(1)
    audit.cluster.apply_fault("clock_skew", targets, offset_ms=audit.random.choice([-1, 1]) * FOUR_HOURS_MS)
    others = audit.random.sample(audit.list_others(targets), 2)
    audit.cluster.apply_fault("kill", others)
    audit.expect_service(audit.list_others(others))
    audit.restart_executors("kill of two", others)


def fill_disk(audit: Audit) -> None:
    targets = audit.choose_executors(1)
    audit.cluster.apply_fault("disk_full", targets)
    wait_until(f"{targets} exits on a full disk", lambda: not audit.cluster.is_running(targets[0]))
    audit.restart_executors("disk_full", targets)


def disturb_ledger(audit: Audit) -> None:
    """Receipts are lost, submissions are held for three slots, and two executors lose power meanwhile."""
    audit.cluster.apply_fault("ledger_loss", submission_loss_percent=20, receipt_loss_percent=100)
    audit.cluster.apply_fault("ledger_delay", delay_ms=1200)
    with audit.record_period("ledger_delay", audit.names, delay_s=1.2):
        audit.expect_service(audit.names)
        audit.cluster.apply_fault("power_loss", audit.choose_executors(2))


def hold_submissions_until_expiry(audit: Audit) -> None:
    """Submissions arrive around the last slot of their life, while every executor restarts."""
    audit.cluster.apply_fault("ledger_delay", delay_ms=2900)
    with audit.record_period("ledger_delay", audit.names, delay_s=2.9):
        time.sleep(4)
        audit.cluster.apply_fault("power_loss", audit.names)
        audit.restart_executors("cold start of five", audit.names)


def cut_ledger(audit: Audit) -> None:
    audit.cluster.apply_fault("ledger_loss", submission_loss_percent=100, receipt_loss_percent=0)
    with audit.record_period("no_ledger", audit.names):
        time.sleep(HOLD_S)
    audit.cluster.apply_fault("ledger_partition", audit.names)
    time.sleep(HOLD_S)


def corrupt_prices(audit: Audit) -> None:
    """Two executors share a wrong price and are outvoted and named. With a third down, nothing matches."""
    *corrupt, third = audit.choose_executors(3)
    audit.cluster.apply_fault("corrupt_input", corrupt)
    with audit.record_period("wrong_price", corrupt):
        audit.ledger.wait_for_slots(3)
        expected = {(name, "prices") for name in corrupt}

        def is_explained() -> bool:
            """An executor that learns of a landing before it has built casts no vote, so each attempt has a new id."""
            intent_id = audit.bots.probe_executors(audit.names)[0].intent_id
            mismatches = json.loads(audit.cluster.run_command("explain", "--json", intent_id))["mismatches"]
            named = {(mismatch["executor"], mismatch["field"]) for mismatch in mismatches}
            assert named <= expected, f"`explain {intent_id}` names {named}, expected {expected}"
            return named == expected

        wait_until(f"`explain` names {expected}", is_explained)
        statuses = json.loads(audit.cluster.run_command("status", "--json"))["executors"]
        peers = next(status["peers"] for status in statuses if status["name"] == third)
        assert expected <= {(peer["name"], peer["last_mismatch_field"]) for peer in peers}, f"peers={peers}"
        audit.cluster.apply_fault("kill", [third])
        audit.bots.probe_executors(audit.list_others([third]), "refused:digest_mismatch")
    audit.cluster.heal_faults()
    audit.ledger.wait_for_slots(2)


def flip_log_bit(audit: Audit) -> None:
    [target] = audit.choose_executors(1)
    audit.cluster.apply_fault("kill", [target])
    # quorate-storage has the layout. Frames take multiples of 4,096 bytes, and start with their segment's number.
    frames = []
    for path in sorted(Path(audit.cluster.executors[target]["data_dir"], "log").glob("*.segment")):
        content = path.read_bytes()
        for offset in range(0, len(content), 4096):
            segment_number, position, _, payload_length = struct.unpack_from("<QQQI", content, offset)
            if segment_number == int(path.stem) and payload_length > 0:
                frames.append((position, path, offset + 40 + payload_length // 2))
    # Both copies of a mirrored frame have one position, and either would repair the other.
    damaged_position = sorted({position for position, _, _ in frames})[-5]
    copies = [(path, offset) for position, path, offset in frames if position == damaged_position]
    for path, offset in copies:
        with path.open("r+b") as segment:
            segment.seek(offset)
            damaged = bytes([segment.read(1)[0] ^ 0x10])
            segment.seek(offset)
            segment.write(damaged)
    log_length = len(audit.cluster.read_log(target))
    audit.restart_executors("corrupt log", [target])
    log = audit.cluster.read_log(target)[log_length:]
    assert path.name in log and "checksum" in log, f"the damage of {path} at offset={offset} is not reported: {log}"


def restore_old_store(audit: Audit) -> None:
    """The outcome store is older than the log, as in a backup that was copied file by file."""
    [target] = audit.choose_executors(1)
    store, backup = Path(audit.cluster.executors[target]["data_dir"], "outcomes"), audit.cluster.directory / "backup"
    audit.cluster.apply_fault("kill", [target])
    shutil.copytree(store, backup)
    audit.heal_cluster()
    # Two checkpoints discard the log's copy of the outcomes since the backup.
    time.sleep(3)
    audit.cluster.apply_fault("kill", [target])
    shutil.rmtree(store)
    backup.rename(store)
    audit.cluster.disk_losses.append((target, time.time()))
    log_length = len(audit.cluster.read_log(target))
    audit.restart_executors("old store", [target])
    log = audit.cluster.read_log(target)[log_length:]
    assert "the disk has lost data that it cannot name" in log, f"the old store is not reported: {log}"


def start_second_process(audit: Audit) -> None:
    executor = audit.cluster.executors[audit.random.choice(audit.names)]
    command = [BINARY, "executor", "--config", executor["config"]]
    result = subprocess.run(command, capture_output=True, text=True, timeout=30)
    assert result.returncode != 0 and executor["data_dir"] in result.stderr, f"result={result}"


def clone_across_partition(audit: Audit) -> None:
    """Each side has two executors and one process of the fifth, and gets every id with an action of its own."""
    cloned, *others = audit.choose_executors(5)
    clone_side, original_side = others[:2], others[2:]
    audit.cluster.apply_fault("link_partition", clone_side, peers=",".join(original_side))
    clone = audit.cluster.start_clone(cloned, clone_side)

    def fire_at_both_sides() -> None:
        intent_id = audit.bots.create_id("cloned")
        for name in (clone, cloned, original_side[0]):
            request = audit.bots.create_request(intent_id, create_memo_action(name), PROBE_WINDOW_MS, pin_age=None)
            audit.bots.call_intent(name, request, 100)
        time.sleep(0.05)

    # The clone need not become ready, because the other side may remove its two peers from the in-sync set first.
    last_slot = audit.ledger.newest_slot + 4 * audit.ledger.lifetime_slots
    while audit.ledger.newest_slot < last_slot:
        fire_at_both_sides()
    wait_until("the original exits", lambda: not audit.cluster.is_running(cloned))


def rotate_quorums(audit: Audit) -> None:
    """Another bare quorum is connected every 50 ms, for one period of the caps, while a disk is rolled back."""
    audit.cluster.apply_fault("rotating_partition", audit.names, period_ms=50)
    targets = audit.choose_executors(1)
    audit.cluster.apply_fault("rollback", targets)
    audit.cluster.heal_faults(targets)
    time.sleep(PROBE_CAP.period_s)


def pause_majority(audit: Audit) -> None:
    paused = audit.choose_executors(3)
    audit.cluster.apply_fault("pause", paused)
    with audit.record_period("minority", audit.names):
        time.sleep(HOLD_S)


def degrade_network(audit: Audit) -> None:
    first, second, third, fourth, fifth = audit.choose_executors(5)
    audit.cluster.run_command("fault", "partition", first, "--one-way")
    with audit.record_period("one_way", [first]):
        audit.cluster.apply_fault("link_partition", [second], peers=third)
        audit.cluster.apply_fault("packet_loss", [third], loss_percent=5)
        audit.cluster.apply_fault("delay", [fourth], delay_ms=20, jitter_ms=10)
        audit.cluster.apply_fault("bandwidth", [fifth], mbit_s=5)
        audit.cluster.apply_fault("feed_lag", [second], delay_ms=500)
        audit.bots.probe_executors([fourth, fifth])
        time.sleep(HOLD_S)


def overlap_random_faults(audit: Audit) -> None:
    """Random faults start and end on any number of executors. Only one disk loses data, and one clock is stepped."""
    choose = audit.random.choice
    for _ in range(10):
        targets = audit.choose_executors(choose([1, 1, 2, 3]))
        kind = choose(["kill", "power_loss", "pause", "partition", "ledger_partition", "disk_full", "other", "heal"])
        if kind == "heal":
            audit.cluster.heal_faults(targets)
        elif kind != "other":
            audit.cluster.apply_fault(kind, targets)
        else:
            audit.cluster.apply_fault(choose(["feed_lag", "slow_disk", "delay"]), targets, delay_ms=choose([30, 600]))
        time.sleep(audit.random.uniform(0, 0.8))
    audit.cluster.apply_fault("clock_skew", audit.choose_executors(1), offset_ms=choose([-200, FOUR_HOURS_MS]))
    audit.cluster.apply_fault("wipe", audit.choose_executors(1))
    audit.cluster.heal_faults()
    time.sleep(audit.random.uniform(0, 1))
    audit.cluster.apply_fault("power_loss", audit.choose_executors(choose([1, 2, 5])))


def fire_transfer(audit: Audit, name: str, expected: str | None) -> Exchange:
    action = create_transfer_action(audit.ledger.fee_payer)
    request = audit.bots.create_request(audit.bots.create_id("transfer"), action, PROBE_WINDOW_MS)
    return audit.bots.call_intent(name, request, PROBE_WAIT_MS, expected, PROBE_CAP.token_name)


def exhaust_next_period(audit: Audit, name: str) -> None:
    """Consecutive transfers land until those that did not fail have reached the cap."""
    audit.ledger.wait_for_next_period(PROBE_CAP.period_s)
    for _ in range(PROBE_CAP.lamports // TRANSFER_LAMPORTS):
        while fire_transfer(audit, name, "submitted").response.get("has_failed"):
            pass
    fire_transfer(audit, name, "refused:period_limit_exceeded")


def exhaust_spending_cap(audit: Audit) -> None:
    """One clock is hours ahead in one period. In the next, its executor is needed for every quorum."""
    stepped, *killed = audit.choose_executors(3)
    audit.cluster.apply_fault("clock_skew", [stepped], offset_ms=FOUR_HOURS_MS)
    exhaust_next_period(audit, stepped)
    audit.heal_cluster()
    audit.cluster.apply_fault("kill", killed)
    audit.expect_service(audit.list_others(killed))
    exhaust_next_period(audit, stepped)


def restart_with_exhausted_cap(audit: Audit) -> None:
    """A cap stays used up through a power loss of all, and through the loss of a majority's disks, one at a time."""
    for kind, groups in (("power_loss", [audit.names]), ("wipe", [[name] for name in audit.choose_executors(3)])):
        exhaust_next_period(audit, audit.names[0])
        for targets in groups:
            audit.cluster.apply_fault(kind, targets)
            audit.restart_executors("cold start of five" if kind == "power_loss" else kind, targets)
        # `check_spending` reports it if it lands in the same period.
        fire_transfer(audit, groups[-1][0], None)
        audit.heal_cluster()


def stop_and_lose_disks(audit: Audit) -> None:
    """A bare majority confirms the emergency stop. Two of its disks are then lost, and all executors lose power."""
    *killed, wiped, rolled_back = audit.choose_executors(4)
    audit.cluster.apply_fault("kill", killed)
    result = subprocess.run([BINARY, "stop", "--data-dir", audit.cluster.directory], capture_output=True, text=True)
    assert result.returncode == 0, f"the stop must become final without the dead executors: result={result}"
    with audit.record_period("stopped", audit.names):
        audit.restart_executors("kill of two", killed)
        audit.cluster.apply_fault("wipe", [wiped])
        audit.cluster.apply_fault("rollback", [rolled_back])
        audit.restart_executors("wipe and rollback", [wiped, rolled_back])
        time.sleep(HOLD_S)
        cut_all_power(audit)
        time.sleep(HOLD_S)
    audit.cluster.run_command("resume")


def damage_outcomes(audit: Audit) -> None:
    """Four disks have damaged outcomes at a cold start. Every id of the run is read afterwards."""
    audit.cluster.apply_fault("power_loss", audit.names)
    for name in audit.choose_executors(4):
        audit.cluster.flip_outcome_bits(name, audit.random, count=10)
    audit.restart_executors("damaged outcomes", audit.names)


def change_fee_payer(audit: Audit) -> None:
    """A new key becomes the default during a partition, and a power loss follows."""
    [address] = set(re.findall(r"\b[1-9A-HJ-NP-Za-km-z]{43,44}\b", audit.cluster.run_fee_payer_command("add")))
    audit.ledger.fee_payers.add(address)
    audit.cluster.run_fee_payer_command("set-default", address, "--delay-s=2")
    partitioned, killed = audit.choose_executors(2)
    audit.cluster.apply_fault("partition", [partitioned])
    time.sleep(3)
    audit.cluster.apply_fault("power_loss", [killed])
    audit.expect_service(audit.list_others([partitioned, killed]))


def submit_after_dry_runs(audit: Audit) -> None:
    """A dry run leaves its id unused."""
    for name in audit.names:
        intent_id = audit.bots.create_id("tried")
        response = audit.bots.send_dry_run(name, intent_id)
        assert response.get("status") == "certified", f"name={name}, response={response}"
        audit.bots.call_intents(
            [(name, audit.bots.create_request(intent_id, audit.bots.probe_action, PROBE_WINDOW_MS))], "submitted"
        )


def disturb_solana_nodes(audit: Audit) -> None:
    """Two nodes omit every landing, and one of their executors is cut off. A third node fails some requests."""
    *omitting, failing = audit.choose_executors(3)
    audit.cluster.apply_fault("node_omit", omitting)
    audit.cluster.apply_fault("node_errors", [failing], loss_percent=20)
    audit.bots.probe_executors(audit.names)
    audit.cluster.apply_fault("partition", omitting[:1])
    with audit.record_period("minority", omitting[:1]):
        audit.ledger.wait_for_slots(audit.ledger.lifetime_slots + 2)


def outlast_retention(audit: Audit) -> None:
    """Two executors stop with intents in flight, and return after the retention. It stays set, so this comes last."""
    audit.history.retention = Retention(RETENTION_SLOTS, time.time())
    audit.cluster.edit_configs("\n[settings]\n", f"\n[settings]\nslot_bound_retention_slots = {RETENTION_SLOTS}\n")
    cut_all_power(audit)
    audit.expect_service(audit.names)
    killed, paused, wiped = audit.choose_executors(3)
    healthy = audit.list_others([killed, paused, wiped])
    audit.cluster.apply_fault("ledger_delay", delay_ms=1200)
    with audit.record_period("ledger_delay", audit.names, delay_s=1.2):
        ids = [audit.bots.create_id("retained", is_slot_bound=True) for _ in audit.names]
        for name, intent_id in zip(audit.names, ids, strict=True):
            request = audit.bots.create_request(intent_id, audit.bots.probe_action, PROBE_WINDOW_MS)
            exchange = audit.bots.call_intent(name, request, 0)
            if exchange.status_code in (None, 503):
                exchange = audit.bots.call_intent(name, request, 0)
            assert exchange.status_code == 202, f"expected an intent in flight: exchange={exchange}"
        paths = [f"/v1/explanations/{quote(item, safe='')}" for item in ids]
        wait_until(
            "an executor without a fault has every request",
            lambda: all(audit.cluster.call_executor(healthy[0], "GET", path)[1].get("requests") for path in paths),
        )
        audit.cluster.apply_fault("power_loss", [killed])
        audit.cluster.apply_fault("pause", [paused])
        audit.ledger.wait_for_slots(2 * RETENTION_SLOTS)
    audit.heal_cluster()
    audit.cluster.apply_fault("wipe", [wiped])
    audit.heal_cluster()
    holders: dict[str, set[str]] = {item: set() for item in ids}
    for name in audit.names:
        for outcome in audit.cluster.call_executor(name, "POST", "/v1/outcomes/find", {"intent_ids": ids})[1][
            "outcomes"
        ]:
            holders[outcome["intent_id"]].add(name)
    for intent_id, names in holders.items():
        # No segment is full, so the two executors that had no fault have dropped nothing.
        assert names >= set(healthy), f"{intent_id=} is stored only by {names}"
        # An outcome that a quorum still stores is answered. The history's checks compare it with the ledger.
        for exchange in audit.bots.call_intents([(name, intent_id) for name in audit.names], "final"):
            has_quorum = exchange.executor in names and 2 * len(names) > len(audit.names)
            assert exchange.status_code in ((200,) if has_quorum else (200, 410)), f"holders={names}, {exchange=}"
    unused_ids = [f"{item}-unused" for item in ids]
    for exchange in audit.bots.call_intents([(name, item) for item in unused_ids for name in audit.names], "final"):
        assert exchange.status_code == 410, f"the retention has no effect: exchange={exchange}"


Scenario = Callable[[Audit], None]
SHORT_SCENARIOS: list[Scenario] = [
    partition_minority,
    wipe_and_roll_back,
    step_clocks,
    fill_disk,
    disturb_ledger,
    corrupt_prices,
    flip_log_bit,
    start_second_process,
    clone_across_partition,
    pause_majority,
    degrade_network,
    cut_ledger,
    cut_all_power,
]
LONG_SCENARIOS: list[Scenario] = [
    *SHORT_SCENARIOS,
    restart_one,
    restore_old_store,
    rotate_quorums,
    exhaust_spending_cap,
    restart_with_exhausted_cap,
    stop_and_lose_disks,
    damage_outcomes,
    change_fee_payer,
    submit_after_dry_runs,
    start_three_cold,
    kill_two_beside_stepped_clock,
    hold_submissions_until_expiry,
    overlap_random_faults,
    overlap_random_faults,
]
SOLANA_SCENARIOS: list[Scenario] = [
    partition_minority,
    wipe_and_roll_back,
    step_clocks,
    pause_majority,
    restart_one,
    start_three_cold,
    exhaust_spending_cap,
    stop_and_lose_disks,
    damage_outcomes,
    submit_after_dry_runs,
    disturb_solana_nodes,
]
