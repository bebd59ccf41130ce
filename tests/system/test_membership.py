"""Joining and removing hosts, and rotating their keys."""

import shutil
import socket
import time
import tomllib
from contextlib import ExitStack

import pytest

from block_service import BlockService, run_program
from qfence_lab.addresses import API_PORT
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until

ADD_VM = ("vm", "add", "db", "--memory-mib", 1024, "--vcpus", 1)


def test_join_token_works_once_and_expires(direct_cluster):
    direct_cluster.start_new_cluster(3)
    token = direct_cluster.invite_host(4)
    expiring_token = direct_cluster.invite_host(5, "--ttl-s", 1)
    assert direct_cluster.list_names("host") == ["h1", "h2", "h3"]
    assert direct_cluster.join_host(4, token[:40]).returncode == 2
    assert direct_cluster.join_host(4, token).returncode == 0
    direct_cluster.start_hosts(4)
    direct_cluster.wait_for_hosts(1, 2, 3, 4)

    time.sleep(1)
    for refused_token in (token, expiring_token):
        result = direct_cluster.join_host(5, refused_token)
        assert result.returncode == 1
        assert "expired or used" in result.stderr
    assert not (direct_cluster.get_host_directory(5) / "keys").exists()
    assert direct_cluster.list_names("host", via=4) == ["h1", "h2", "h3", "h4"]


def test_join_keeps_the_commas_of_a_setting(direct_cluster):
    direct_cluster.start_new_cluster(1)
    result = direct_cluster.join_host(2, direct_cluster.invite_host(2),
                                      "--set", 'storage_probe_paths=["/absent/a,b", "/absent/c"]')
    assert result.returncode == 0, result.stderr
    config = tomllib.loads((direct_cluster.get_host_directory(2) / "qfenced.toml").read_text())
    assert config["storage_probe_paths"] == ["/absent/a,b", "/absent/c"]


@pytest.mark.parametrize("command", [
    "cluster rotate-keys", "host add h2 --rack r2 --address {ip}:7001 --api-address {ip}:7002"])
def test_setup_command_applies_the_request_timeout(direct_cluster, command):
    direct_cluster.initialize_hosts(1)
    arguments = command.format(ip=direct_cluster.get_ip(2)).split()
    start_time = time.monotonic()
    with socket.create_server((direct_cluster.get_ip(1), API_PORT)):
        result = direct_cluster.run_cli(*arguments, "--timeout-s", 1)
    assert time.monotonic() - start_time < 60, "the default timeout was applied"
    assert result.returncode == 1 and "no response within the timeout" in result.stderr


def test_cluster_grows_from_one_host_and_outlives_it(direct_cluster):
    direct_cluster.start_new_cluster(1)
    direct_cluster.get_json(*ADD_VM)
    direct_cluster.add_host(2)
    direct_cluster.add_host(3)
    direct_cluster.stop_hosts(1)
    direct_cluster.wait_for_hosts(2, 3)
    assert direct_cluster.list_names("vm", via=3) == ["db"]


@pytest.fixture
def sole_host_storage(direct_cluster, tmp_path):
    """Starts h1 as the only voter, able to run stand-in VMs, and yields their BlockService."""
    with ExitStack() as stack:
        storage = BlockService(stack, tmp_path / "storage")
        stack.enter_context(run_program("qfence-lab-watchdog", "--stand-in", "--state-directory",
                                        tmp_path, "--runtime-directory", tmp_path / "run"))
        direct_cluster.initialize_hosts(1)
        direct_cluster.start_hosts(1, arguments=[
            "--storage", storage.address, "--set", 'hypervisor="simvm"',
            "--set", f'watchdog_directory="{tmp_path}/run"',
            "--set", "reserved_memory_mib=0", "--set", "reserved_cpus=0"])
        direct_cluster.wait_for_hosts(1)
        yield storage


def test_second_voter_that_starts_late_stops_no_vm(direct_cluster, sole_host_storage):
    token = direct_cluster.invite_host(2)
    direct_cluster.get_json(*ADD_VM, "--wait")
    result = direct_cluster.join_host(2, token)
    assert result.returncode == 1 and "qfence cluster disarm --wait" in result.stderr

    direct_cluster.get_json("cluster", "disarm", "--wait")
    assert direct_cluster.join_host(2, token).returncode == 0
    time.sleep(9)  # Longer than the lease.
    direct_cluster.start_hosts(2)
    direct_cluster.wait_for_hosts(1, 2)
    direct_cluster.get_json("cluster", "arm", "--wait")
    time.sleep(5)  # The leader delays a revocation for half a lease after it regains contact.
    assert direct_cluster.get_json("host", "show", "h1")["host"]["state"] == "online"
    assert len(sole_host_storage.read_rows(op="open")) == 1
    assert not sole_host_storage.read_rows(op="close")


def test_removed_host_is_ignored_even_after_its_name_is_reused(direct_cluster, tmp_path):
    direct_cluster.start_new_cluster(4)
    directory = direct_cluster.get_host_directory(4)
    direct_cluster.stop_hosts(4)
    direct_cluster.wait_for_hosts(1, 2, 3)
    direct_cluster.get_json("host", "remove", "h4")
    directory.rename(tmp_path / "removed")
    direct_cluster.add_host(4)
    direct_cluster.stop_hosts(4)
    term = direct_cluster.get_json("status")["quorum"]["term"]

    shutil.rmtree(directory)
    (tmp_path / "removed").rename(directory)
    direct_cluster.start_hosts(4)
    direct_cluster.assert_isolation(4)
    assert direct_cluster.get_json("status", via=1)["quorum"]["term"] == term


def test_founding_waits_for_every_founder_or_the_operator(direct_cluster):
    direct_cluster.initialize_hosts(4)
    direct_cluster.start_hosts(1, 2, 3)
    wait_until(lambda: "has 3; missing: h4;" in direct_cluster.run_cli("status", via=1).stdout)
    assert direct_cluster.run_cli("vm", "list", "--timeout-s", 3, via=1).returncode != 0
    direct_cluster.get_json("cluster", "accept-bare-majority", via=1)
    direct_cluster.wait_for_hosts(1, 2, 3)


def test_doctor_names_the_founder_that_has_not_started(direct_cluster):
    result = direct_cluster.run_cli("cluster", "init", direct_cluster.write_description(4),
                                    "--output", direct_cluster.directory)
    assert "once qfenced has run on every host" in result.stdout
    direct_cluster.start_hosts(1, 2, 3)
    wait_until(lambda: "has 3; missing: h4;" in direct_cluster.run_cli("doctor", via=1).stdout)


def test_wiped_host_catches_up_although_it_knows_no_current_member(direct_cluster):
    direct_cluster.start_new_cluster(3)
    member_list_path = direct_cluster.get_host_directory(1) / "keys" / "members.pb"
    founding_member_list = member_list_path.read_bytes()
    for number in (4, 5, 6):
        direct_cluster.add_host(number)
    for number in (2, 3):
        direct_cluster.stop_hosts(number)
        direct_cluster.wait_for_hosts(*direct_cluster.daemons)
        direct_cluster.get_json("host", "remove", f"h{number}", via=4)

    direct_cluster.stop_hosts(1)
    member_list_path.write_bytes(founding_member_list)
    shutil.rmtree(direct_cluster.get_host_directory(1) / "state")
    direct_cluster.start_hosts(1)
    direct_cluster.wait_for_hosts(1, 4, 5, 6)
    assert direct_cluster.list_names("host", via=1) == ["h1", "h4", "h5", "h6"]


def test_rotation_revokes_the_old_key(direct_cluster, tmp_path):
    direct_cluster.start_new_cluster(3)
    keys_directory = direct_cluster.get_host_directory(3) / "keys"
    shutil.copytree(keys_directory, tmp_path / "old-keys")
    assert direct_cluster.get_json("cluster", "rotate-keys", "h3")["rotated_hosts"] == ["h3"]
    direct_cluster.stop_hosts(3)
    assert [path.name for path in keys_directory.glob("*.pem")] == ["host-2.pem"]

    direct_cluster.start_hosts(3, arguments=["--set", f'keys_directory="{tmp_path}/old-keys"'])
    direct_cluster.assert_isolation(3)
    direct_cluster.stop_hosts(3)
    direct_cluster.start_hosts(3)
    direct_cluster.wait_for_hosts(1, 2, 3)


def test_ca_replacement_resumes_after_a_host_was_down(direct_cluster):
    direct_cluster.start_new_cluster(3)
    key_path = direct_cluster.directory / "ca.key"
    old_key = key_path.read_text()
    direct_cluster.stop_hosts(3)
    direct_cluster.wait_for_hosts(1, 2)
    result = direct_cluster.run_cli("cluster", "rotate-keys", "--ca")
    assert result.returncode == 3
    assert "keys of 2 hosts" in result.stderr and "h3: " in result.stderr
    assert "previous CA" in direct_cluster.run_cli("doctor").stdout

    direct_cluster.start_hosts(3)
    direct_cluster.wait_for_hosts(1, 2, 3)
    direct_cluster.get_json("cluster", "rotate-keys", "--ca")
    direct_cluster.stop_hosts(1, 2, 3)
    direct_cluster.start_hosts(1, 2, 3)
    direct_cluster.wait_for_hosts(1, 2, 3)
    direct_cluster.add_host(4)
    key_path.write_text(old_key)
    assert "was replaced" in direct_cluster.run_cli("cluster", "rotate-keys").stderr


def test_rotation_stops_no_vm_and_recovery_works_afterwards(start_lab):
    lab = start_lab(make_small_fleet(rack_count=4, witness=True))
    for arguments in ([], ["--ca"]):
        result = lab.run_cli("cluster", "rotate-keys", *arguments)
        assert result.stdout == "Rotated the keys of 5 hosts.\n", result.stderr
        assert "step 5 of 5, revoke the old keys: host 1 of 5" in result.stderr
    lost_vms = {name for name, vm in lab.get_vms().items() if vm["host"] == "r1-h1"}
    lab.inject("crash", hosts=["r1"])
    wait_until(lambda: all(vm["state"] == "running" and vm["host"] != "r1-h1"
                           for vm in lab.get_vms(via="r2").values()))
    evidence = lab.stop()
    assert evidence.get_fenced_hosts() == {"r1-h1"}
    assert evidence.get_interrupted_vms() == lost_vms
