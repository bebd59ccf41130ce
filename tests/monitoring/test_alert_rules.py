"""Evaluates the packaged alert rules with promtool on the series of a 9-voter cluster."""

from pathlib import Path

import pytest
import yaml

from debian_packages import run_promtool

RULES_PATH = Path(__file__).parents[2] / "packaging" / "prometheus" / "qfence-alerts.yml"
RULES = {rule["alert"]: rule
         for rule in yaml.safe_load(RULES_PATH.read_text())["groups"][0]["rules"]
         if "alert" in rule}

HEALTHY_SERIES = {
    "state_disk_failing": 0, "vms_awaiting_fence": 0, "hosts_without_service_link": 0,
    "voters": 9, "voters_reached": 9, "voters_needed": 5, "has_leader": 1, "is_leader": 0,
    "lease_seconds": 45, "lease_slack_min_seconds": 38, "watchdog_connected": 1,
    "watchdog_device_failed": 0,
    "disarmed": 0, "arming_unconfirmed_hosts": 0,
    'vms state="queued"': 0, 'vms state="error"': 0, 'hosts state="fenced"': 0,
    'loss_survivable domain="host"': 1, 'loss_survivable domain="rack"': 1,
    'host_conditions condition="link_down"': 0, 'host_conditions condition="draining"': 1,
    'long_lease_hosts cause="held"': 2,
}

# alert: (changed series of both hosts, expected labels, expected summary)
CLUSTER_CASES = {
    "QfenceLowLeaseSlack": (
        {"lease_slack_min_seconds": 17.5}, {},
        "A host came within 17.5 s of stopping its VMs. Run qfence host list, and check the "
        "cluster links."),
    "QfenceServiceLinkLost": (
        {"hosts_without_service_link": 20}, {},
        "20 hosts have lost the network of their VMs. Run qfence status."),
    "QfenceHostsOnLongLease": (
        {'long_lease_hosts cause="slot_failed"': 3}, {"cause": "slot_failed"},
        "3 hosts would fail over late: slot_failed. Run qfence cluster failover."),
    "QfenceFenceOverdue": (
        {"vms_awaiting_fence": 40}, {},
        "40 VMs still wait for the fence of their host. Run qfence status."),
    "QfenceNoQuorum": (
        {"voters_reached": 4}, {},
        "No host reaches a majority of voters. VMs pause or stop when their leases end."),
    "QfenceNoLeader": (
        {"has_leader": 0}, {},
        "The cluster has no leader, so it recovers no VM. Run qfence status."),
    "QfenceQuorumAtRisk": (
        {"voters_reached": 7}, {}, "The cluster can lose only 2 more voters."),
    "QfenceVmsQueued": (
        {'vms state="queued"': 3}, {}, "3 VMs are queued. Run qfence vm list --state queued."),
    "QfenceVmsInError": (
        {'vms state="error"': 2}, {},
        "2 VMs are no longer restarted. Run qfence vm list --state error."),
    "QfenceVmsWithProblem": (
        {"vms_with_problem": 2}, {}, "2 VMs cannot be recovered safely. Run qfence doctor."),
    "QfenceVmNotReady": (
        {'vm_not_ready_seconds vm="db"': 61}, {"vm": "db"},
        "VM db runs but is not ready. Run qfence vm explain."),
    "QfenceVmNotRecovered": (
        {'vm_down_seconds vm="db",cause="its start is overdue"': 121},
        {"vm": "db", "cause": "its start is overdue"},
        "VM db is still down: its start is overdue. Run qfence vm explain."),
    "QfenceNoHeadroom": (
        {'loss_survivable domain="rack"': 0}, {"domain": "rack"},
        "The loss of one rack is not survivable. Run qfence status."),
    "QfenceObjectiveAtRisk": (
        {'forecast_late_vms domain="rack"': 3}, {"domain": "rack"},
        "3 VMs would miss the recovery objective after the loss of their rack. Run qfence status."),
    "QfenceDisarmed": (
        {"disarmed": 1}, {},
        "Hosts are disarmed, so their VMs would not be recovered. Run qfence status."),
    "QfenceHostsFenced": (
        {'hosts state="fenced"': 2}, {},
        "2 hosts are fenced. Run qfence host list --state fenced."),
    "QfenceDatastoreUnavailable": (
        {'datastore_hosts datastore="ceph",health="lost"': 2}, {"datastore": "ceph"},
        "2 hosts cannot use datastore ceph. Run qfence datastore list."),
    "QfenceStorageFenceFailed": (
        {'datastore_overdue_fences datastore="ceph"': 1}, {"datastore": "ceph"},
        "A fence on datastore ceph failed, so VMs were recovered with one barrier."),
    "QfenceHostsDegraded": (
        {'host_conditions condition="link_down"': 4}, {"condition": "link_down"},
        "4 hosts are in the condition link_down."),
}
# alert: (changed series of the follower, expected summary)
HOST_CASES = {
    "QfenceStateDiskFailing": (
        {"state_disk_failing": 1},
        "The state disk of follower is full or failing. Run qfence doctor."),
    "QfenceWatchdogDeviceFailed": (
        {"watchdog_device_failed": 1},
        "The watchdog device of follower fails, so the host takes no lease."),
    "QfenceWatchdogDisconnected": (
        {"watchdog_connected": 0}, "follower has no watchdog, so it can run no VM."),
}


NOT_SCRAPED = {"QfenceNotScraped": (
    {}, "No host answers Prometheus, so the other alerts show the last known state.")}


def make_input_series(instance, changes):
    """A value is a constant or a series in promtool's notation.

    The key "up" has the values of that series, and "end" replaces all others after 10 minutes.
    """
    series = HEALTHY_SERIES | changes
    target = f'job="qfence",instance="{instance}",node="{instance}"'
    yield {"series": f"up{{{target}}}", "values": series.pop("up", "1+0x120")}
    end = series.pop("end", None)
    for key, value in series.items():
        name, _, labels = key.partition(" ")
        values = f"{value}+0x40 {end}" if end else f"{value}+0x120"
        yield {"series": f"qfence_{name}{{{target},{labels}}}",
               "values": value if isinstance(value, str) else values}


def assert_alerts(directory, leader_changes, follower_changes, expected_alerts, time="10m"):
    """Asserts that exactly expected_alerts, {alert: (labels, summary)}, fire at `time`."""
    def list_expected(alert):
        if alert not in expected_alerts:
            return []
        labels, summary = expected_alerts[alert]
        return [{"exp_labels": {"job": "qfence", **RULES[alert]["labels"], **labels},
                 "exp_annotations": {"summary": summary}}]

    test_path = directory / "test.yml"
    test_path.write_text(yaml.safe_dump({
        "rule_files": [str(RULES_PATH)], "evaluation_interval": "15s",
        "tests": [{
            "interval": "15s",
            "input_series": [*make_input_series("leader", {"is_leader": 1, **leader_changes}),
                             *make_input_series("follower", follower_changes)],
            "alert_rule_test": [
                {"alertname": alert, "eval_time": time, "exp_alerts": list_expected(alert)}
                for alert in RULES]}]}))
    run_promtool("test", "rules", test_path)


def test_every_rule_has_a_case():
    assert RULES.keys() == CLUSTER_CASES.keys() | HOST_CASES.keys() | NOT_SCRAPED.keys()


def test_healthy_cluster_raises_no_alert(tmp_path):
    assert_alerts(tmp_path, {}, {}, {})


def test_stale_view_of_a_cut_off_host_raises_no_cluster_alert(tmp_path):
    stale_series = {key: value for changes, _, _ in CLUSTER_CASES.values()
                    for key, value in changes.items()}
    del stale_series["lease_slack_min_seconds"]  # Each host knows its own lease.
    stale_series["voters_reached"] = 1
    assert_alerts(tmp_path, {"voters_reached": 8}, stale_series, {})


def test_queue_during_a_recovery_raises_no_alert(tmp_path):
    assert_alerts(tmp_path, {'vms state="queued"': 800}, {}, {}, time="90s")


@pytest.mark.parametrize("alert", CLUSTER_CASES)
def test_cluster_alert_fires_once_and_alone(tmp_path, alert):
    changes, labels, summary = CLUSTER_CASES[alert]
    assert_alerts(tmp_path, changes, changes, {alert: (labels, summary)})


@pytest.mark.parametrize("alert", HOST_CASES)
def test_host_alert_names_the_host(tmp_path, alert):
    changes, summary = HOST_CASES[alert]
    assert_alerts(tmp_path, {}, changes, {alert: ({"instance": "follower"}, summary)})


FAILED_SCRAPES = {"up": "1+0x40 0+0x80", "end": "stale"}


@pytest.mark.parametrize("alert", CLUSTER_CASES)
def test_cluster_alert_keeps_firing_while_no_host_is_scraped(tmp_path, alert):
    changes, labels, summary = CLUSTER_CASES[alert]
    changes = changes | FAILED_SCRAPES
    assert_alerts(tmp_path, changes, changes, {alert: (labels, summary)} | NOT_SCRAPED, time="25m")


@pytest.mark.parametrize("alert", HOST_CASES)
def test_host_alert_keeps_firing_until_its_target_is_removed(tmp_path, alert):
    changes, summary = HOST_CASES[alert]
    assert_alerts(tmp_path, {}, changes | FAILED_SCRAPES,
                  {alert: ({"instance": "follower"}, summary)}, time="25m")
    assert_alerts(tmp_path, {}, changes | {"up": "1+0x40 stale", "end": "stale"}, {}, time="11m")


def test_quorum_at_risk_does_not_resolve_when_the_quorum_is_lost(tmp_path):
    outage = {"voters_reached": "5+0x40 4+0x40 9+0x40"}
    expected = {"QfenceQuorumAtRisk": ({}, "The cluster can lose only 0 more voters.")}
    assert_alerts(tmp_path, outage, outage, expected, time="10m15s")
    expected["QfenceNoQuorum"] = CLUSTER_CASES["QfenceNoQuorum"][1:]
    assert_alerts(tmp_path, outage, outage, expected, time="20m")
    assert_alerts(tmp_path, outage, outage, {}, time="21m")


def test_alerts_outlast_a_lost_quorum_and_resolve_with_the_next_leader(tmp_path):
    names = ("QfenceHostsFenced", "QfenceVmsQueued", "QfenceNoHeadroom", "QfenceFenceOverdue")
    outage = {"voters_reached": "9+0x40 4+0x40 9+0x40", 'hosts state="fenced"': "2+0x81 0+0x40",
              'vms state="queued"': "3+0x81 0+0x40", "vms_awaiting_fence": "40+0x81 0+0x40",
              'loss_survivable domain="rack"': "0+0x40 stale _x40 1+0x40"}
    leader = outage | {"is_leader": "1+0x40 0+0x80"}
    follower = outage | {"is_leader": "0+0x81 1+0x40"}
    expected = {name: CLUSTER_CASES[name][1:] for name in (*names, "QfenceNoQuorum")}
    assert_alerts(tmp_path, leader, follower, expected, time="20m")
    assert_alerts(tmp_path, leader, follower, {}, time="22m")
