"""What the web page of a healthy host says about partial faults, on a running cluster."""

from dashboard import open_lab_dashboard
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until


def test_summary_counts_the_vms_that_cannot_write(start_lab):
    lab = start_lab(make_small_fleet(rack_count=3, hosts_per_rack=1, vm_count=3))
    with open_lab_dashboard(lab, "r1-h1") as page:
        page.wait_for_text("#overview", "none is down")
        lab.inject("partition", hosts=["all"], peers=[], storage=True)
        page.wait_for_text("#overview", "paused, blocked or unconfirmed")
        lab.inject("heal")


def test_page_names_the_host_that_only_it_cannot_reach(start_lab):
    lab = start_lab(make_small_fleet(rack_count=5, hosts_per_rack=1, vm_count=5))
    host, peer, *_ = sorted(set(lab.hosts) - {lab.get_leader()})
    lab.inject("partition", hosts=[host], peers=[peer])
    with open_lab_dashboard(lab, host) as page:
        page.wait_for_text("#banners", f"this host cannot reach {peer}")
        page.wait_for_text(f".host[name={peer}]", "silent")


def test_host_in_an_incomplete_cold_start_fails_the_probe_of_other_pages(start_lab):
    lab = start_lab(make_small_fleet(rack_count=5, hosts_per_rack=1, vm_count=0))
    survivor, other_survivor, *_ = sorted(set(lab.hosts) - {lab.get_leader()})
    victims = sorted(set(lab.hosts) - {survivor, other_survivor})

    def has_quorum():
        return lab.get_json("/v1/status", via=survivor)["quorum"]["has_quorum"]

    lab.inject("crash", hosts=victims)
    wait_until(lambda: not has_quorum())
    lab.inject("restart", hosts=victims[:1])
    wait_until(has_quorum)
    assert lab.send_request("GET", "/readyz", via=survivor).status == 503
