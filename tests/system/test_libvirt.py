"""The libvirt driver with real QEMU guests under software emulation."""

import os
import signal
import subprocess
import sys

import pytest

from libvirt_guests import (add_vm, create_file_guest, find_pids, find_supervisor_pid,
                            run_virsh, wait_for_state)
from qfence_lab.evidence import NS_PER_S, Evidence
from qfence_lab.fleet import make_small_fleet
from qfence_lab.libvirt_hypervisor import make_domain_xml
from qfence_lab.live import wait_until
from qfence_lab.processes import get_process_state, get_program_path
from test_running_domain import wait_for_write
from vm_processes import list_vm_processes, read_instances, wait_for_writer


@pytest.fixture
def lab(start_lab):
    document = make_small_fleet(3, vm_count=1, hypervisor="libvirt", io_drain_ms=3000)
    document["vms"][0]["initial_hosts"] = ["r1"]
    return start_lab(document)


def test_demo_recovers_guest_of_cut_off_host(tmp_path):
    subprocess.run([sys.executable, "-m", "qfence_lab", "demo", "--hypervisor", "libvirt",
                    "--output", tmp_path], check=True)
    evidence = Evidence(tmp_path)
    assert evidence.get_fenced_hosts() == set(evidence.faults[0]["hosts"])
    (vm,) = evidence.get_interrupted_vms()
    old, new = evidence.instances[vm]
    assert old.write_times_ns[-1] < new.write_times_ns[0] and old.epoch < new.epoch


@pytest.mark.parametrize("hung_program", ["libvirtd", "supervisor"])
def test_guest_survives_restarts_and_is_fenced_although_a_program_hangs(lab, hung_program):
    first_epoch = wait_for_writer(lab, "vm-1").epoch
    processes = list_vm_processes(lab)
    host = lab.hosts["r1-h1"]
    os.kill(lab.cluster.hypervisor.get_libvirtd_pid(host), signal.SIGKILL)
    lab.inject("crash", hosts=["r1"], target="daemon")
    lab.inject("restart", hosts=["r1"])
    lab.get_vms(via="r1")
    assert wait_for_writer(lab, "vm-1").epoch == first_epoch
    assert run_virsh(lab, "r1-h1", "list", "--name", "--transient") == ["vm-1"]
    assert list_vm_processes(lab) == processes

    os.kill(lab.cluster.hypervisor.get_libvirtd_pid(host) if hung_program == "libvirtd"
            else find_supervisor_pid(lab, "r1-h1"), signal.SIGSTOP)
    wait_for_write(lab.cluster.block_service.get_image_path("vm-1"))
    lab.inject("partition", hosts=["r1"])
    wait_until(lambda: list_vm_processes(lab) - processes)
    wait_for_writer(lab, "vm-1", min_epoch=first_epoch + 1)
    evidence = lab.stop()
    assert bool(evidence.get_host_events("undrained")) == (hung_program == "supervisor")
    assert not evidence.get_host_events("reset")


def test_guest_restarts_after_crash_and_dies_with_its_watchdog(lab):
    epoch = wait_for_writer(lab, "vm-1").epoch
    lab.inject("kill_vm", vms=["vm-1"])
    wait_for_writer(lab, "vm-1", "r1-h1", epoch + 1)
    lab.inject("crash", hosts=["r1"], target="watchdog")
    assert wait_for_writer(lab, "vm-1", min_epoch=epoch + 2).host != "r1-h1"


def test_adopts_running_domain_and_recovers_it_after_io_drain(lab):
    xml, image_path = create_file_guest(lab, "legacy")
    run_virsh(lab, "r2-h1", "define /dev/stdin; autostart legacy; start legacy", xml=xml)
    (pid,) = find_pids(lab, "legacy")
    add_vm(lab, "legacy", xml, adopt_host="r2-h1", shutdown_timeout_ms=500)
    wait_for_state(lab, "legacy", "running")
    assert find_pids(lab, "legacy") == [pid]
    assert run_virsh(lab, "r2-h1", "list", "--name", "--all", "--persistent") == []

    lab.inject("partition", hosts=["r2"])
    wait_until(lambda: set(find_pids(lab, "legacy")) - {pid})
    assert get_process_state(pid) == "X"
    content = image_path.read_bytes()
    wait_until(lambda: image_path.read_bytes() != content, description="a write of the new guest")
    assert lab.send_request("POST", "/v1/vms/legacy/disable").is_ok
    wait_for_state(lab, "legacy", "stopped")
    assert not find_pids(lab, "legacy")

    evidence = lab.stop()
    start_ns = max(row.time_ns for row in evidence.placements
                   if (row.vm, row.state) == ("legacy", "starting"))
    assert start_ns - evidence.leases["r2-h1"][-1].deadline_ns > 3 * NS_PER_S


def test_refuses_unsafe_domains_with_remedy(lab):
    no_retry = {"max_restart": 0, "max_relocate": 0, "initial_hosts": ["r2"]}
    running_xml, _ = create_file_guest(lab, "running", "unsafe")
    run_virsh(lab, "r2-h1", "create", "/dev/stdin", xml=running_xml)
    defined_xml, _ = create_file_guest(lab, "defined")
    run_virsh(lab, "r2-h1", "define", "/dev/stdin", xml=defined_xml)
    processes = list_vm_processes(lab)

    add_vm(lab, "running", running_xml.replace("unsafe", "none"), adopt_host="r2-h1")
    add_vm(lab, "defined", defined_xml, **no_retry)
    for name, remedy in [("running", "set cache='none'"), ("defined", "virsh undefine")]:
        assert remedy in wait_for_state(lab, name, "error")["reason"]
    assert list_vm_processes(lab) == processes


def test_inspection_counts_unmanaged_domains_and_removes_orphans(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt"))
    unmanaged_xml, _ = create_file_guest(lab, "unmanaged")
    run_virsh(lab, "r2-h1", "create", "--paused", "/dev/stdin", xml=unmanaged_xml)
    marker = "<qfence:instance xmlns:qfence='urn:qfence:instance:1' epoch='1'/>"
    orphan_xml = create_file_guest(lab, "orphan")[0].replace(
        "<os>", f"<metadata>{marker}</metadata><os>")
    run_virsh(lab, "r2-h1", "create", "--paused", "/dev/stdin", xml=orphan_xml)

    host = lab.hosts["r2-h1"]
    unmanaged_size = subprocess.check_output(
        [get_program_path("qfence-libvirt"), "inspect",
         "--uri", lab.cluster.hypervisor.get_uri(host),
         "--lock-directory", host.runtime_directory / "domains"], text=True)
    assert unmanaged_size == "16 1\n"
    wait_until(lambda: run_virsh(lab, "r2-h1", "list", "--name") == ["unmanaged"])


def test_guest_sees_no_error_while_block_service_restarts(lab):
    epoch = wait_for_writer(lab, "vm-1").epoch
    lab.inject("crash_storage", for_s=8)
    wait_until(lambda: run_virsh(lab, "r1-h1", "domstate", "vm-1") == ["paused"])
    instance = wait_for_writer(lab, "vm-1")
    assert instance.epoch == epoch
    # The guest does not repeat a failed write, so an error would skip a marker.
    assert len(instance.write_times_ns) > instance.last_marker - instance.first_marker


def test_refuses_second_vm_on_disk_but_shares_read_only_export(lab):
    wait_for_writer(lab, "vm-1")
    xml, _ = create_file_guest(lab, "first")
    add_vm(lab, "first", xml, enabled=False)
    assert not lab.send_request("POST", "/v1/vms", {
        "name": "second", "memory_mib": 16, "vcpus": 1, "libvirt_xml": xml}).is_ok
    add_vm(lab, "reader", make_domain_xml("reader", """<disk type='network'><readonly/>
        <source protocol='nbd' name='vm-1'/><target dev='vda' bus='virtio'/></disk>"""))
    wait_for_state(lab, "reader", "running")
    assert len(read_instances(lab, "vm-1")) == 1
