"""The state directories and backups that each release wrote open whole."""

import shutil

import pytest

from previous_release import use_previous_release
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until
from released_clusters import FENCED_HOST, RELEASES, extract_archive, get_report, use_subnet_of
from test_datastore_takeover import restore_backup
from test_datastores import run_checked


def create_images(lab, report):
    for name in report["vms"]:
        lab.cluster.block_service.get_image_path(name).touch()


def assert_contains(actual, expected):
    """A later release may add fields."""
    if isinstance(expected, dict):
        for key, value in expected.items():
            assert_contains(actual[key], value)
    elif isinstance(expected, list):
        for actual_element, element in zip(actual, expected, strict=True):
            assert_contains(actual_element, element)
    else:
        assert actual == expected


def select_fields(records, *keys):
    return {name: {key: record[key] for key in keys} for name, record in records.items()}


def get_vms(report, key="vm"):
    return {name: response[key] for name, response in report["vms"].items()}


def assert_same_definitions(report, recorded):
    assert report["vms"].keys() == recorded["vms"].keys()
    specs = {name: {key: value for key, value in spec.items() if key != "initial_hosts"}
             for name, spec in get_vms(recorded, "spec").items()}  # A restore drops them.
    assert_contains(get_vms(report, "spec"), specs)
    assert_contains(report["rules"], recorded["rules"])
    assert_contains(report["settings"], recorded["settings"])
    assert not report["settings"].get("failover_delay_ms")


def wait_for_restarts(lab, recorded, via):
    epochs = {name: vm["epoch"] for name, vm in get_vms(recorded).items()
              if vm["state"] == "running"}
    wait_until(lambda: all(vm["state"] == "running" and vm["epoch"] > epochs[name]
                           for name, vm in lab.get_vms(via).items() if name in epochs))


def load_recorded_cluster(start_lab, directory, release):
    """Returns a lab whose hosts are off and have the recorded files, and the recorded report."""
    recorded = extract_archive(release, directory)
    with use_subnet_of(release):
        lab = start_lab(make_small_fleet(vm_count=0))
    lab.inject("crash", hosts=["all"])
    for host in lab.hosts.values():
        shutil.rmtree(host.state_directory)
        # The checker must not take the lab's first cluster for the history of the recorded one.
        host.lease_log_path.unlink()
        host.event_log_path.unlink()
    shutil.copytree(directory / "cluster", lab.cluster.cluster_directory, dirs_exist_ok=True)
    del lab.cluster.client  # The next one reads the recorded CA certificate and token.
    create_images(lab, recorded)
    return lab, recorded


def start_without_fenced_host(lab):
    lab.inject("restart", hosts=[host for host in lab.hosts if host != FENCED_HOST])
    # The daemons may detect that their state directories are copies.
    wait_until(lambda: lab.run_cli("cluster", "accept-bare-majority").returncode == 0
               or lab.send_request("GET", "/readyz", via="r1").is_ok)


@pytest.mark.parametrize("release", RELEASES)
def test_cold_start_replays_the_state_directories(start_lab, tmp_path, release):
    lab, recorded = load_recorded_cluster(start_lab, tmp_path, release)
    start_without_fenced_host(lab)
    wait_for_restarts(lab, recorded, "r1")
    # Only a rolling upgrade waits for the absent voter.
    assert (lab.get_json("/v1/status", "r1")["feature_version"]["current"]
            == (2 if release == "0.6.0" else 3))

    lab.inject("restart", hosts=[FENCED_HOST])
    wait_until(lambda: lab.get_hosts("r1")[FENCED_HOST]["state"] == "online"
               and lab.get_json("/v1/status", "r1")["feature_version"]["current"] == 3)
    inactive_vms = {name: vm for name, vm in get_vms(recorded).items()
                    if vm["state"] != "running"}
    vm_records = []
    for host in lab.hosts:
        report = get_report(lab, host)
        assert_same_definitions(report, recorded)
        assert_contains(report["audit"], recorded["audit"])
        assert_contains(get_vms(report), select_fields(inactive_vms, "state", "epoch"))
        assert_contains(report["hosts"], select_fields(recorded["hosts"], "rack", "draining"))
        vm_records.append(select_fields(get_vms(report), "state", "host", "epoch"))
    assert vm_records == vm_records[:1] * len(lab.hosts)


def test_daemon_refuses_a_cluster_that_is_below_feature_version_2(start_lab, tmp_path):
    lab, recorded = load_recorded_cluster(start_lab, tmp_path, "0.5.0")
    with use_previous_release():
        start_without_fenced_host(lab)
    wait_for_restarts(lab, recorded, "r1")
    lab.inject("restart", hosts=[FENCED_HOST])

    refusal = "forms no cluster with these hosts"
    wait_until(lambda: refusal in (lab.hosts[FENCED_HOST].directory / "qfenced.log").read_text())
    wait_until(lambda: refusal in lab.run_cli(
        "status", "--endpoint", lab.hosts[FENCED_HOST].api_address).stdout)
    assert lab.get_json("/v1/status", FENCED_HOST)["quorum"]["leader"] is None
    assert lab.get_json("/v1/status", "r1")["feature_version"]["current"] == 1


def restore_release(start_lab, directory, release, *arguments):
    recorded = extract_archive(release, directory)
    lab = start_lab(make_small_fleet(vm_count=0))
    create_images(lab, recorded)
    restore_backup(lab, directory / "restored", "--old-state-is-erased", *arguments)
    return lab, recorded


@pytest.mark.parametrize("release", RELEASES)
def test_restore_starts_the_vms_that_ran(start_lab, tmp_path, release):
    lab, recorded = restore_release(start_lab, tmp_path, release, "--trust-backup-states")
    wait_for_restarts(lab, recorded, "r1")
    report = get_report(lab, "r1")
    assert_same_definitions(report, recorded)
    assert ("images" in run_checked(lab, "datastore", "list")) == (release != "0.4.0")
    vms = get_vms(report)
    assert vms["manual-1"]["state"] == vms["vm-3"]["state"] == "stopped"
    assert release in ("0.4.0", "0.5.0") or vms["failed-1"]["state"] == "error"
    run_checked(lab, "vm", "enable", "manual-1", "--wait")


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
def test_restore_of_a_backup_without_states_starts_no_vm_by_itself(start_lab, tmp_path, release):
    lab, recorded = restore_release(start_lab, tmp_path, release)
    assert get_vms(recorded)["failed-1"]["state"] == "error"
    assert {vm["state"] for vm in lab.get_vms("r1").values()} == {"stopped"}
    run_checked(lab, "vm", "enable", "vm-1", "--wait")
    assert [name for name, vm in lab.get_vms("r1").items() if vm["state"] != "stopped"] == ["vm-1"]
