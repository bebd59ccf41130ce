"""The shutdown of all VMs and all hosts, and their return."""

import subprocess

import pytest

from libvirt_guests import add_vm, create_file_guest, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until


def make_tiers():
    """web starts after app, and app after db."""
    return make_small_fleet(3) | {
        "vms": [{"name": name, "count": 2, "memory_mib": 1024, "vcpus": 1, "boot_ms": 300,
                 "priority": priority, "ha": name != "web", "initial_hosts": ["all"]}
                for name, priority in (("db", 100), ("app", 200), ("web", 500), ("batch", 50))],
        "rules": [{"name": tier, "kind": "start_after", "vms": [f"{tier}-1", f"{tier}-2"],
                   "after": [f"{dependency}-1", f"{dependency}-2"]}
                  for tier, dependency in (("app", "db"), ("web", "app"))]}


def list_revisions(lab, tier, event_name, after_revision):
    events = lab.get_json(f"/v1/events?after={after_revision}")["events"]
    return [event["revision"] for event in events
            if event["event"] == event_name and (event["vm"] or "").startswith(tier)]


def get_placement(lab):
    return {name: (vm["enabled"], vm["state"], vm["host"]) for name, vm in lab.get_vms().items()}


@pytest.mark.parametrize("awaits_joins", [True, False])
def test_stopped_vms_return_in_order_after_a_power_off(start_lab, awaits_joins):
    lab = start_lab(make_tiers())
    assert lab.run_cli("vm", "disable", "batch-2", "--wait").returncode == 0
    placement, revision = get_placement(lab), lab.get_json("/v1/status")["revision"]
    assert lab.run_cli("cluster", "stop-vms", "--wait").returncode == 0
    for tier, dependency in (("web", "app"), ("app", "db")):
        assert (max(list_revisions(lab, tier, "stopped", revision))
                < min(list_revisions(lab, dependency, "stopping", revision)))

    lab.inject("shutdown", hosts=["all"])
    wait_until(lambda: not any(host.get_processes() for host in lab.hosts.values()))
    lab.inject("restart", hosts=["all"])
    if awaits_joins:
        wait_until(lambda: all(host["state"] == "online" and host["incarnation"] == 2
                               for host in lab.get_hosts("r1").values()))
    assert {vm["state"] for vm in lab.get_vms("r1").values()} == {"stopped"}
    assert "qfence cluster start-vms" in lab.run_cli("status").stdout

    revision = lab.get_json("/v1/status", "r1")["revision"]
    result = lab.run_cli("cluster", "start-vms", "--wait-ready")
    assert result.returncode == 0 and "7 VMs to start" in result.stdout, result
    for tier, dependency in (("web", "app"), ("app", "db")):
        assert (max(list_revisions(lab, dependency, "ready", revision))
                < min(list_revisions(lab, tier, "starting", revision)))
    assert get_placement(lab) == placement
    assert "start-vms" not in lab.run_cli("status").stdout


def test_stop_continues_after_the_crash_of_the_leader(start_lab):
    lab = start_lab(make_tiers())
    leader = lab.get_leader()
    follower = next(name for name in lab.hosts if name != leader)
    assert lab.send_request("POST", "/v1/cluster/stop-vms").is_ok
    lab.inject("crash", hosts=[leader])
    assert lab.run_cli("cluster", "stop-vms", "--wait").returncode == 0
    assert {vm["state"] for vm in lab.get_vms(follower).values()} == {"stopped"}

    result = lab.run_cli("cluster", "start-vms", "--wait")
    assert result.returncode == 0, result
    vms = lab.get_vms(follower)
    assert all(vm["state"] == "running" for vm in vms.values())


def test_hosts_that_shut_down_in_turn_keep_the_majority_for_the_last_guests(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=6, lease_ms=None))
    lab.inject("shutdown", hosts=["r1"])
    wait_until(lambda: not lab.hosts["r1-h1"].get_processes())
    lab.inject("shutdown", hosts=["r2"])
    wait_until(lambda: {vm["host"] for vm in lab.get_vms("r3").values()} == {"r3-h1"})
    lab.inject("shutdown", hosts=["r3"])
    wait_until(lambda: not any(host.get_processes() for host in lab.hosts.values()))

    lab.inject("restart", hosts=["all"])
    reason = wait_until(lambda: lab.get_hosts("r1")["r3-h1"]["last_fence_reason"])
    assert reason.startswith("it shut down cleanly, with no VM")


def test_host_without_a_majority_asks_its_guest_to_shut_down(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", lease_ms=20000))
    add_vm(lab, "db", create_file_guest(lab, "db")[0], initial_hosts=["r3"],
           shutdown_timeout_ms=3000)
    wait_for_state(lab, "db", "running")
    uri = lab.cluster.hypervisor.get_uri(lab.hosts["r3-h1"])
    with subprocess.Popen(["virsh", "-q", "-c", uri, "qemu-monitor-event", "--event", "POWERDOWN",
                           "--timeout", "40"], stdout=subprocess.PIPE, text=True) as listener:
        lab.inject("crash", hosts=["r1", "r2"])
        lab.inject("shutdown", hosts=["r3"])
        assert "POWERDOWN" in listener.communicate()[0]
    wait_until(lambda: not lab.hosts["r3-h1"].get_processes())
