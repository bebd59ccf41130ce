"""A failure at any step of a snapshot, block job or hot-plug costs no write and needs no operator.

Each guest of a test waits at another QMP message, so that one failure hits every step.
"""

import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from ceph_cluster import POOL, start_ceph_cluster
from journal_guests import IMAGE_BYTES, JournalGuest
from known_issue import poll_condition
from libvirt_guests import add_vm, find_pids, run_virsh, wait_for_state
from monitor_tap import MonitorTap
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until

SCSI_CONTROLLER = "<controller type='scsi' index='0' model='virtio-scsi'/>"
SWITCH_COMMANDS = {"snapshot": "transaction", "commit": "job-complete", "copy": "job-complete",
                   "hot-plug": "device_add"}


def list_breakpoints(operation):
    """Returns each step's name, and the messages that lead to it."""
    switch = [("command", "stop"), ("command", SWITCH_COMMANDS[operation])]
    first_write = {"snapshot": "blockdev-add", "commit": "block-commit", "copy": "blockdev-mirror",
                   "hot-plug": "blockdev-add"}[operation]
    return {"opened": [("reply", first_write)],
            "paused": switch,
            "switched": [*switch, ("reply", "query-blockstats")],
            "committed": [*switch, ("command", "cont")]}


class FileGuest(JournalGuest):
    def __init__(self, lab, name, tap_directory):
        super().__init__(lab, name)
        self.tap = MonitorTap(tap_directory, name)
        self.disk_type, self.base_source = "file", f"<source file='{self.image}'/>"
        # A start searches this directory for newer overlays.
        self.new_image = self.image.with_name("new")
        self.new_source = f"<source file='{self.new_image}'/>"
        self.copy_options = ""

    def start_guest(self, devices="", **fields):
        xml = self.make_xml(devices=SCSI_CONTROLLER + self.tap.emulator_xml + devices)
        xml = xml.replace("<disk type='file'>", f"<disk type='{self.disk_type}'>")
        add_vm(self.lab, self.name, xml.replace(f"<source file='{self.image}'/>", self.base_source),
               initial_hosts=["r1"], shutdown_timeout_ms=0, **fields)

    def create_new_image(self, operation):
        if operation == "hot-plug":
            self.new_image.write_bytes(bytes(IMAGE_BYTES))
            self.new_image.chmod(0o666)

    def prepare_operation(self, operation):
        self.create_new_image(operation)
        if operation == "commit":
            self.run_operation("snapshot")
            self.wait_for_writes()

    def run_operation(self, operation):
        disk = f"""<disk type='{self.disk_type}'><driver type='raw' cache='none'/>{self.new_source}
            <target dev='sdb' bus='scsi'/></disk>"""
        command, xml = {
            "snapshot": (
                f"snapshot-create {self.name} /dev/stdin --disk-only --no-metadata "
                + self.copy_options,
                f"""<domainsnapshot><disks><disk name='vda' type='{self.disk_type}'>
                <driver type='qcow2'/>{self.new_source}</disk></disks></domainsnapshot>"""),
            "commit": (f"blockcommit {self.name} vda --active --pivot --wait", ""),
            "copy": (f"blockcopy {self.name} vda --xml /dev/stdin --pivot --wait "
                     + self.copy_options, disk),
            "hot-plug": (f"attach-device {self.name} /dev/stdin", disk)}[operation]
        run_virsh(self.lab, "r1-h1", command, xml=xml)

    def has_stored_new_image(self, via="r2"):
        xml = self.lab.send_request("GET", f"/v1/vms/{self.name}", via=via).parse_body()
        text = xml["spec"]["libvirt_xml"]
        before, _, rest = text.partition("<mirror")
        return str(self.new_image) in before + rest.partition("</mirror>")[2]


class CephGuest(FileGuest):
    def __init__(self, lab, name, tap_directory, ceph):
        super().__init__(lab, name, tap_directory)
        self.ceph, self.disk_type, self.copy_options = ceph, "network", "--reuse-external"
        self.new_image = f"{POOL}/{name}-new"
        self.base_source, self.new_source = (
            f"<source protocol='rbd' name='{image}'><config file='{ceph.config_path}'/></source>"
            for image in (f"{POOL}/{name}", self.new_image))
        ceph.import_image(name, self.image)

    def create_new_image(self, operation):
        path = self.create_path("new")
        if operation in ("snapshot", "commit"):
            subprocess.run(["qemu-img", "create", "-qu", "-fqcow2", "-Fraw", "-b",
                            f"rbd:{POOL}/{self.name}:conf={self.ceph.config_path}", path,
                            str(IMAGE_BYTES)], check=True)
            os.truncate(path, 2 * IMAGE_BYTES)
        else:
            path.write_bytes(bytes(IMAGE_BYTES))
        self.ceph.import_image(f"{self.name}-new", path)


@pytest.fixture
def executor():
    with ThreadPoolExecutor(32) as pool:
        yield pool


def start_libvirt_lab(start_lab, **settings):
    return start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500,
                                      **settings))


def start_guests(guests):
    for guest in guests:
        guest.start_guest()
    for guest in guests:
        wait_for_state(guest.lab, guest.name, "running")
        guest.wait_for_writes()


@pytest.mark.parametrize("storage", ["file", pytest.param(
    "ceph", marks=pytest.mark.xdist_group("ceph"))])
def test_host_failure_at_any_step_loses_no_write(start_lab, tap_directory, executor, storage):
    with ExitStack() as stack:
        ceph = storage == "ceph" and stack.enter_context(start_ceph_cluster())
        lab = start_libvirt_lab(start_lab, lease_ms=15000)
        if ceph:
            assert lab.run_cli("datastore", "add", "ceph", *ceph.get_datastore_options(),
                               "--wait").returncode == 0
        guests = {(operation, step): CephGuest(lab, f"{operation}-{step}", tap_directory, ceph)
                  if ceph else FileGuest(lab, f"{operation}-{step}", tap_directory)
                  for operation in SWITCH_COMMANDS for step in list_breakpoints(operation)}
        start_guests(guests.values())
        for (operation, step), guest in guests.items():
            guest.prepare_operation(operation)
            guest.tap.set_breakpoint(*list_breakpoints(operation)[step])
            executor.submit(guest.run_operation, operation)
        for guest in guests.values():
            guest.tap.wait_for_breakpoint()
        lab.inject("crash", hosts=["r1"])

        for (operation, step), guest in guests.items():
            vm = wait_until(lambda: (vm := lab.get_vms(via="r2")[guest.name])["host"] != "r1-h1"
                            and vm["state"] in ("running", "error") and vm, 120)
            assert vm["state"] == "running", vm["reason"]
            guest.wait_for_writes()
            guest.assert_increasing_numbers()
            has_switched = guest.has_stored_new_image() != (operation == "commit")
            assert has_switched == (step == "committed")
        # No image that an interrupted operation has left counts as a newer overlay later.
        result = lab.run_cli("vm", "restart", ",".join(guest.name for guest in guests.values()),
                             "--wait")
        assert result.returncode == 0, result.stderr
        for guest in guests.values():
            guest.wait_for_writes()
            guest.assert_increasing_numbers()


def hold_switches(lab, tap_directory, executor, operations):
    """Returns guests whose switch QEMU has completed while r1's daemon is down, and the futures."""
    guests = [FileGuest(lab, operation, tap_directory) for operation in operations]
    start_guests(guests)
    futures = []
    for guest in guests:
        guest.prepare_operation(guest.name)
        guest.tap.set_breakpoint(*list_breakpoints(guest.name)["switched"])
        futures.append(executor.submit(guest.run_operation, guest.name))
        guest.tap.wait_for_breakpoint()
    lab.inject("crash", hosts=["r1"], target="daemon")
    for guest in guests:
        guest.tap.messages.clear()
        guest.tap.continue_messages()
    return guests, futures


def assert_no_guest_continues(guests):
    counts = [len(guest.read_confirmed_numbers()) for guest in guests]
    assert not poll_condition(
        lambda: any(("command", "cont") in guest.tap.messages for guest in guests), 1)
    assert counts == [len(guest.read_confirmed_numbers()) for guest in guests]


def test_guest_and_virsh_wait_for_the_commit_of_a_switch(start_lab, tap_directory, executor):
    lab = start_libvirt_lab(start_lab, lease_ms=45000)
    guests, futures = hold_switches(lab, tap_directory, executor, SWITCH_COMMANDS)
    snapshot, *pivots, hot_plug = futures
    assert not snapshot.exception() and not hot_plug.exception()
    assert_no_guest_continues(guests)
    assert not any(pivot.done() for pivot in pivots)  # Their caller may delete the old image.
    lab.inject("restart", hosts=["r1"])
    for guest, future in zip(guests, futures):
        future.result()
        guest.wait_for_writes()
        assert guest.has_stored_new_image() == (guest.name != "commit")
        assert run_virsh(lab, "r1-h1", "domstate", guest.name, "--reason") != ["paused"]


def test_guest_restarts_if_it_is_killed_before_its_switch_is_committed(start_lab, tap_directory,
                                                                       executor):
    lab = start_libvirt_lab(start_lab, lease_ms=45000)
    guests, futures = hold_switches(lab, tap_directory, executor, SWITCH_COMMANDS)
    assert_no_guest_continues(guests)
    for guest, future in zip(guests, futures):
        os.kill(*find_pids(lab, guest.name), signal.SIGKILL)
        future.exception()
    lab.inject("restart", hosts=["r1"])
    for guest in guests:
        guest.wait_for_writes()
        guest.assert_increasing_numbers()


def test_guest_that_is_killed_after_a_pull_keeps_the_pulled_writes(start_lab, tap_directory):
    lab = start_libvirt_lab(start_lab)
    start_guests([guest := FileGuest(lab, "db", tap_directory)])
    run_virsh(lab, "r1-h1", "suspend db")
    guest.run_operation("snapshot")
    run_virsh(lab, "r1-h1", "blockpull db vda --wait")
    os.kill(*find_pids(lab, "db"), signal.SIGKILL)
    guest.wait_for_writes()
    guest.assert_increasing_numbers()


def test_guest_restarts_if_it_is_killed_at_the_end_of_a_deleting_commit(start_lab, tap_directory):
    lab = start_libvirt_lab(start_lab)
    start_guests([guest := FileGuest(lab, "db", tap_directory)])
    middle, top = guest.create_path("middle"), guest.create_path("top")
    for path in (middle, top):
        run_virsh(lab, "r1-h1", "snapshot-create-as db --disk-only --no-metadata --diskspec "
                  f"vda,file={path}")
    guest.wait_for_writes()
    guest.tap.set_breakpoint(("command", "job-dismiss"), ("reply", "query-blockstats"))
    run_virsh(lab, "r1-h1", f"blockcommit db vda --top {middle} --delete")
    guest.tap.wait_for_breakpoint()
    epoch = lab.get_vms()["db"]["epoch"]
    os.kill(*find_pids(lab, "db"), signal.SIGKILL)
    wait_until(lambda: (vm := lab.get_vms()["db"])["state"] == "running" and vm["epoch"] > epoch)
    assert not middle.exists()
    guest.wait_for_writes()
    wait_until(lambda: str(middle) not in lab.run_cli("vm", "export").stdout)


def test_commit_does_not_end_a_pause_of_the_operator(start_lab, tap_directory, executor):
    lab = start_libvirt_lab(start_lab, lease_ms=45000)
    (guest,), (future,) = hold_switches(lab, tap_directory, executor, ["hot-plug"])
    future.result()
    run_virsh(lab, "r1-h1", "suspend", guest.name)
    lab.inject("restart", hosts=["r1"])
    wait_until(guest.has_stored_new_image)
    wait_until(lambda: lab.get_vms()[guest.name].get("guest_state") == "paused")
    assert_no_guest_continues([guest])
    run_virsh(lab, "r1-h1", "resume", guest.name)
    guest.wait_for_writes()


def test_freeze_drains_guests_whose_switch_awaits_its_commit(start_lab, tap_directory, executor):
    lab = start_libvirt_lab(start_lab, lease_ms=15000)
    guests, futures = hold_switches(lab, tap_directory, executor, SWITCH_COMMANDS)
    pids = [find_pids(lab, guest.name) for guest in guests]
    lab.inject("crash", hosts=["r2", "r3"], target="daemon")
    wait_until(lambda: all(("reply", "query-block-exports") in guest.tap.messages
                           for guest in guests), description="the drain of each guest")
    assert_no_guest_continues(guests)
    lab.inject("restart", hosts=["r1", "r2", "r3"])
    for guest, future in zip(guests, futures):
        future.result()
        guest.wait_for_writes()
        assert guest.has_stored_new_image() == (guest.name != "commit")
    assert pids == [find_pids(lab, guest.name) for guest in guests]


def test_definition_follows_switches_that_libvirtd_has_missed(start_lab, tap_directory, executor):
    lab = start_libvirt_lab(start_lab)
    guests = [FileGuest(lab, operation, tap_directory) for operation in SWITCH_COMMANDS]
    start_guests(guests)
    pids = {guest.name: find_pids(lab, guest.name) for guest in guests}
    for guest in guests:
        guest.prepare_operation(guest.name)
        guest.tap.set_breakpoint(*list_breakpoints(guest.name)["switched"])
        executor.submit(guest.run_operation, guest.name)
        guest.tap.wait_for_breakpoint()
    os.kill(lab.cluster.hypervisor.get_libvirtd_pid(lab.hosts["r1-h1"]), signal.SIGKILL)
    for guest in guests:
        guest.tap.continue_messages()
    for guest in guests:
        guest.wait_for_writes()
        # Nobody can describe the hot-plugged disk, which its guest has never seen.
        assert guest.has_stored_new_image() == (guest.name in ("snapshot", "copy"))
        assert (find_pids(lab, guest.name) == pids[guest.name]) == (guest.name != "hot-plug")
    wait_until(lambda: "vm restart" in lab.get_vms()["snapshot"].get("problem", ""))
    for guest in guests:
        guest.assert_no_lost_write()


def test_operations_fail_without_the_cluster_and_pause_no_guest(start_lab, tap_directory, executor):
    lab = start_libvirt_lab(start_lab, lease_ms=45000)
    guests = [FileGuest(lab, operation, tap_directory) for operation in SWITCH_COMMANDS]
    start_guests(guests)
    for guest in guests:
        guest.prepare_operation(guest.name)
    run_virsh(lab, "r1-h1", f"blockcopy copy vda {guests[2].new_image} --wait")
    lab.inject("crash", hosts=["r1"], target="daemon")
    for guest in guests:
        guest.tap.messages.clear()
    for future in [executor.submit(run_virsh, lab, "r1-h1", "blockjob copy vda --pivot")
                   if guest.name == "copy" else executor.submit(guest.run_operation, guest.name)
                   for guest in guests]:
        assert isinstance(future.exception(), subprocess.CalledProcessError)
    lab.inject("restart", hosts=["r1"])
    for guest in guests:
        guest.wait_for_writes()
        assert ("command", "stop") not in guest.tap.messages
        guest.assert_no_lost_write()
