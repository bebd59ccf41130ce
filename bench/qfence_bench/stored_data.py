"""The writing commands, restarts and a recovery, beside many stored definitions."""

import itertools
import math
import os
import shutil
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from qfence_lab.console import Console
from qfence_lab.fleet import make_small_fleet
from qfence_lab.http_client import Exchange
from qfence_lab.live import LiveLab
from qfence_lab.schema import Table

from .definitions import format_domain, generate_rules, generate_vms, write_inventory
from .trial import Measurement, PromiseViolation, Trial

HOST_COUNT = 4
RUNNING_VM_COUNT = 12
TIMEOUT_S = 1200
MAX_ATTEMPT_COUNT = 3
BATCH_VM_COUNT = 500
LARGE_VM_COUNT = 99_980


def read_cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_memory_mib(pid: int, key: str) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split(f"{key}:")[1].split()[0]) // 1024


class StoredDataRun:
    def __init__(self, trial: Trial, lab: LiveLab, vm_count: int) -> None:
        self._trial = trial
        self._lab = lab
        self._vm_count = vm_count

    def list_pids(self) -> list[int]:
        return [process.pid for host in self._lab.hosts.values()
                for process in host.get_processes("daemon")]

    def find_follower(self) -> str:
        return min(set(self._lab.hosts) - {self._lab.get_leader()})

    def time_call(self, name: str, call: Callable[[], object],
                  target_s: float | None = None) -> Measurement:
        """The name also gets the CPU time of the CLI and of the busiest daemon."""
        daemon_cpu_s = {pid: read_cpu_s(pid) for pid in self.list_pids()}
        start = os.times()
        start_s = time.monotonic()
        call()
        duration_s = time.monotonic() - start_s
        cli_s = sum(os.times()[2:4]) - sum(start[2:4])
        daemon_s = max(read_cpu_s(pid) - daemon_cpu_s.get(pid, 0) for pid in self.list_pids())
        return Measurement(f"{name:32}(CPU {cli_s:5.2f} and {daemon_s:5.2f})", duration_s, "s",
                           target_s)

    def run_command(self, line: str) -> str:
        """Sends it through a follower."""
        result = self._lab.run_cli(
            "--endpoint", self._lab.hosts[self.find_follower()].api_address,
            *line.format(directory=self._trial.directory).split(), timeout_s=TIMEOUT_S)
        if result.returncode != 0:
            raise PromiseViolation(f"qfence {line} failed: {result.stderr[-500:]}")
        return result.stdout

    def time_command(self, name: str, line: str, target_s: float | None = None) -> Measurement:
        return self.time_call(name, lambda: self.run_command(line), target_s)

    def time_restart(self, name: str, disk: str, target_s: float) -> Measurement:
        host = self.find_follower()
        self._lab.inject("crash", hosts=[host], target="daemon")

        def restart_daemon() -> None:
            self._lab.inject("restart", hosts=[host], disk=disk)
            self._lab.get_json(f"/v1/vms/guest-{self._vm_count - 1}", via=host, timeout_s=TIMEOUT_S)
        return self.time_call(name, restart_daemon, target_s)

    def import_file(self) -> Measurement:
        path = self._trial.directory / "first.toml"
        write_inventory(self._trial.random, self._vm_count, path)
        measurement = self.time_command("vm apply, all new", f"vm apply {path}")
        path.unlink()
        return measurement

    def import_batches(self) -> Measurement:
        """Sends one request at a time through each follower."""
        vms = generate_vms(self._trial.random, self._vm_count)
        lock = threading.Lock()

        def send_inventory(host: str, inventory: Table) -> None:
            headers = {"Idempotency-Key": str(uuid.uuid4())}
            for _ in range(MAX_ATTEMPT_COUNT):  # An overloaded machine can exceed the timeout.
                exchange = self._lab.run_coroutine(self._lab.cluster.client.send_request(
                    self._lab.hosts[host].api_address,
                    Exchange("POST", "/v1/vms/apply", inventory, headers), TIMEOUT_S))
                if exchange.is_ok:
                    return
            raise PromiseViolation(f"POST /v1/vms/apply failed: {exchange.get_outcome()}")

        def send_batches(host: str) -> None:
            while True:
                with lock:
                    batch = list(itertools.islice(vms, BATCH_VM_COUNT))
                if not batch:
                    return
                send_inventory(host, {"vms": batch})

        def send_all() -> None:
            with ThreadPoolExecutor() as pool:
                list(pool.map(send_batches, set(self._lab.hosts) - {self._lab.get_leader()}))
            send_inventory(self.find_follower(),
                           {"rules": list(generate_rules(self._trial.random, self._vm_count))})
        return self.time_call("API: add all, by three hosts", send_all)

    def measure_commands(self) -> Iterator[Measurement]:
        directory = self._trial.directory
        (directory / "new.xml").write_text(format_domain(self._trial.random, "new", 1024, 10240))
        for name, line in (
                ("vm add", "vm add new --memory-mib 1024 --vcpus 2 --state stopped "
                           "--libvirt-xml-file {directory}/new.xml"),
                ("vm set, one VM", "vm set guest-7 --priority 1"),
                ("vm set, a 40th of the VMs", "vm set --tag team-1 --add-tags audited"),
                ("rule remove", "rule remove rule-0"),
                ("rule add", "rule add host-anti-affinity rule-0 --vms guest-0,guest-1"),
                ("vm remove", "vm remove guest-12")):
            yield self.time_command(name, line)
        yield self.time_command("vm set, every VM", "vm set --tag stored --priority 950", 2)
        yield self.time_command("cluster backup", "cluster backup {directory}/backup")
        (directory / "backup").unlink()
        yield self.time_command("vm export", "vm export --output {directory}/export.toml")
        yield self.time_command("vm apply of the export", "vm apply {directory}/export.toml")
        (directory / "export.toml").unlink()
        for name, key in (("memory", "VmRSS"), ("peak memory", "VmHWM")):
            yield Measurement(f"{name}, largest daemon",
                              max(read_memory_mib(pid, key) for pid in self.list_pids()), "MiB")
        yield self.time_restart("restart of a daemon", "keep", 5)
        yield self.time_restart("catch-up from an empty disk", "empty", 10)

    def fail_host_during_edits(self) -> None:
        """Edits every VM again and again, until the failed host's VMs run."""
        failed_host = max(set(self._lab.hosts) - {self._lab.get_leader()})
        has_recovered = threading.Event()

        def edit_vms() -> None:
            while not has_recovered.is_set():
                self._lab.run_cli("--endpoint", self._lab.hosts[self.find_follower()].api_address,
                                  "vm", "set", "--tag", "stored", "--priority",
                                  self._trial.random.randrange(1000))
        editor = threading.Thread(target=edit_vms)
        editor.start()
        try:
            self._lab.inject("crash", hosts=[failed_host])
            for number in range(1, RUNNING_VM_COUNT + 1):
                while (vm := self._lab.get_json(f"/v1/vms/vm-{number}")["vm"])[
                        "state"] != "running" or vm["host"] == failed_host:
                    time.sleep(0.2)
        finally:
            has_recovered.set()
            editor.join()


def _measure_stored_data(trial: Trial, vm_count: int,
                         import_vms: Callable[[StoredDataRun], Measurement]
                         ) -> Iterator[Measurement]:
    trial.directory.mkdir(parents=True)
    lab = LiveLab(make_small_fleet(HOST_COUNT, vm_count=RUNNING_VM_COUNT), trial.directory / "lab",
                  Console(is_quiet=True))
    try:
        run = StoredDataRun(trial, lab, vm_count)
        yield import_vms(run)
        yield from run.measure_commands()
        run.fail_host_during_edits()
        try:
            yield run.time_command("vm remove, every VM", "vm remove --tag stored")
        except PromiseViolation as error:
            yield Measurement(str(error), math.inf, "s")
    finally:
        summary = lab.stop().summary
    if not summary["all_held"] or summary["unexpected_exits"]:
        raise PromiseViolation(f"the run failed its check; see {trial.directory}")
    yield Measurement("recovery during edits of every VM: overhead",
                      summary["overhead_ms"]["max"] / 1000, "s")
    shutil.rmtree(trial.directory)


def measure_small_state(trial: Trial) -> Iterator[Measurement]:
    """the writing commands beside 3,200 definitions of 10 KiB and 320 rules"""
    return _measure_stored_data(trial, 3200, StoredDataRun.import_file)


def measure_large_state(trial: Trial) -> Iterator[Measurement]:
    """the same at the limits: 100,000 definitions and 10,000 rules; needs 16 GiB"""
    return _measure_stored_data(trial, LARGE_VM_COUNT, StoredDataRun.import_batches)


def measure_large_import(trial: Trial) -> Iterator[Measurement]:
    """the same, but one `vm apply` of a 1 GB file stores the definitions"""
    return _measure_stored_data(trial, LARGE_VM_COUNT, StoredDataRun.import_file)
