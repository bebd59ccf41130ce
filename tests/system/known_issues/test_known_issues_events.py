"""A pause that ends without a fence should be recorded."""

from known_issue import check_promise, mark_known_issue
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until


@mark_known_issue("hosts do not report a freeze after its end")
def test_blackout_that_paused_the_vms_leaves_an_event(start_lab):
    lab = start_lab(make_small_fleet(rack_count=3, hosts_per_rack=1, vm_count=3))

    def get_status():
        return lab.get_json("/v1/status", via="r1-h1")

    revision = get_status()["revision"]
    lab.inject("blackout", hosts=["all"])
    wait_until(lambda: get_status()["paused"])
    lab.inject("heal")
    wait_until(lambda: not (status := get_status())["paused"] and not status["stale"])
    check_promise("paused" in str(lab.get_json(f"/v1/events?after={revision}")["events"]))
