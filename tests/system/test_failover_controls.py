"""The operator's view of the short lease, and its delays and holds, on a running cluster."""

from dashboard import open_lab_dashboard
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until


def get_causes(lab):
    """The cause of each host that is on the long lease."""
    return {name: host["failover"]["long_lease"]["cause"] for name, host in lab.get_hosts().items()
            if host["failover"]["long_lease"]}


def run_cli(lab, *arguments):
    result = lab.run_cli(*arguments)
    assert result.returncode == 0, result.stderr + result.stdout
    return result.stdout


def start_short_lease_lab(start_lab):
    lab = start_lab(make_small_fleet(3, 1, 3, lease_ms=None))
    wait_until(lambda: not get_causes(lab))
    return lab


def test_doctor_names_the_gain_and_a_delay_takes_effect_on_a_running_cluster(start_lab):
    lab = start_lab(make_small_fleet(3, 1, 3, lease_ms=14000, failover_delay_ms=0))
    assert "about 12000 ms for up to 3 VMs" in lab.run_cli("doctor").stdout
    assert lab.run_cli("cluster", "set", "failover_delay_ms=4499").returncode == 2
    run_cli(lab, "cluster", "set", "failover_delay_ms=10000")
    wait_until(lambda: not get_causes(lab))
    assert "12.0 s after a host falls silent, on 3 hosts" in run_cli(lab, "status")


def test_cut_off_host_that_has_won_its_slot_is_reported_on_the_long_lease(start_lab):
    lab = start_short_lease_lab(start_lab)
    lab.inject("partition", hosts=["r3-h1"])

    def get_host():
        return lab.get_hosts(via="r1")["r3-h1"]
    wait_until(lambda: get_host()["failover"]["lease"] == "long")
    host = get_host()
    assert (host["state"], host["failover"]["failover_ms"]) == ("online", 45500)
    assert host["failover"]["long_lease"]["cause"] == "late_renewals"
    lab.inject("heal")
    wait_until(lambda: get_host()["failover"]["lease"] == "short")


def test_hold_and_rack_delay_keep_only_their_hosts_on_the_long_lease(start_lab):
    lab = start_short_lease_lab(start_lab)
    run_cli(lab, "host", "hold", "r1", "--wait")
    run_cli(lab, "rack", "set", "r2", "--failover-delay-ms", "0")
    assert get_causes(lab) == {"r1-h1": "held", "r2-h1": "no_failover_delay"}
    assert "45.5 s (held)" in run_cli(lab, "host", "list")
    assert "qfence host unhold" in run_cli(lab, "host", "show", "r1-h1")
    assert "HELD HOST" in run_cli(lab, "cluster", "failover")
    assert "hold_hosts r1 for 3600000 ms" in run_cli(lab, "audit")

    run_cli(lab, "rack", "set", "r2", "--failover-delay-ms", "20000")
    run_cli(lab, "host", "hold", "r1-h1", "--duration-s", "1")
    wait_until(lambda: not get_causes(lab))
    assert lab.get_hosts()["r2-h1"]["failover"]["failover_ms"] == 22000
    assert "it expired" in run_cli(lab, "events")
    run_cli(lab, "rack", "set", "r2", "--failover-delay-ms", "cluster")
    wait_until(lambda: lab.get_hosts()["r2-h1"]["failover"]["failover_ms"] == 12000)


def test_page_shows_and_changes_holds_and_delays(start_lab):
    lab = start_short_lease_lab(start_lab)
    with open_lab_dashboard(lab, "r1-h1") as page:
        page.wait_for_text("#failover", "3 hosts on the short lease: VMs are released 12 s after")
        page.click_button("#racks", "r2")
        page.confirm_action("#dialog", "Hold")
        page.wait_for_text("#notifications", "Hold r2: on the long lease")
        page.wait_for_text("#failover", "it is held")
        page.click_button("#racks", "r2-h1")
        page.wait_for_text("#dialog", "its hold ends in")
        page.confirm_action("#dialog", "Unhold")
        page.wait_for_text("#failover", "3 hosts on the short lease")
        page.click_button("#racks", "r3")
        page.click_button("#dialog", "Failover delay")
        page.enter_text("#dialog input", "soon")
        page.wait_for_text("#dialog .banner.bad", "failover_delay_ms")
        page.enter_text("#dialog input", "0")
        page.click_button("#dialog", "Set")
        page.wait_for_text("#failover", "failover_delay_ms is 0")
    assert get_causes(lab) == {"r3-h1": "no_failover_delay"}


def test_lease_below_the_default_delay_means_the_long_lease(start_lab):
    lab = start_lab(make_small_fleet(3, 1, 3, lease_ms=8000))
    assert lab.get_json("/v1/settings")["settings"]["failover_delay_ms"] == 10000
    assert set(get_causes(lab).values()) == {"lease_too_short"}
    assert lab.get_hosts()["r1-h1"]["failover"]["failover_ms"] == 8500
