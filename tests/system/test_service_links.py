"""Two links, of which the first stands for the VMs' network."""

import time

import pytest

from libvirt_guests import add_vm, create_file_guest, wait_for_state
from qfence_lab.fleet import make_event, make_small_fleet
from qfence_lab.live import wait_until

TIMEOUT_S = 5


def start_two_link_lab(start_lab):
    document = make_small_fleet(link_count=2, service_links=[0],
                                service_link_timeout_ms=1000 * TIMEOUT_S)
    document["vms"][0]["initial_hosts"] = ["all"]
    return start_lab(document)


@pytest.mark.parametrize("action, keys", [("blackout", {}), ("partition", {"one_way": True})])
def test_vms_leave_a_host_that_lost_the_service_link(start_lab, action, keys):
    lab = start_two_link_lab(start_lab)
    moved_vms = {name for name, vm in lab.get_vms().items() if vm["host"] == "r1-h1"}
    lab.inject(action, hosts=["r1"], links=[0], **keys)
    wait_until(lambda: "without a service link" in lab.run_cli("status").stdout)
    wait_until(lambda: all(vm["state"] == "running" and vm["host"] != "r1-h1"
                           for vm in lab.get_vms().values()))
    evidence = lab.stop()
    assert evidence.get_fenced_hosts() == set()
    assert evidence.get_interrupted_vms() == moved_vms


def test_loss_of_the_other_link_or_of_the_service_link_everywhere_moves_nothing(start_lab):
    lab = start_two_link_lab(start_lab)
    for hosts, link in ((["r1"], 1), (["all"], 0)):
        lab.inject("blackout", hosts=hosts, links=[link])
        time.sleep(TIMEOUT_S + 6)
        lab.inject("heal")
    assert lab.stop().get_interrupted_vms() == set()


@pytest.mark.long
def test_loss_of_the_service_link_everywhere_that_ends_unevenly_moves_nothing(run_lab):
    evidence = run_lab(make_small_fleet(link_count=2, service_links=[0]), duration_s=80, events=[
        make_event(1, "blackout", hosts=["all"], links=[0], for_s=50),
        make_event(1, "blackout", hosts=["r1"], links=[0], for_s=70)])
    assert evidence.get_interrupted_vms() == set()


def test_guest_that_ignores_its_shutdown_does_not_delay_the_handover(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", lease_ms=24000,
                                     io_drain_ms=1000, link_count=2, service_links=[0],
                                     service_link_timeout_ms=1000 * TIMEOUT_S))
    add_vm(lab, "guest", create_file_guest(lab, "guest")[0], initial_hosts=["r2"],
           shutdown_timeout_ms=600_000)
    wait_for_state(lab, "guest", "running")
    lab.inject("blackout", hosts=["r2"], links=[0])
    wait_until(lambda: (vm := lab.get_vms()["guest"])["state"] == "running"
               and vm["host"] != "r2-h1", 60)


def test_service_links_are_validated_and_replaced(start_lab):
    lab = start_two_link_lab(start_lab)
    assert "from 0 to 1" in lab.run_cli("cluster", "set", "service_links=2").stderr
    assert lab.run_cli("cluster", "set", "service_links=1,0").returncode == 0
    assert lab.get_json("/v1/settings")["settings"]["service_links"] == [1, 0]
    assert lab.run_cli("cluster", "set", "service_links=").returncode == 0
    assert not lab.get_json("/v1/settings")["settings"].get("service_links")


def test_founding_with_two_links_requires_service_links(direct_cluster):
    path = direct_cluster.write_description(1)
    path.write_text(path.read_text().replace('addresses = [', 'addresses = ["127.0.0.1:1", '))
    result = direct_cluster.run_cli("cluster", "init", path, "--output", direct_cluster.directory)
    assert result.returncode != 0
    assert "needs service_links" in result.stderr
