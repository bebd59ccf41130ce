"""Two links, of which the first stands for the VMs' network."""

import time

from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until

TIMEOUT_S = 5


def start_two_link_lab(start_lab):
    document = make_small_fleet(link_count=2, service_links=[0],
                                service_link_timeout_ms=1000 * TIMEOUT_S)
    document["vms"][0]["initial_hosts"] = ["all"]
    return start_lab(document)


def test_vms_leave_a_host_that_lost_the_service_link(start_lab):
    lab = start_two_link_lab(start_lab)
    moved_vms = {name for name, vm in lab.get_vms().items() if vm["host"] == "r1-h1"}
    lab.inject("blackout", hosts=["r1"], links=[0])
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


def test_service_links_are_validated_and_replaced(start_lab):
    lab = start_two_link_lab(start_lab)
    assert "from 0 to 1" in lab.run_cli("cluster", "set", "service_links=2").stderr
    assert lab.run_cli("cluster", "set", "service_links=1,0").returncode == 0
    assert lab.get_json("/v1/settings")["settings"]["service_links"] == [1, 0]


def test_founding_with_two_links_requires_service_links(direct_cluster):
    path = direct_cluster.write_description(1)
    path.write_text(path.read_text().replace('addresses = [', 'addresses = ["127.0.0.1:1", '))
    result = direct_cluster.run_cli("cluster", "init", path, "--output", direct_cluster.directory)
    assert result.returncode != 0
    assert "needs service_links" in result.stderr
