"""Ordinary work on VMs while faults are in force. Any of it may fail; each outcome is recorded."""

import itertools
import random
import re
import time
from collections.abc import Sequence
from functools import partial

from qfence_lab.json_lines import append_row

from ..machine import Machine
from ..storage import SPARE_DISK, CephStorage
from ..system import CommandError, log_progress, run_command, wait_until
from ..testbed import Testbed
from .faults import Step
from .load import OperatorLoad

_WEIGHTS = {"migrate": 3, "snapshot": 3, "hot-plug": 3, "relocate": 1, "disable": 1}
_SCRIPT_TIMEOUT_S = 90


class Operator:
    def __init__(self, testbed: Testbed, load: OperatorLoad) -> None:
        self._testbed = testbed
        self._load = load
        self._snapshot_indexes = itertools.count(1)

    def draw_operation(self, generator: random.Random, kinds: Sequence[str]) -> Step:
        """An empty `kinds` permits every operation."""
        # The testbed's logical units have no snapshots.
        kinds = [kind for kind in kinds or _WEIGHTS
                 if (kind, self._testbed.options.storage) != ("snapshot", "iscsi")]
        (kind,) = generator.choices(kinds, [_WEIGHTS[kind] for kind in kinds])
        name = "vm1" if kind == "hot-plug" else generator.choice(self._testbed.vm_names)
        return partial(self._run_operation, kind, name, generator.choice(self._testbed.hosts))

    def reattach_fenced_hosts(self) -> None:
        """Drains each host whose datastore asks for that, until every host has every datastore.
        Each drain fails the run, and lets its later rounds be checked."""
        testbed = self._testbed

        def reattach_next_host() -> bool:
            datastores = testbed.query_qfence("status")["datastores"]
            for problem in (problem for row in datastores for problem in row["problems"]):
                if match := re.match(r"\w+ on (h\d).*drain the host", problem):
                    testbed.record_failure(
                        f"{match[1]} needed a drain to regain a fenced logical unit")
                    self._drain_until_rejoined(match[1])
                    return False
            return all(row["host_counts"]["available"] == len(testbed.hosts) for row in datastores)

        if testbed.options.has_datastores:
            wait_until(reattach_next_host, "every host has every datastore")

    def _drain_until_rejoined(self, name: str) -> None:
        def get_incarnation() -> int:
            return next(int(host["incarnation"]) for host in self._testbed.query_qfence(
                "host", "list")["hosts"] if host["name"] == name)

        incarnation = get_incarnation()
        self._testbed.run_qfence("host", "drain", name, "--wait")
        wait_until(lambda: get_incarnation() > incarnation, f"the drained {name} has rejoined")
        self._testbed.run_qfence("host", "undrain", name)

    def _run_operation(self, kind: str, name: str, via: Machine) -> None:
        row = {"invoke_ns": time.monotonic_ns(), "op": kind, "vm": name, "result": "ok"}
        log_progress(f"{kind} {name}")
        try:
            if kind == "snapshot":
                self._take_snapshot(name)
            elif kind == "hot-plug":
                self._toggle_spare_disk(name)
            elif not self._load.send_request(via, kind, name):
                row["result"] = "failed"
        except CommandError as error:
            row |= {"result": "failed", "message": str(error)[-300:]}
        append_row(self._testbed.work_directory / "load-operations.jsonl",
                   row | {"complete_ns": time.monotonic_ns()})
        log_progress(f"{kind} {name}: {row['result']}")
        if kind == "disable":
            time.sleep(45)  # The guests ignore ACPI, and are killed after 30 s.
            wait_until(lambda: self._load.send_request(via, "enable", name), f"{name} is enabled")

    def _take_snapshot(self, name: str) -> None:
        snapshot = f"snapshot{next(self._snapshot_indexes)}"
        if self._testbed.options.storage == "ceph":
            run_command("rbd", "--conf", CephStorage.CONFIG_PATH, "snap", "create",
                        f"vms/{name}@{snapshot}", timeout_s=_SCRIPT_TIMEOUT_S)
        else:
            self._run_on_owner(name, f"virsh snapshot-create-as {name} {snapshot} --disk-only "
                                     "--no-metadata --atomic")

    def _toggle_spare_disk(self, name: str) -> None:
        """A SCSI disk can be unplugged without the guest's cooperation."""
        disk_type, source = self._testbed.storage.get_disk_source(SPARE_DISK)
        self._run_on_owner(name, f"""
            echo "<controller type='scsi' index='0' model='virtio-scsi'/>" >/run/controller.xml
            echo "<disk type='{disk_type}'>{source}<target dev='sda' bus='scsi'/><driver name='qemu'
                  type='raw' cache='none' io='native' error_policy='stop'/></disk>" >/run/disk.xml
            case $(virsh dumpxml {name}) in
              *"dev='sda'"*) virsh detach-device {name} /run/disk.xml ;;
              *virtio-scsi*) virsh attach-device {name} /run/disk.xml ;;
              *) virsh attach-device {name} /run/controller.xml
                 virsh attach-device {name} /run/disk.xml ;;
            esac""")

    def _run_on_owner(self, name: str, script: str) -> None:
        vm = self._testbed.get_vms()[name]
        if vm["state"] != "running":
            raise CommandError(f"{name} is {vm['state']}")
        self._testbed.get_host(vm["host"]).run_script(script, timeout_s=_SCRIPT_TIMEOUT_S)
