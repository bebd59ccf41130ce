"""Random disk operations, overlapped with migrations, definitions and faults, lose no write.

The seed fixes each guest's operations and the faults, but not their interleaving. For a longer
search, set QFENCE_DISK_SEED and QFENCE_DISK_DURATION_S.
"""

import itertools
import os
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest

from journal_guests import (JournalGuest, create_nbd_overlay, make_nbd_snapshot_xml,
                            make_snapshot_command, serve_nbd_export)
from known_issue import mark_slow
from libvirt_guests import add_vm, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until
from vm_processes import list_vm_processes

SEED = int(os.environ.get("QFENCE_DISK_SEED", 1))
DURATION_S = int(os.environ.get("QFENCE_DISK_DURATION_S", 45))
API_HOST = "r3-h1"  # No fault affects it.
FAULTY_HOSTS = ["r1-h1", "r2-h1"]
SCSI_CONTROLLER = "<controller type='scsi' index='0' model='virtio-scsi'/>"


class Operator:
    """Runs the commands of an operator or a backup tool on one guest. Any of them may fail."""

    def __init__(self, lab, name, stack):
        self.lab, self.name, self.stack = lab, name, stack
        self.guest = JournalGuest(lab, name)
        self.generator = random.Random(f"{SEED}/{name}")
        self.paths = (self.guest.create_path(str(index)) for index in itertools.count())
        self.exported_specs = []
        self.switch_count = 0

    def start_guest(self, host, port=None):
        add_vm(self.lab, self.name, self.guest.make_xml(port, SCSI_CONTROLLER),
               initial_hosts=[host], shutdown_timeout_ms=0)

    def run_virsh(self, command, xml=""):
        for vm, host, _ in list_vm_processes(self.lab):
            if vm == self.name:
                uri = self.lab.cluster.hypervisor.get_uri(self.lab.hosts[host])
                with suppress(subprocess.TimeoutExpired):
                    result = subprocess.run(
                        ["virsh", "-c", uri, command], input=xml, text=True, capture_output=True,
                        timeout=20, env=os.environ | {"LIBVIRT_AUTOSTART": "0"})
                    print(f"{time.strftime('%T')} {host} {command}: {result.stderr.strip()}")
                    return result.returncode == 0
        return False

    def send_request(self, method, path, body=None):
        exchange = self.lab.send_request(method, path, body, via=API_HOST)
        print(f"{time.strftime('%T')} {self.name} {method} {path}: {exchange.get_outcome()}")
        return exchange

    def export_spec(self):
        if (exchange := self.send_request("GET", f"/v1/vms/{self.name}")).is_ok:
            self.exported_specs.append(exchange.parse_body()["spec"])

    def apply_stale_inventory(self):
        if self.exported_specs:
            self.send_request("POST", "/v1/vms/apply",
                              {"vms": [self.generator.choice(self.exported_specs)]})

    def apply_pending_definition(self):
        self.export_spec()
        for spec in self.exported_specs[-1:]:
            xml = spec["libvirt_xml"].replace("</devices>", "<!-- edited --></devices>")
            self.send_request("POST", "/v1/vms/apply", {"vms": [spec | {"libvirt_xml": xml}]})

    def migrate_guest(self):
        self.send_request("POST", f"/v1/vms/{self.name}/migrate", {})

    def commit_overlay(self):
        self.switch_count += self.run_virsh(f"blockcommit {self.name} vda --active --pivot --wait")

    def abort_job(self):
        self.run_virsh(f"blockjob {self.name} vda --abort")

    def list_operations(self):
        return [self.take_snapshot, self.commit_overlay, self.abort_job, self.export_spec,
                self.apply_stale_inventory, self.apply_pending_definition, self.migrate_guest]

    def run_operations(self, deadline_s):
        while time.monotonic() < deadline_s:
            self.generator.choice(self.list_operations())()
            time.sleep(self.generator.choice([0, 0, 0.05, 0.2, 0.5]))


class FileOperator(Operator):
    def take_snapshot(self):
        self.switch_count += self.run_virsh(
            f"snapshot-create {self.name} /dev/stdin --disk-only --no-metadata",
            f"""<domainsnapshot><disks><disk name='vda'><source file='{next(self.paths)}'/></disk>
            </disks></domainsnapshot>""")

    def copy_disk(self):
        self.switch_count += self.run_virsh(
            f"blockcopy {self.name} vda {next(self.paths)} --pivot --wait")

    def pull_backing_files(self):
        self.run_virsh(f"blockpull {self.name} vda --wait")

    def replace_data_disk(self):
        (path := next(self.paths)).write_bytes(bytes(1 << 20))
        path.chmod(0o666)
        self.run_virsh(f"detach-disk {self.name} sdb; attach-disk {self.name} {path} sdb")

    def list_operations(self):
        return [*super().list_operations(), self.copy_disk, self.pull_backing_files,
                self.replace_data_disk]


class SanOperator(Operator):
    def start_guest(self, host):
        self.base_port = self.stack.enter_context(serve_nbd_export(self.guest.image))[1]
        super().start_guest(host, self.base_port)

    def take_snapshot(self):
        overlay = create_nbd_overlay(next(self.paths), self.base_port)
        port = self.stack.enter_context(serve_nbd_export(overlay))[1]
        self.switch_count += self.run_virsh(make_snapshot_command(self.name),
                                            make_nbd_snapshot_xml(port))


def inject_faults(lab, deadline_s):
    generator = random.Random(SEED)
    faults = ["daemon", "libvirtd", "daemon", "libvirtd", "daemon", "host"]
    for fault in itertools.cycle(faults):
        time.sleep(generator.uniform(1, 4))
        if time.monotonic() > deadline_s:
            return
        host = generator.choice(FAULTY_HOSTS)
        print(f"{time.strftime('%T')} {host} crash of {fault}")
        if fault == "libvirtd":
            with suppress(OSError, ValueError):  # It has not yet restarted.
                os.kill(lab.cluster.hypervisor.get_libvirtd_pid(lab.hosts[host]), signal.SIGKILL)
            continue
        lab.inject("crash", hosts=[host], target=fault)
        time.sleep(generator.uniform(0, 2))
        lab.inject("restart", hosts=[host])


def wait_for_outcome(guest):
    """No interrupted operation may need an operator."""
    count = len(guest.read_confirmed_numbers())

    def find_settled_vm():
        vm = guest.lab.get_vms()[guest.name]
        is_writing = vm["state"] == "running" and len(guest.read_confirmed_numbers()) > count + 2
        return (is_writing or vm["state"] == "error") and vm

    vm = wait_until(find_settled_vm, 180, f"a write or an error of {guest.name}")
    print(vm)
    assert vm["state"] == "running", vm["reason"]


@mark_slow
@pytest.mark.long
def test_random_disk_operations_lose_no_confirmed_write(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500,
                                     lease_ms=15000))
    with ExitStack() as stack:
        operators = [kind(lab, f"db-{index}", stack)
                     for index, kind in enumerate([FileOperator] * 2 + [SanOperator] * 2)]
        for operator, host in zip(operators, itertools.cycle(FAULTY_HOSTS)):
            operator.start_guest(host)
        for operator in operators:
            wait_for_state(lab, operator.name, "running")
            operator.export_spec()
            operator.take_snapshot()
            assert operator.switch_count == 1
        deadline_s = time.monotonic() + DURATION_S
        with ThreadPoolExecutor(len(operators)) as executor:
            results = executor.map(lambda operator: operator.run_operations(deadline_s), operators)
            inject_faults(lab, deadline_s)
            list(results)
        for operator in operators:
            print(f"{operator.name} switched its image {operator.switch_count} times")
            operator.abort_job()
            wait_for_outcome(operator.guest)
            assert lab.send_request("POST", f"/v1/vms/{operator.name}/restart").is_ok
            wait_for_outcome(operator.guest)
            operator.guest.assert_increasing_numbers()
