"""Faults of the second barrier on datastores."""

import shutil
import time
import zlib

from qfence_lab.errors import LabError

from ..machine import Machine
from ..network import STORAGE_NETWORKS, connect_links
from ..storage import SERVER
from ..system import RUNTIME_DIRECTORY, map_concurrently, wait_until
from ..testbed import CLUSTER_DIRECTORY, Testbed
from .host_faults import disable_self_fencing
from .runner import SCENARIOS, define_scenario
from .short_lease import wait_for_short_leases


@define_scenario("registration-with-path-down", storage="iscsi")
def _register_with_path_down(testbed: Testbed) -> None:
    """a host rejoins with one iSCSI path down, runs a VM, and registers the path when it returns"""
    host = testbed.choose_host()
    name = next(name for name, vm in testbed.get_vms().items() if vm["host"] == host.name)

    def count_keys() -> int:
        return host.run_script(f"sg_persist -n -k /dev/mapper/{name}").count("    0x")

    with testbed.expect_failover(host):
        testbed.partition_hosts([host], ["cluster", "storage2"])
    with testbed.record_fault("heal", [host]):
        connect_links(["cluster"], [host.index])
    testbed.wait_for_hosts()
    path_count = len(STORAGE_NETWORKS) * len(testbed.hosts)
    wait_until(lambda: count_keys() == path_count - 1, "only the working path is registered")
    testbed.migrate_vm(name, host)
    testbed.heal_hosts([host])
    wait_until(lambda: count_keys() == path_count, "the returned path is registered")
    wait_until(lambda: "failed" not in host.run_script("multipath -l"), "each path is active")
    wait_until(lambda: not testbed.query_qfence("datastore", "show", name)["unprotected_vms"],
               f"{name} has a second barrier")
    testbed.wait_for_writes()


@define_scenario("fence-without-answer")
def _fence_without_answer(testbed: Testbed) -> None:
    """a host loses its power while the storage is unreachable, so its fence stays unconfirmed"""
    host = testbed.choose_host()
    survivors = [other for other in testbed.hosts if other != host]

    def is_reported() -> bool:
        return any(f"the fence of {host.name} is unconfirmed" in warning
                   for warning in testbed.query_qfence("status")["warnings"])

    with testbed.expect_failover(host):
        testbed.cut_power([host])
        testbed.black_out_hosts(survivors, STORAGE_NETWORKS)
        wait_until(is_reported, "the status reports the fence")
        testbed.heal_hosts(survivors)
    wait_until(lambda: not is_reported(), "the fence is confirmed")


def move_vm_off_reservation_holder(testbed: Testbed) -> Machine:
    """Returns the host of vm1. LIO does abort the commands of the host that sent RESERVE."""
    holder = SERVER.run_script("cat /sys/kernel/config/target/core/*/vm1/pr/res_holder")
    host = next(other for other in testbed.hosts if f":{other.name}" not in holder)
    if testbed.get_vms()["vm1"]["host"] != host.name:
        testbed.migrate_vm("vm1", host)
    wait_until(lambda: not testbed.query_qfence("datastore", "show", "vm1")["unprotected_vms"],
               "vm1 has a second barrier")
    return host


@define_scenario("write-held-in-target", storage="iscsi", vm_count=1)
def _hold_write_in_target(testbed: Testbed) -> None:
    """the target executes a dead host's write 25 s after its preemption, within the drain time"""
    # Even an emulated successor would read its disk before the write, if it skipped this time.
    testbed.run_qfence("cluster", "set", "io_drain_ms=30000")
    testbed.run_qfence("datastore", "set", "vm1", "--trust-abort", "true", "--fast-fence", "false")
    host = move_vm_off_reservation_holder(testbed)
    with testbed.expect_failover(host):
        with testbed.record_fault("hold", [host], networks=[], datastore="vm1"):
            SERVER.run_script("fsfreeze --freeze /srv/vms")
        time.sleep(2)
        testbed.cut_power([host])
        last_record = testbed.get_last_records()["vm1"]
        wait_until(lambda: "storage_fenced" in testbed.run_qfence("--json", "events"),
                   f"{host.name} is preempted")
        time.sleep(25)
        SERVER.run_script("fsfreeze --unfreeze /srv/vms")
    testbed.require_write_after("vm1", last_record.instance, last_record.sequence)


@define_scenario("trusted-abort", storage="iscsi", trusts_abort=True)
def _lose_power_with_trusted_abort(testbed: Testbed) -> None:
    """power-loss with trust_abort, on units that do not identify as LIO"""
    SCENARIOS["power-loss"].function(testbed)


@define_scenario("datastore-test")
def _test_datastores(testbed: Testbed) -> None:
    """`qfence datastore test` passes on a drained host, which then takes a VM again"""
    host = testbed.choose_host()
    name = next(name for name, vm in testbed.get_vms().items() if vm["host"] == host.name)
    with testbed.record_fault("request", [host], op="drain"):
        testbed.run_qfence("host", "drain", host.name, "--wait")
    for datastore in testbed.query_qfence("datastore", "list")["datastores"]:
        host.run_script(f"qfence datastore test {datastore['name']}")
    if testbed.options.storage == "iscsi":
        testbed.run_qfence("datastore", "add", "probe", "--type", "scsi",
                           "--path", "/dev/mapper/probe")
        testbed.wait_for_hosts()
        first, volume = ("vms", "vms-vm1") if testbed.options.has_one_unit else ("vm1", "vm1")
        for unit, disk, expected in ((first, volume, "holds data"),
                                     (first, "probe", "does not lie"),
                                     ("probe", "probe", "rejected a write after the fence")):
            output = host.run_script(
                f"qfence datastore test {unit} --scratch-disk /dev/mapper/{disk} 2>&1 || true")
            if expected not in output:
                raise LabError(f"expected {expected!r} in the test's output: {output}")
    testbed.run_qfence("host", "undrain", host.name)
    testbed.migrate_vm(name, host)
    if testbed.options.storage == "nfs":  # It must not disturb the host's guest.
        host.run_script("qfence datastore test vms | grep 'its write was rejected'")


def format_path_listing(name: str) -> str:
    """Returns a shell expression for the SCSI disks below the multipath device `name`."""
    return f"$(ls /sys/block/$(basename $(realpath /dev/mapper/{name}))/slaves)"


@define_scenario("datastore-loss", storage="iscsi", vm_count=4)
def _lose_one_datastore(testbed: Testbed) -> None:
    """a host loses one logical unit, where a killed guest hangs; its other VM keeps running"""
    host = testbed.get_host(testbed.get_vms()["vm1"]["host"])

    def set_path_states(state: str) -> None:
        host.run_script(f"for disk in {format_path_listing('vm1')}; do "
                        f"echo {state} >/sys/block/$disk/device/state; done")

    instance = testbed.get_last_records()["vm1"].instance
    testbed.restartable_instances.append(instance)
    with testbed.record_fault("blackout", [host], networks=[], datastore="vm1"):
        set_path_states("offline")
    wait_until(lambda: testbed.get_last_records()["vm1"].instance != instance, "vm1 restarted", 120)
    with testbed.record_fault("heal", [host]):
        set_path_states("running")
    wait_until(lambda: host.run_script("dmsetup info -c --noheadings -o open vm1").strip() == "0",
               "the killed guest's queued write has ended")
    with testbed.record_fault("request", [host], op="drain"):
        testbed.run_qfence("host", "drain", host.name, "--wait")
    testbed.wait_for_hosts()
    testbed.run_qfence("host", "undrain", host.name)
    testbed.migrate_vm("vm1", host)


@define_scenario("volume-group", storage="iscsi", has_one_unit=True)
def _fence_volume_group(testbed: Testbed) -> None:
    """storage-fence-alone, with the disks on LVM volumes of one logical unit"""
    SCENARIOS["storage-fence-alone"].function(testbed)


@define_scenario("scsi-claim-takeover", storage="iscsi")
def _take_over_scsi_claim(testbed: Testbed) -> None:
    """another cluster's reservation makes a unit unusable, until a takeover rejects its writes"""
    owner, *others = testbed.hosts
    key = hex((zlib.crc32(b"old") & 0xffffff) << 40 | 1)
    write = "dd if=/dev/zero of=/dev/mapper/probe count=1 oflag=direct"
    owner.run_script(f"""
        for disk in {format_path_listing('probe')}; do
          sg_persist --out --register-ignore --param-sark={key} /dev/$disk
        done
        sg_persist --out --reserve --param-rk={key} --prout-type=7 /dev/$disk""")
    testbed.run_qfence("datastore", "add", "probe", "--type", "scsi", "--path", "/dev/mapper/probe",
                       "--hosts", *(host.name for host in others))

    def wait_for_health(health: str) -> None:
        wait_until(lambda: testbed.query_qfence("datastore", "show", "probe")["datastore"][
            "host_counts"][health] == len(others), f"the unit is {health}", 60)

    wait_for_health("unusable")
    owner.run_script(write)
    testbed.run_qfence("datastore", "set", "probe", "--take-over-from", "old")
    wait_for_health("available")
    if "rejected" not in owner.run_script(f"{write} || echo rejected"):
        raise LabError(f"the unit accepted a write under the previous cluster's key {key}")
    testbed.run_qfence("datastore", "set", "probe", "--hosts", "all")
    testbed.wait_for_hosts()


@define_scenario("restore", storage="iscsi", host_count=4, vm_count=1, has_one_unit=True)
def _restore_beside_old_host(testbed: Testbed) -> None:
    """a cluster is restored on three hosts, and takes the unit from an old guest that still runs"""
    old_host, *hosts = testbed.hosts
    backup_path, directory = RUNTIME_DIRECTORY / "backup", RUNTIME_DIRECTORY / "restored"
    testbed.run_qfence("cluster", "backup", backup_path)
    description_path = testbed.work_directory / "restored.toml"
    settings, _, *tables = (testbed.work_directory / "cluster.toml").read_text().split("[[hosts]]")
    description_path.write_text("[[hosts]]".join([settings, *tables]))
    testbed.run_qfence("cluster", "restore", description_path, "--backup", backup_path,
                       "--output", directory, "--old-hosts-are-stopped", "--trust-backup-disks")

    def replace_state(host: Machine) -> None:
        host.restore_power()
        host.wait_for_boot()
        host.run_script("rm -r /etc/qfence/* /var/lib/qfence")
        host.copy_files(directory / "hosts" / host.name, "/etc/qfence")
        host.run_script("mv /etc/qfence/state /var/lib/qfence; sync")

    with testbed.expect_failover(old_host):
        map_concurrently(lambda host: host.run_script("systemctl disable qfenced; sync"), hosts)
        testbed.cut_power(hosts)  # First, or they would fence the old host after the short lease.
        disable_self_fencing(testbed, old_host)
        map_concurrently(replace_state, hosts)
        shutil.copytree(directory, CLUSTER_DIRECTORY, dirs_exist_ok=True)
        testbed.wait_for_writes(timeout_s=10)
        with testbed.record_fault("restart", hosts):
            map_concurrently(lambda host: host.run_script("systemctl enable --now qfenced"), hosts)
    old_host.run_script("grep ioerror /run/libvirt/qemu/vm1.xml")
    wait_until(lambda: "another cluster" in testbed.run_qfence("datastore", "show", "vms"),
               "the old cluster's label on the slot volume is reported", 60)
    hosts[0].run_script("blkdiscard --force --zeroout /dev/vms/slots")
    wait_for_short_leases(testbed)
