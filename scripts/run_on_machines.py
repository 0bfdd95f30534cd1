#!/usr/bin/env python3
"""Run a workload on separate machines. Start the same command on all of them, each with its own --host.

A machine takes its roles from the lists that name it. The ledger's machine creates the cluster, checks the run and
prints the result. The machines exchange only files, through HTTP without authentication, so use a private test
network. The workload's faults are not applied. After a fault of your own has killed an executor's machine, repeat
its command with --resume.
"""

import argparse
import http.server
import io
import json
import os
import re
import shutil
import socket
import struct
import subprocess
import sys
import tarfile
import threading
import time
import tomllib
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

FILE_PORT, SUBMISSION_PORT, FEED_PORT, RPC_PORT, RECEIVER_PORT, RELAY_PORT = 9100, 8897, 8898, 8899, 9897, 9898
CLOCK_PORT, CLOCK_SAMPLE_COUNT = 9101, 200
TIMEOUT_S = 180
POLL_INTERVAL_S = 0.2
# The generators connect within this time.
START_DELAY_S = 8
# Far above what any run spends.
CAP_LAMPORTS = 10**15
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))

T = TypeVar("T")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--host", required=True, help="this machine, as the lists name it")
    parser.add_argument("--ledger", required=True, metavar="HOST")
    parser.add_argument(
        "--executors", required=True, nargs="+", metavar="HOST", help="by group, in the topology's order"
    )
    parser.add_argument("--generators", required=True, nargs="+", metavar="REGION=HOST[,HOST]")
    parser.add_argument("--relays", nargs="+", default=[], metavar="HOST", help="the groups' feed relays, used in turn")
    parser.add_argument("--binary", required=True, type=Path)
    parser.add_argument("--topology", required=True, type=Path, help="a file whose delays do not exceed the network's")
    parser.add_argument("--workload", required=True, type=Path)
    parser.add_argument("--rate", required=True, type=float, help="intents per second, of all groups")
    parser.add_argument("--duration-s", type=float, default=10)
    parser.add_argument("--warmup-s", type=float, default=3)
    parser.add_argument("--executor-argument", action="append", default=[], help="as in --executor-argument=--cpus=0-6")
    parser.add_argument("--setting", action="append", default=[], help="as in --setting transport.mtu_bytes=9000")
    parser.add_argument("--receiver-argument", action="append", default=[], help="for `quorate ledger-receiver`")
    parser.add_argument(
        "--set-clock", action="store_true", help="steps this machine's clock to the ledger's; needs root"
    )
    parser.add_argument("--resume", action="store_true", help="starts this machine's servers again, in the same run")
    parser.add_argument(
        "--no-check", action="store_true", help="keeps the ledger's files for `quorate check --timeline`"
    )
    parser.add_argument("--clock-tolerance-ms", type=int, default=0, help="see `quorate check --help`")
    parser.add_argument(
        "--data-dir", required=True, type=Path, help="the run replaces and then deletes `run-HOST` in it"
    )
    parser.add_argument("--output-dir", required=True, type=Path, help="gets the logs and the report")
    arguments = parser.parse_args()
    arguments.generators = [
        (region, host, f"{number}/{hosts.count(',') + 1}")
        for region, _, hosts in (entry.partition("=") for entry in arguments.generators)
        for number, host in enumerate(hosts.split(","), start=1)
    ]
    return arguments


class OtherMachineError(Exception):
    pass


class FileHandler(http.server.SimpleHTTPRequestHandler):
    def do_PUT(self) -> None:
        path, remaining_bytes = self.translate_path(self.path), int(self.headers["Content-Length"])
        with open(f"{path}.partial", "wb") as output:
            while remaining_bytes and (chunk := self.rfile.read(min(remaining_bytes, 1 << 20))):
                remaining_bytes -= output.write(chunk)
        os.rename(f"{path}.partial", path)
        self.send_response(204)
        self.end_headers()

    def log_message(self, format: str, *args: Any) -> None:
        pass


def read_cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_stolen_s() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def sleep_until(unix_time_s: float) -> None:
    time.sleep(max(0.0, unix_time_s - time.time()))


def serve_clock(address: str) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind((address, CLOCK_PORT))
        while True:
            request, source = server.recvfrom(8)
            server.sendto(request + struct.pack("q", time.time_ns()), source)


def set_clock(server_address: str) -> None:
    """Step the clock by its offset in the fastest round trip to `serve_clock`."""
    samples = []
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.connect((server_address, CLOCK_PORT))
        client.settimeout(TIMEOUT_S / CLOCK_SAMPLE_COUNT)
        for _ in range(CLOCK_SAMPLE_COUNT):
            client.send(struct.pack("q", time.time_ns()))
            with suppress(TimeoutError):
                sent_ns, server_ns = struct.unpack("qq", client.recv(16))
                received_ns = time.time_ns()
                samples.append((received_ns - sent_ns, server_ns - (sent_ns + received_ns) // 2))
    if not samples:
        raise RuntimeError(f"no reply from the clock at {server_address}:{CLOCK_PORT}")
    time.clock_settime_ns(time.CLOCK_REALTIME, time.time_ns() + min(samples)[1])


class Machine:
    def __init__(self, arguments: argparse.Namespace, directory: Path, stack: ExitStack) -> None:
        self.arguments, self.directory, self.stack = arguments, directory, stack
        self.topology = tomllib.loads(arguments.topology.read_text())
        regions = self.topology["regions"].items()
        members = [(region, number + 1) for region, entry in regions for number in range(entry["executor_count"])]
        self.group_count, remainder = divmod(len(arguments.executors), len(members))
        if remainder:
            sys.exit(f"--executors has {len(arguments.executors)} hosts; expected a multiple of {len(members)}")
        # Each executor's host, group index, region and name.
        self.executors = [
            (
                arguments.executors[group * len(members) + index],
                group,
                region,
                f"g{group}-" * (group > 0) + f"{region}-{number}",
            )
            for group in range(self.group_count)
            for index, (region, number) in enumerate(members)
        ]
        generator_hosts = [host for _, host, _ in arguments.generators]
        hosts = [arguments.ledger, *arguments.executors, *generator_hosts, *arguments.relays]
        self.addresses = {host: socket.gethostbyname(host) for host in hosts}
        if arguments.host not in self.addresses:
            sys.exit(f"--host={arguments.host} has no role; expected one of {list(self.addresses)}")
        if len(set(arguments.executors)) < len(arguments.executors):
            sys.exit(f"--executors={arguments.executors} names a host twice")
        self.address, self.ledger_address = self.addresses[arguments.host], self.addresses[arguments.ledger]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.generators: dict[str, subprocess.Popen[bytes]] = {}

    def get_url(self, file_name: str) -> str:
        return f"http://{self.ledger_address}:{FILE_PORT}/{file_name}"

    def wait_until(self, description: str, poll: Callable[[], T | None]) -> T:
        """Return the first result of `poll`. An `OSError` counts as none."""
        deadline = time.monotonic() + TIMEOUT_S
        while time.monotonic() < deadline:
            with suppress(OSError):
                if result := poll():
                    return result
            with suppress(OSError):
                self.check_other_machines()
            for name, process in self.processes.items():
                if process.poll() is not None:
                    raise RuntimeError(f"{name} exited with {process.returncode}; see {self.arguments.output_dir}")
            time.sleep(POLL_INTERVAL_S)
        raise RuntimeError(f"timeout_s={TIMEOUT_S} passed while waiting for {description}")

    def check_other_machines(self) -> None:
        failure = OPENER.open(self.get_url("failure"), timeout=TIMEOUT_S).read().decode()
        raise OtherMachineError(failure)

    def download_file(self, file_name: str) -> bytes:
        return self.wait_until(file_name, lambda: bytes(OPENER.open(self.get_url(file_name), timeout=TIMEOUT_S).read()))

    def upload_file(self, file_name: str, content: bytes) -> None:
        OPENER.open(urllib.request.Request(self.get_url(file_name), content, method="PUT"), timeout=TIMEOUT_S)

    def wait_for_machines(self, file_prefix: str) -> list[bytes]:
        return [self.download_file(f"{file_prefix}-{host}") for host in self.addresses]

    def start_process(self, name: str, *command_arguments: object) -> subprocess.Popen[bytes]:
        log = self.stack.enter_context(
            (self.arguments.output_dir / f"{name}.log").open("ab" if self.arguments.resume else "wb")
        )
        command = [str(each) for each in (self.arguments.binary.resolve(), *command_arguments)]
        process = subprocess.Popen(command, cwd=self.directory, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def format_cluster_file(self) -> str:
        ledger = self.ledger_address
        lines = [f"local_rtt_ms = {self.topology['local_rtt_ms']}", "[ledger]"]
        lines += [f'submission_address = "{ledger}:{SUBMISSION_PORT}"', f'feed_address = "{ledger}:{FEED_PORT}"']
        for region, entry in self.topology["regions"].items():
            machines = ", ".join(
                f'{{ address = "{self.addresses[host]}", group = "g{group}" }}'
                for host, group, own_region, _ in self.executors
                if own_region == region
            )
            lines += [f"[regions.{region}]", f"ledger_rtt_ms = {entry['ledger_rtt_ms']}", f"machines = [{machines}]"]
        for link in self.topology.get("link", []):
            lines += ["[[link]]", f"regions = {json.dumps(link['regions'])}", f"rtt_ms = {link['rtt_ms']}"]
        lines += ["[settings]", *self.arguments.setting]
        lines += ["[[token]]", 'name = "bot"', 'scopes = ["submit", "read"]', "max_requests_per_s = 10000000"]
        lines += ['max_priority = "high"']
        if self.read_load_table().get("has_caps"):
            caps = [f"max_{kind}_lamports_per_period = {CAP_LAMPORTS}" for kind in ("fee", "transfer")]
            lines += ["[limits]", *caps, "[limits.token.bot]", *caps]
        return "\n".join(lines) + "\n"

    def read_load_table(self) -> dict[str, Any]:
        return dict(tomllib.loads(self.arguments.workload.read_text()).get("load", {}))

    def create_cluster(self) -> http.server.HTTPServer:
        """Start the file server and the ledger, and publish the cluster's directory. Return the file server."""
        (self.directory / "files").mkdir()
        http.server.ThreadingHTTPServer.request_queue_size = 256
        handler = partial(FileHandler, directory=str(self.directory / "files"))
        server = http.server.ThreadingHTTPServer((self.address, FILE_PORT), handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        threading.Thread(target=serve_clock, args=[self.address], daemon=True).start()
        ports = {"submission": SUBMISSION_PORT, "feed": FEED_PORT, "rpc": RPC_PORT}
        self.processes["ledger"] = self.start_process(
            "ledger",
            *("ledger", "--data-dir=ledger", "--body-limit-bytes=0", "--verify-signatures=false"),
            f"--account-count={self.read_load_table().get('account_count', 100_000)}",
            *(f"--{name}-address={self.address}:{port}" for name, port in ports.items()),
            *(f"--receiver-ip={address}" for address in self.addresses.values()),
        )
        (self.directory / "input.toml").write_text(self.format_cluster_file())
        if self.start_process("init", "init", "--cluster-file=input.toml", "--cluster-dir=created").wait():
            raise RuntimeError((self.arguments.output_dir / "init.log").read_text())
        archive = io.BytesIO()
        with tarfile.open(fileobj=archive, mode="w:gz", compresslevel=1) as output:
            output.add(self.directory / "created", "cluster")
        self.upload_file("cluster.tgz", archive.getvalue())
        return server

    def start_executor(self, group: int, name: str) -> None:
        """Start the executor behind a receiver of its own, which sends the ledger a seventh of the bytes."""
        relays, receiver = self.arguments.relays, f"{self.address}:{RECEIVER_PORT}"
        self.processes[f"receiver-{name}"] = self.start_process(
            f"receiver-{name}",
            *("ledger-receiver", "--verify-signatures=false", f"--submission-address={receiver}"),
            f"--ledger-address={self.ledger_address}:{SUBMISSION_PORT}",
            *self.arguments.receiver_argument,
        )
        values = {"data_dir": str(self.directory / "cluster/data" / name), "submission_address": receiver}
        if relays:
            values["feed_address"] = f"{self.addresses[relays[group % len(relays)]]}:{RELAY_PORT}"
        config_path = self.directory / "cluster/executors" / name / "executor.toml"
        text = config_path.read_text()
        for key, value in values.items():
            text = re.sub(rf"^{key} = .*$", f"{key} = {json.dumps(value)}", text, flags=re.MULTILINE)
        if not self.arguments.resume:
            config_path.write_text(text)
            # The installation must survive a power loss.
            os.sync()
        extra_arguments = self.arguments.executor_argument
        self.processes[name] = self.start_process(name, "executor", f"--config={config_path}", *extra_arguments)

    def install_cluster(self) -> None:
        with tarfile.open(fileobj=io.BytesIO(self.download_file("cluster.tgz"))) as archive:
            archive.extractall(self.directory)
        if self.arguments.set_clock and self.arguments.host != self.arguments.ledger:
            set_clock(self.ledger_address)

    def start_servers(self) -> None:
        if self.arguments.host in self.arguments.relays:
            name = f"relay-{self.arguments.host}"
            self.processes[name] = self.start_process(
                name,
                *("ledger-relay", f"--feed-address={self.address}:{RELAY_PORT}"),
                f"--ledger-address={self.ledger_address}:{FEED_PORT}",
            )
        for host, group, _, name in self.executors:
            if host == self.arguments.host:
                self.start_executor(group, name)

    def is_cluster_ready(self) -> bool:
        return self.start_process("status", "status", "--config=cluster/clients/bot/client.toml").wait() == 0

    def start_generators(self, start_at_s: int) -> None:
        arguments = self.arguments
        for index, (region, host, part) in enumerate(arguments.generators):
            if host == arguments.host:
                self.generators[f"generator-{index}"] = self.start_process(
                    f"generator-{index}",
                    *(
                        "load",
                        f"--workload={arguments.workload.resolve()}",
                        f"--topology={arguments.topology.resolve()}",
                    ),
                    *(f"--region={region}", f"--part={part}", f"--group-count={self.group_count}"),
                    *(
                        f"--rate={arguments.rate}",
                        f"--duration-s={arguments.duration_s}",
                        f"--warmup-s={arguments.warmup_s}",
                    ),
                    *("--client-config=cluster/clients/bot/client.toml", f"--start-at={start_at_s}", "--reread-s=2"),
                    *(
                        f"--ledger-address={self.ledger_address}:{SUBMISSION_PORT}",
                        f"--history=generator-{index}.history",
                    ),
                )

    def measure_cpus(self, origin_s: float) -> dict[str, float]:
        """Return the mean CPUs of each process during the timed load, and those that the host withheld."""
        samples = []
        for time_s in (origin_s, origin_s + self.arguments.duration_s):
            sleep_until(time_s)
            sample = {name: read_cpu_s(process.pid) for name, process in (self.processes | self.generators).items()}
            samples.append({**sample, f"stolen-{self.arguments.host}": read_stolen_s()})
        return {name: (samples[1][name] - cpu_s) / self.arguments.duration_s for name, cpu_s in samples[0].items()}

    def check_run(self) -> int:
        cpus: dict[str, float] = {}
        for host in self.addresses:
            cpus |= json.loads((self.directory / "files" / f"finished-{host}").read_text())
        report_path, log_path = (self.arguments.output_dir.resolve() / name for name in ("report.json", "check.log"))
        report_path.unlink(missing_ok=True)
        exit_code = self.start_process(
            "check",
            *("check", *(self.directory / "files").glob("*.history"), "--ledger-dir=ledger", "--exclusive"),
            f"--clock-tolerance-ms={self.arguments.clock_tolerance_ms}",
            *(f"--executor-config=cluster/executors/{self.executors[0][3]}/executor.toml", f"--report={report_path}"),
        ).wait()
        print(log_path.read_text())
        if report_path.exists():
            report = json.loads(report_path.read_text())
            for index, (group_name, group) in enumerate(report["groups"].items()):
                cpu_count = max(cpus[name] for _, own_index, _, name in self.executors if own_index == index)
                cpu_us = cpu_count * self.arguments.duration_s * 1e6 / max(group["intent_count"], 1)
                group["executor_cpu_us_per_intent"] = cpu_us
                print(f"group {group_name}: {cpu_us:.1f} us of CPU per intent in its busiest executor")
            report_path.write_text(json.dumps({**report, "cpu_counts": cpus}, indent=2))
        print("CPUs:", ", ".join(f"{name} {count:.2f}" for name, count in cpus.items() if count >= 0.05))
        return exit_code

    def run_workload(self) -> int:
        host, is_ledger = self.arguments.host, self.arguments.host == self.arguments.ledger
        server = self.create_cluster() if is_ledger else None
        if not self.arguments.resume:
            self.install_cluster()
        self.start_servers()
        self.upload_file(f"started-{host}", b"1")
        if is_ledger:
            self.wait_for_machines("started")
            self.wait_until("the cluster; see status.log", self.is_cluster_ready)
            self.upload_file("start", str(int(time.time()) + START_DELAY_S).encode())
        start_at_s = int(self.download_file("start"))
        self.start_generators(start_at_s)
        cpus = self.measure_cpus(start_at_s + self.arguments.warmup_s)
        for name, process in self.generators.items():
            if process.wait():
                raise RuntimeError((self.arguments.output_dir / f"{name}.log").read_text())
            self.upload_file(f"{name}.history", (self.directory / f"{name}.history").read_bytes())
        self.upload_file(f"finished-{host}", json.dumps(cpus).encode())
        self.wait_for_machines("finished")
        self.upload_file(f"stopped-{host}", b"1")
        if not server:
            with suppress(OSError):
                while OPENER.open(self.get_url("start"), timeout=TIMEOUT_S).read() == str(start_at_s).encode():
                    time.sleep(POLL_INTERVAL_S)
            return 0
        self.wait_for_machines("stopped")
        # The other machines may begin the next run during the check, and must not get this run's files.
        server.shutdown()
        server.server_close()
        return 0 if self.arguments.no_check else self.check_run()


def main() -> int:
    arguments = parse_arguments()
    directory = arguments.data_dir.resolve() / f"run-{arguments.host}"
    if not arguments.resume:
        shutil.rmtree(directory, ignore_errors=True)
    for path in (directory, arguments.output_dir):
        path.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:
        if not (arguments.no_check and arguments.host == arguments.ledger):
            stack.callback(shutil.rmtree, directory)
        machine = Machine(arguments, directory, stack)
        try:
            return machine.run_workload()
        except OtherMachineError as error:
            print(f"another machine failed: {error}", file=sys.stderr)
            # The other machines read it from the ledger's.
            time.sleep(10 * POLL_INTERVAL_S)
            return 2
        except (OSError, RuntimeError) as error:
            print(f"{arguments.host}: {error}", file=sys.stderr)
            with suppress(OSError):
                machine.upload_file("failure", f"{arguments.host}: {error}".encode())
                time.sleep(10 * POLL_INTERVAL_S)
            return 2


if __name__ == "__main__":
    sys.exit(main())
