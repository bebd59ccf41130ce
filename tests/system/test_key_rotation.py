"""Key rotations that a host misses, that are interrupted, or that meet a slow disk."""

import shutil

from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until


def rotate_without_third_host(cluster, *arguments):
    cluster.start_new_cluster(3)
    cluster.stop_hosts(3)
    wait_until(lambda: any(host["silent"] for host in cluster.get_json("host", "list")["hosts"]))
    assert cluster.run_cli("cluster", "rotate-keys", *arguments).returncode == 3
    cluster.start_hosts(3)
    cluster.wait_for_hosts(1, 2, 3)


def test_doctor_reports_a_skipped_host_until_its_key_is_rotated(direct_cluster):
    rotate_without_third_host(direct_cluster)
    assert "unfinished key rotation: h3" in direct_cluster.run_cli("doctor").stdout
    direct_cluster.get_json("cluster", "rotate-keys", "h3")
    assert "unfinished key rotation: none" in direct_cluster.run_cli("doctor").stdout


def test_successor_of_an_earlier_ca_is_not_used(direct_cluster, tmp_path):
    rotate_without_third_host(direct_cluster, "--ca")
    successor_path = direct_cluster.directory / "ca.key.next"
    stale_path = shutil.move(successor_path, tmp_path / "stale")
    direct_cluster.get_json("cluster", "rotate-keys", "--ca")
    shutil.move(stale_path, successor_path)
    direct_cluster.get_json("cluster", "rotate-keys", "--ca")
    direct_cluster.wait_for_hosts(1, 2, 3)


def test_old_key_is_revoked_only_once_the_hosts_disk_has_caught_up(start_lab):
    lab = start_lab(make_small_fleet(3))
    host = next(host for host in lab.hosts if host != lab.get_leader())
    lab.inject("disk_fault", hosts=[host], mode="failing", for_s=5)
    log_path = lab.hosts[host].state_directory / "raft.log"
    assert lab.send_request("POST", "/v1/vms", {"name": "pending-write", "memory_mib": 1,
                                                "vcpus": 1}, via=host).is_ok
    assert lab.send_request("POST", "/v1/keys/retire", via=host).is_ok
    stored_bytes = log_path.read_bytes() + log_path.with_suffix(".db").read_bytes()
    assert b"pending-write" in stored_bytes
