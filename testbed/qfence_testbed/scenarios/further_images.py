"""What the storage fences do to a guest's UEFI variables, backing images and TPM state."""

import time

from ..machine import Machine
from ..network import DATA_NETWORKS
from ..storage import SERVER, CephStorage
from ..system import log_progress, run_command, wait_until
from ..testbed import Testbed
from .host_faults import disable_self_fencing
from .runner import define_scenario
from .short_lease import expect_early_failover, wait_for_short_leases

# After the first late request, the others follow on the same connection within this time.
_OBSERVATION_S = 15
_TPM_DIRECTORY = "/srv/vms/tpm-state"
_TPM_SCRIPT = f"""
    mkdir {_TPM_DIRECTORY}; cp /usr/bin/swtpm /usr/local/bin/unconfined-swtpm
    unconfined-swtpm socket --tpm2 --tpmstate dir={_TPM_DIRECTORY} --daemon \\
      --server type=tcp,bindaddr=127.0.0.1,port=2321 --flags not-need-init"""
# TPM2_Startup(TPM_SU_CLEAR) counts the boot in the persistent state.
_TPM_STARTUP_SCRIPT = r"""
    exec 3<>/dev/tcp/127.0.0.1/2321; printf '\x80\1\0\0\0\x0c\0\0\1\x44\0\0' >&3"""


def _format_nvram_write(name: str, digit: str) -> str:
    """Returns a command that writes through QEMU's own descriptor or Ceph client."""
    return (f"virsh qemu-monitor-command --hmp {name} "
            f"'qemu-io -d /machine/system.flash1 \"write -P {ord(digit)} 0 4k\"'")


def _has_nvram_on_nfs(testbed: Testbed) -> bool:
    return testbed.options.storage == "nfs" or testbed.options.has_nvram_on_nfs


def _read_nvram(testbed: Testbed, name: str) -> str:
    if _has_nvram_on_nfs(testbed):
        return SERVER.run_script(f"head -c 1 /srv/vms/{name}-nvram")
    return run_command("rbd", "--conf", CephStorage.CONFIG_PATH, "export", "--no-progress",
                       f"vms/{name}-nvram", "-")[0]


def _store_nvram(testbed: Testbed, name: str, digit: str) -> None:
    testbed.get_host(testbed.get_vms()[name]["host"]).run_script(_format_nvram_write(name, digit))
    wait_until(lambda: _read_nvram(testbed, name) == digit, f"{name}-nvram holds {digit}", 30)


def _read_checksum(path: str) -> str:
    return SERVER.run_script(f"sha256sum <{path}")


def _wait_for_late_tpm_write(host: Machine) -> None:
    """This write also shows that the server accepts the host's requests again."""
    checksum = _read_checksum(f"{_TPM_DIRECTORY}/tpm2-00.permall")
    host.run_script(_TPM_STARTUP_SCRIPT)
    wait_until(lambda: _read_checksum(f"{_TPM_DIRECTORY}/tpm2-00.permall") != checksum,
               "swtpm's late write", 300)


def _check_late_backing_write(testbed: Testbed, host: Machine, name: str) -> None:
    """qemu-io needs the same lock as a block commit, which the supervisor would refuse first."""
    path = f"/srv/vms/{name}-base"
    checksum = _read_checksum(path)
    output = host.run_script(f"qemu-io -f raw -c 'write -P 49 0 4k' {path} 2>&1 || true")
    log_progress(f"the late write to {path}: {output}")
    if "lock" not in output or _read_checksum(path) != checksum:
        testbed.record_failure(f"no lock refused the late write to {path}")


@define_scenario("late-image-writes", guest="further-images", vm_count=6)
def _write_images_late(testbed: Testbed) -> None:
    """without self-fencing, UEFI variables and backing images are fenced, but no TPM state"""
    is_nfs = _has_nvram_on_nfs(testbed)
    with expect_early_failover(testbed) as host:
        names = [name for name, vm in testbed.get_vms().items() if vm["host"] == host.name]
        live_name, killed_name = names
        for name in names:
            _store_nvram(testbed, name, "0")
        if is_nfs:
            host.run_script(_TPM_SCRIPT)
        disable_self_fencing(testbed, host)
        for name in names:  # A pending disk write would keep a killed QEMU's locks.
            host.run_script(f"virsh suspend {name}")
        testbed.partition_hosts([host], DATA_NETWORKS)
        for name in names:  # On NFS it ends in the page cache, and on Ceph it stays pending.
            command = _format_nvram_write(name, "1")
            host.run_script(command if is_nfs else f"{command} &>/dev/null & sleep 3")
        host.run_script(f"kill -KILL $(cat /run/libvirt/qemu/{killed_name}.pid)")
    for name in names:
        _store_nvram(testbed, name, "2")
    testbed.heal_hosts([host])
    if is_nfs:
        _wait_for_late_tpm_write(host)
    # This one follows the pending write of the same client.
    host.run_script(_format_nvram_write(live_name, "1") + "; sync", timeout_s=300)
    time.sleep(_OBSERVATION_S)
    for name in names:
        if (digit := _read_nvram(testbed, name)) != "2":
            testbed.record_failure(f"{name}-nvram holds {digit}, after its successor wrote 2")
    if testbed.options.storage == "nfs":
        _check_late_backing_write(testbed, host, live_name)


@define_scenario("late-nvram-on-nfs", guest="further-images", vm_count=6, storage="ceph",
                 has_nvram_on_nfs=True)
def _write_nvram_of_ceph_guest_late(testbed: Testbed) -> None:
    """the same for guests whose disks are on Ceph, and whose UEFI variables are on NFS"""
    _write_images_late(testbed)


@define_scenario("freeze-hazard", guest="further-images", storage="nfs")
def _run_block_job(testbed: Testbed) -> None:
    """a block job on NFS, which a freeze would kill, keeps only its host on the long lease"""
    def get_causes() -> dict[str, str]:
        return {row["name"]: row["failover"]["long_lease"]["cause"]
                for row in testbed.query_qfence("host", "list")["hosts"]
                if row["failover"]["long_lease"]}

    wait_for_short_leases(testbed)
    host = testbed.get_host(testbed.get_vms()["vm1"]["host"])
    host.run_script("virsh blockcommit vm1 vdb --active")
    wait_until(lambda: get_causes() == {host.name: "unsafe_freeze"},
               f"only {host.name} is on the long lease, for unsafe_freeze", 60)
    host.run_script("virsh blockjob vm1 vdb --abort")
    wait_for_short_leases(testbed)
