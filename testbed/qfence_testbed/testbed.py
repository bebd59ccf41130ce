"""A running testbed: its machines, its cluster, and the faults that can be injected."""

import json
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from qfence_lab.json_lines import append_row
from qfence_lab.schema import Table

from . import network
from .machine import Machine
from .options import Options
from .records import Record, read_records
from .storage import SPARE_DISK, STORAGE_TYPES
from .system import RUNTIME_DIRECTORY, log_progress, run_command, wait_until

# The operator's machine is the namespace itself.
CLUSTER_DIRECTORY = RUNTIME_DIRECTORY / "production"
PROGRAM_DIRECTORY = RUNTIME_DIRECTORY / "package/usr/bin"


class Testbed:
    def __init__(self, options: Options, output_directory: Path) -> None:
        self.options = options
        self.output_directory = output_directory
        self.work_directory = output_directory / "work"
        self.hosts = [Machine(f"h{index}", index) for index in range(1, options.host_count + 1)]
        self.vm_names = [f"vm{index}" for index in range(1, options.vm_count + 1)]
        disk_names = self.vm_names + [SPARE_DISK] * options.has_spare_disk
        self.storage = STORAGE_TYPES[options.storage](options, disk_names, self.hosts)
        self.link_networks = network.NETWORKS[:options.link_count]
        self.boot_ms = 0  # The guests' first boot, if it is long enough to matter.
        self.restartable_instances: list[int] = []
        self.resettable_hosts: set[str] = set()
        # One entry for each fault that left a revoked host with unsent NFS writes.
        self.nfs_reset_hosts: list[str] = []
        self.has_block_jobs = False  # They write the guests' earlier records again.
        self.failures: list[str] = []
        self._unavailable_hosts: set[str] = set()
        self._event_count = 0

    def get_host(self, name: str) -> Machine:
        return {host.name: host for host in self.hosts}[name]

    def run_qfence(self, *arguments: object) -> str:
        return run_command(PROGRAM_DIRECTORY / "qfence",
                           "--config", CLUSTER_DIRECTORY / "client.toml", *arguments)

    def query_qfence(self, *arguments: object) -> Table:
        return dict(json.loads(self.run_qfence("--json", *arguments)))

    def get_vms(self) -> dict[str, Table]:
        return {vm["name"]: vm for vm in self.query_qfence("vm", "list")["vms"]}

    def choose_host(self) -> Machine:
        """Returns a host that has a VM: the leader if possible, whose loss costs the most."""
        leader = self.query_qfence("status")["quorum"]["leader"]
        names = sorted(vm["host"] for vm in self.get_vms().values())
        return self.get_host(leader if leader in names else names[0])

    def get_lease_ms(self) -> int:
        return int(self.query_qfence("cluster", "settings")["settings"]["lease_ms"])

    def get_last_records(self) -> dict[str, Record]:
        return {record.disk: record for record in read_records(self.work_directory / "records.csv")}

    def require_write_after(self, name: str, instance: int, sequence: int) -> None:
        if not any(record.instance == instance and record.sequence > sequence
                   for record in read_records(self.work_directory / "records.csv")):
            self.record_failure(
                f"the old instance of {name} has no write after sequence={sequence}: the target "
                "held none, or a concurrent write of the successor replaced it")

    def wait_for_writes(self, timeout_s: float = 300) -> None:
        """Waits until every VM has written again."""
        begin_ns = time.monotonic_ns()
        wait_until(lambda: sum(record.time_ns > begin_ns for record in
                               self.get_last_records().values()) == len(self.vm_names),
                   "every VM writes", timeout_s)

    def wait_for_vms(self) -> None:
        wait_until(lambda: all(vm["state"] == "running" for name, vm in self.get_vms().items()
                               if name in self.vm_names),
                   "every VM is running")
        self.wait_for_writes()

    def wait_for_hosts(self) -> None:
        wait_until(lambda: all(host["state"] == "online" and host["storage_ok"]
                               and not host["silent"] and all(link["up"] for link in host["links"])
                               for host in self.query_qfence("host", "list")["hosts"]),
                   "every host is online")
        wait_until(lambda: not self.options.has_datastores or all(
            datastore["host_counts"]["available"] == len(self.hosts)
            for datastore in self.query_qfence("status")["datastores"]),
            "every host has every datastore")

    def wait_for_daemon(self, host: Machine) -> None:
        address = network.get_address("management", host.index)
        wait_until(lambda: run_command("curl", "--fail", "--max-time", 5, "--noproxy", "*",
                                       "--cacert", CLUSTER_DIRECTORY / "ca.pem",
                                       f"https://{address}:7401/readyz"), f"{host.name} is ready")

    def migrate_vm(self, name: str, host: Machine) -> None:
        with self.record_fault("request", [host], op="migrate", vm=name):
            wait_until(lambda: self.run_qfence("vm", "migrate", name, host.name),
                       f"{host.name} accepts {name}", 60)
        wait_until(lambda: self.get_vms()[name]["host"] == host.name, f"{name} is on {host.name}")
        self.wait_for_vms()

    def allow_restarts(self, hosts: Sequence[Machine]) -> list[str]:
        """Permits one restart of each VM that is on `hosts` now, and returns their names."""
        names = [name for name, vm in self.get_vms().items()
                 if vm["host"] in (host.name for host in hosts)]
        self.restartable_instances += [self.get_last_records()[name].instance for name in names]
        return names

    def record_unsent_nfs_writes(self, host: Machine) -> None:
        """Names the cause of one reset of `host`, which fails the run nevertheless."""
        if self.options.storage == "nfs":
            self.nfs_reset_hosts.append(host.name)

    def record_failure(self, message: str) -> None:
        """Fails the run without ending its scenario."""
        log_progress(f"failed: {message}")
        self.failures.append(message)

    @contextmanager
    def expect_failover(self, *hosts: Machine) -> Iterator[None]:
        """After the `with` block, waits until new instances of the VMs of `hosts` write."""
        names = self.allow_restarts(hosts)
        yield
        wait_until(lambda: all(self.get_last_records()[name].instance
                               not in self.restartable_instances for name in names),
                   f"{', '.join(names)} restarted", 200 + 2 * self.boot_ms / 1000)

    @contextmanager
    def record_fault(self, action: str, hosts: Sequence[Machine], **keys: object) -> Iterator[None]:
        """Adds a row to faults.jsonl for what the `with` block does."""
        row: Table = {"action": action, "hosts": [host.name for host in hosts], **keys}
        log_progress(" ".join(f"{key}={value}" for key, value in row.items()))
        had_majority = self._has_majority()
        if action in ("heal", "restart"):
            self._unavailable_hosts -= {host.name for host in hosts}
        elif keys.get("target") == "host" or keys.get("cuts_majority") or keys.get("storage"):
            self._unavailable_hosts |= {host.name for host in hosts}
        if self._has_majority() and not had_majority:
            row["restores_majority"] = True
        begin_ns = time.monotonic_ns()
        yield
        append_row(self.output_directory / "faults.jsonl",
                   {"event_index": self._event_count, **row, "begin_ns": begin_ns,
                    "applied_ns": time.monotonic_ns()})
        self._event_count += 1

    def cut_power(self, hosts: Sequence[Machine]) -> None:
        with self.record_fault("crash", hosts, target="host"):
            for host in hosts:
                host.cut_power()

    def restore_power(self, hosts: Sequence[Machine]) -> None:
        with self.record_fault("restart", hosts):
            for host in hosts:
                host.restore_power()

    def partition_hosts(self, hosts: Sequence[Machine], networks: Sequence[str]) -> None:
        """`hosts` reach only each other on `networks`."""
        with self.record_fault("partition", hosts, **self.describe_cut(
                networks, is_minority=2 * len(hosts) <= len(self.hosts))):
            network.partition_links(networks, [host.index for host in hosts])

    def black_out_hosts(self, hosts: Sequence[Machine], networks: Sequence[str]) -> None:
        """`hosts` reach nobody on `networks`."""
        with self.record_fault("blackout", hosts, **self.describe_cut(networks)):
            network.disconnect_links(networks, [host.index for host in hosts])

    def heal_hosts(self, hosts: Sequence[Machine]) -> None:
        with self.record_fault("heal", hosts):
            network.connect_links(network.NETWORKS, [host.index for host in hosts])

    @contextmanager
    def hold_frames(self, hosts: Sequence[Machine], networks: Sequence[str]) -> Iterator[None]:
        """Queues the frames that `hosts` send during the `with` block, and then delivers them."""
        with self.record_fault("hold", hosts, **self.describe_cut(networks)):
            for host in hosts:
                host.hold_frames(networks)
        yield
        with self.record_fault("heal", hosts):
            for host in hosts:
                host.release_frames(networks)

    def describe_cut(self, networks: Sequence[str], is_minority: bool = True) -> Table:
        return {"networks": list(networks),
                "storage": set(network.STORAGE_NETWORKS) <= set(networks),
                "cuts_majority": is_minority and set(self.link_networks) <= set(networks)}

    def _has_majority(self) -> bool:
        return 2 * len(self._unavailable_hosts) < len(self.hosts)
