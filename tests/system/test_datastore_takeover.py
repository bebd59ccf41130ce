"""A takeover of a datastore, while the previous owner runs or the storage is not mounted yet."""

import os
import shutil
import socket
import tempfile
import time
from pathlib import Path

import pytest

from block_service import OPTION_INFO, REPLY_ACK, REPLY_POLICY, TIMEOUT_S, NbdClient, split_address
from libvirt_guests import add_vm, find_pids, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until
from qfence_lab.processes import get_process_state
from test_datastores import add_directory, make_guest, run_checked
from test_datastores import root as storage_root

root = storage_root


@pytest.fixture
def memory_root(root):
    """Like `root`, but no other process's disk writes can delay a guest's flush."""
    with tempfile.TemporaryDirectory(prefix="qfence-", dir="/dev/shm") as name:
        Path(name).chmod(0o755)
        try:
            os.close(os.open(Path(name, "probe"), os.O_CREAT | os.O_WRONLY | os.O_DIRECT))
            directory = Path(name)
        except OSError:  # tmpfs supports O_DIRECT since Linux 6.6.
            directory = root
        yield directory


def restore_backup(lab, output_directory, *options):
    run_checked(lab, "cluster", "restore", lab.cluster.work_directory / "cluster.toml",
                "--backup", output_directory.with_name("backup"), "--output", output_directory,
                "--old-hosts-are-stopped", *options)
    lab.inject("crash", hosts=["all"])
    for host in lab.hosts.values():
        shutil.rmtree(host.state_directory)
    shutil.copytree(output_directory, lab.cluster.cluster_directory, dirs_exist_ok=True)
    del lab.cluster.client  # The next one reads the new CA certificate and token.
    lab.inject("restart", hosts=["all"])


def test_cluster_that_loses_its_claim_kills_only_the_guests_of_that_datastore(start_lab, root):
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500))
    for name in ("taken", "kept"):
        add_directory(lab, root / name, "--wait")
        add_vm(lab, name, make_guest(root / name, name))
    for name in ("taken", "kept"):
        wait_for_state(lab, name, "running")
    kept_pids = find_pids(lab, "kept")
    claim_path = root / "taken/.qfence/claim"
    (root / "claim").write_text(f"successor {claim_path.read_text().split()[1]}\n")
    (root / "claim").replace(claim_path)
    wait_until(lambda: not find_pids(lab, "taken"), description="the exit of the guest")
    assert "datastore taken" in wait_for_state(lab, "taken", "queued")["reason"]
    assert find_pids(lab, "kept") == kept_pids


def test_disarmed_host_that_restarted_without_a_majority_notices_a_takeover(start_lab, root):
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500))
    for name in ("taken", "kept"):
        add_directory(lab, root / name, "--wait")
        add_vm(lab, name, make_guest(root / name, name), initial_hosts=["r1-h1"])
        wait_for_state(lab, name, "running")
    kept_pids = find_pids(lab, "kept")
    run_checked(lab, "cluster", "disarm", "--wait")
    lab.inject("crash", hosts=["all"], target="daemon")
    lab.inject("restart", hosts=["r1-h1"])
    claim_path = root / "taken/.qfence/claim"
    (root / "claim").write_text(f"successor {claim_path.read_text().split()[1]}\n")
    (root / "claim").replace(claim_path)
    wait_until(lambda: not find_pids(lab, "taken"), 20, "the exit of the guest")
    lab.inject("restart", hosts=["all"])
    wait_for_state(lab, "taken", "queued")
    assert find_pids(lab, "kept") == kept_pids


@pytest.mark.large_lab  # A guest has 0.5 s to drain.
def test_frozen_host_notices_a_takeover_before_its_thaw(start_lab, memory_root):
    root = memory_root
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500))
    for name in ("taken", "kept"):
        add_directory(lab, root / name, "--wait")
        add_vm(lab, name, make_guest(root / name, name), initial_hosts=["r1-h1"])
        wait_for_state(lab, name, "running")
    kept_pids = find_pids(lab, "kept")
    lab.inject("crash", hosts=["r2-h1", "r3-h1"], target="daemon")
    wait_until(lambda: get_process_state(*kept_pids) == "T", description="the freeze")
    claim_path = root / "taken/.qfence/claim"
    (root / "claim").write_text(f"successor {claim_path.read_text().split()[1]}\n")
    (root / "claim").replace(claim_path)
    wait_until(lambda: not find_pids(lab, "taken"), 20, "the exit of the guest")
    lab.inject("restart", hosts=["all"])
    wait_for_state(lab, "taken", "queued")
    assert find_pids(lab, "kept") == kept_pids


def test_copied_claim_file_kills_no_guest(start_lab, root):
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt"))
    add_directory(lab, root / "vms", "--wait")
    add_vm(lab, "db", make_guest(root / "vms", "db"))
    wait_for_state(lab, "db", "running")
    pids, claim_path = find_pids(lab, "db"), root / "vms/.qfence/claim"
    # The other cluster's first host had the same number as this one's.
    token = claim_path.read_text().split()[1].partition("@")[0]
    (root / "claim").write_text(f"predecessor {token}\n")
    (root / "claim").replace(claim_path)
    wait_until(lambda: all(host["health"] == "unusable"
                           for host in lab.get_json("/v1/datastores/vms")["hosts"]))
    time.sleep(2)
    assert find_pids(lab, "db") == pids


def test_second_restore_takes_over_storage_that_is_mounted_late(start_lab, root, tmp_path):
    lab = start_lab(make_small_fleet(3, vm_count=0))
    add_directory(lab, root / "vms", "--wait")
    run_checked(lab, "cluster", "backup", tmp_path / "backup")

    def wait_for_all_hosts(health):
        wait_until(lambda: lab.get_json("/v1/datastores/vms", via="r1")["datastore"]["host_counts"]
                   [health] == 3, description=f"health={health}")

    restore_backup(lab, tmp_path / "first")
    wait_for_all_hosts("available")
    (root / "vms").rename(root / "unmounted")
    (root / "vms").mkdir()
    restore_backup(lab, tmp_path / "second")
    wait_for_all_hosts("unusable")
    (root / "unmounted").replace(root / "vms")
    wait_for_all_hosts("available")


def test_restore_claims_a_shard_on_which_it_starts_no_vm(start_lab, tmp_path):
    lab = start_lab(make_small_fleet(3, vm_count=0))

    def query_old_epoch():
        replies = set()
        for address in lab.cluster.block_service.addresses:
            with socket.create_connection(split_address(address), TIMEOUT_S) as connection:
                replies.add(NbdClient(connection).select_export("db/epoch=2/host=a", OPTION_INFO))
        return replies

    run_checked(lab, "cluster", "backup", tmp_path / "backup")
    assert query_old_epoch() == {REPLY_ACK}
    restore_backup(lab, tmp_path / "restored")
    wait_until(lambda: query_old_epoch() == {REPLY_POLICY})
