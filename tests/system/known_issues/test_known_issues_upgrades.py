"""Open bugs that need a program or a backup of an earlier release."""

import socket
import subprocess

from block_service import OPTION_INFO, REPLY_POLICY, TIMEOUT_S, NbdClient, split_address
from known_issue import check_promise, mark_known_issue, poll_condition
from libvirt_guests import wait_for_state
from previous_release import use_release
from qfence_lab.fleet import make_small_fleet
from qfence_lab.libvirt_hypervisor import make_domain_xml
from qfence_lab.live import wait_until
from qfence_lab.processes import get_program_path
from test_datastore_takeover import restore_backup
from test_datastores import add_directory, run_checked


def start_mixed_lab(start_lab, release):
    """Returns a lab of `release`, and its one upgraded host, a follower."""
    with use_release(release):
        lab = start_lab(make_small_fleet(3, vm_count=1, lease_ms=None))
    host = next(host for host in lab.hosts if host != lab.get_leader())
    lab.inject("crash", hosts=[host], target="daemon")
    lab.inject("restart", hosts=[host])
    wait_until(lambda: lab.send_request("GET", "/readyz", via=host).is_ok)
    return lab, host


@mark_known_issue("a backup of 0.5.0 does not record that a VM is in the error state")
def test_restore_of_an_earlier_backup_starts_no_failed_vm(start_unchecked_lab, tmp_path):
    document = make_small_fleet(3, vm_count=1)
    document["vms"][0] |= {"max_restart": 0, "max_relocate": 0}
    with use_release("0.5.0"):
        lab = start_unchecked_lab(document)
        lab.inject("kill_vm", vms=["vm-1"])
        wait_for_state(lab, "vm-1", "error")
        assert lab.run_cli("cluster", "backup", tmp_path / "backup").returncode == 0
    restore_backup(lab, tmp_path / "restored")
    check_promise(lab.get_vms("r1")["vm-1"]["state"] == "error")


@mark_known_issue("the CLI of 0.4.0 ignores the datastores in a backup of an unfinished upgrade")
def test_earlier_cli_refuses_a_backup_with_a_datastore(start_unchecked_lab, tmp_path):
    lab, upgraded_host = start_mixed_lab(start_unchecked_lab, "0.5.0")
    add_directory(lab, tmp_path / "images")
    run_checked(lab, "cluster", "backup", tmp_path / "backup", "--endpoint",
                lab.hosts[upgraded_host].api_address)
    (tmp_path / "cluster.toml").write_text(
        run_checked(lab, "backup", "show", tmp_path / "backup", "--cluster-toml"))
    with use_release("0.4.0"):
        result = subprocess.run(
            [get_program_path("qfence"), "cluster", "restore", tmp_path / "cluster.toml",
             "--backup", tmp_path / "backup", "--output", tmp_path / "restored",
             "--old-hosts-are-stopped"], stderr=subprocess.PIPE, text=True)
    assert result.returncode == 0 or "format_version" in result.stderr, result.stderr
    check_promise(result.returncode != 0)


@mark_known_issue("a restore does not claim a shard that runs 0.5.0")
def test_restore_claims_a_shard_of_an_earlier_release(start_unchecked_lab, tmp_path):
    with use_release("0.5.0"):
        lab = start_unchecked_lab(make_small_fleet(3, vm_count=0))
    assert lab.run_cli("cluster", "backup", tmp_path / "backup").returncode == 0
    restore_backup(lab, tmp_path / "restored")
    lab.get_vms("r1")

    def is_old_epoch_refused():
        address = split_address(lab.cluster.block_service.addresses[0])
        with socket.create_connection(address, TIMEOUT_S) as connection:
            return NbdClient(connection).select_export(
                "db/epoch=2/host=a", OPTION_INFO) == REPLY_POLICY

    check_promise(poll_condition(is_old_epoch_refused, 6))


@mark_known_issue("a host of 0.4.0 refuses the retry of a request whose XML was corrected")
def test_retry_on_an_earlier_release_reports_the_stored_request(start_unchecked_lab):
    lab, upgraded_host = start_mixed_lab(start_unchecked_lab, "0.4.0")
    spec = {"name": "db", "memory_mib": 16, "vcpus": 1, "enabled": False,
            "libvirt_xml": make_domain_xml("db", """<disk type='file'>
                <driver name='qemu' type='raw' cache='none' io='threads'/>
                <source file='/images/db'/><target dev='vda'/></disk>""")}

    def send_until_answered(host):
        return wait_until(lambda: 200 <= (exchange := lab.send_request(
            "POST", "/v1/vms", spec, host, {"Idempotency-Key": "add"})).status < 500 and exchange)

    assert send_until_answered(upgraded_host).is_ok
    check_promise(send_until_answered(min(set(lab.hosts) - {upgraded_host})).is_ok)


@mark_known_issue("below feature version 2, a repeated `vm set` is reported as refused")
def test_repeated_vm_set_succeeds_during_an_upgrade(start_unchecked_lab):
    lab, upgraded_host = start_mixed_lab(start_unchecked_lab, "0.5.0")
    command = ["vm", "set", "vm-1", "--endpoint", lab.hosts[upgraded_host].api_address]
    first_change = [*command, "--priority", 7, "--idempotency-key", "first"]
    assert lab.run_cli(*first_change).returncode == 0
    assert lab.run_cli(*command, "--max-restart", 9).returncode == 0
    check_promise(lab.run_cli(*first_change).returncode == 0)


@mark_known_issue("a host of 0.5.0 does not know that an upgrade is unfinished")
def test_doctor_reports_an_unfinished_upgrade_through_any_host(start_unchecked_lab):
    lab, upgraded_host = start_mixed_lab(start_unchecked_lab, "0.5.0")
    outputs = {name: lab.run_cli("doctor", "--endpoint", host.api_address).stdout
               for name, host in lab.hosts.items()}
    assert "upgrade is unfinished" in outputs[upgraded_host]
    check_promise(all("upgrade is unfinished" in output for output in outputs.values()))


@mark_known_issue("a shard of 0.5.0 creates a used image that it lacks")
def test_shard_of_an_earlier_release_creates_no_blank_disk(start_unchecked_lab):
    lab, host = start_mixed_lab(start_unchecked_lab, "0.5.0")
    run_checked(lab, "vm", "add", "db", "--memory-mib", 16, "--vcpus", 1, "--wait")
    run_checked(lab, "vm", "disable", "db", "--wait")
    run_checked(lab, "rule", "add", "required-location", "upgraded", "--vms", "db", "--hosts", host)
    (path := lab.cluster.block_service.get_image_path("db")).unlink()
    run_checked(lab, "vm", "enable", "db")
    check_promise(not poll_condition(path.exists, 5))
