"""What the web page of a healthy host says about partial faults, on a running cluster."""

from dashboard import open_lab_dashboard
from qfence_lab.fleet import make_small_fleet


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
