"""The fence on NFSv4: what it covers, what it does not, and that it spares a rejoined host."""

import time
from dataclasses import dataclass

from ..machine import Machine
from ..network import DATA_NETWORKS, get_address
from ..storage import SERVER
from ..system import SOURCE_DIRECTORY, log_progress, wait_until
from ..testbed import Testbed
from .host_faults import disable_self_fencing
from .runner import define_scenario
from .short_lease import expect_early_failover

_STALE_CLIENT_ID_STATUS = "10022"
_RECOVERY_PARAMETER = "/sys/module/nfs/parameters/recover_lost_locks"
# After the first late write, the others follow on the same connection within this time.
_OBSERVATION_S = 15


@dataclass
class _Writer:
    """A qemu-io that has a write to its own file pending when its host is fenced."""

    name: str
    options: str
    writes_late: bool
    is_killed: bool = False

    def start_process(self, host: Machine) -> None:
        path = f"/srv/vms/{self.name}"
        host.run_script(f"""
            truncate -s 4k {path}; mkfifo /run/{self.name}
            qemu-io --image-opts driver=file,filename={path},cache.direct=on,{self.options} \\
              <>/run/{self.name} &>/run/{self.name}.log &
            echo $! >/run/{self.name}.pid
            echo 'write -P 0x30 0 4k' >/run/{self.name}
            until grep -q wrote /run/{self.name}.log; do sleep 0.1; done""")

    def has_written_late(self) -> bool:
        return SERVER.run_script(f"head -c 1 /srv/vms/{self.name}") == "1"


def _check_late_writes(testbed: Testbed, writers: list[_Writer], recovers_locks: bool) -> None:
    with expect_early_failover(testbed) as host:
        for writer in writers:
            writer.start_process(host)
        disable_self_fencing(testbed, host)
        if recovers_locks:  # The guest would write late too.
            host.run_script("for name in $(virsh list --name); do virsh suspend $name; done; "
                            f"echo Y >{_RECOVERY_PARAMETER}")
        testbed.partition_hosts([host], DATA_NETWORKS)
        for writer in writers:
            host.run_script(f"echo 'write -P 0x31 0 4k' >/run/{writer.name}; sleep 1"
                            + f"; kill -KILL $(cat /run/{writer.name}.pid)" * writer.is_killed)
    for writer in writers:
        SERVER.run_script(f"printf 2 | dd of=/srv/vms/{writer.name} conv=notrunc,fsync")
    testbed.heal_hosts([host])
    # TCP's back-off delays the pending writes.
    wait_until(lambda: any(writer.has_written_late() for writer in writers), "a late write", 300)
    time.sleep(_OBSERVATION_S)
    for writer in writers:
        log_progress(f"{writer.name}: has_written_late={writer.has_written_late()}")
        if writer.has_written_late() != writer.writes_late:
            testbed.record_failure(f"{writer.name}: expected writes_late={writer.writes_late}")


@define_scenario("nfs-late-writers", storage="nfs")
def _compare_late_writers(testbed: Testbed) -> None:
    """without self-fencing, the fence rejects a guest, but no unlocked file or killed pwrite"""
    _check_late_writes(testbed, recovers_locks=False, writers=[
        _Writer("native", "aio=native", writes_late=False),
        _Writer("killed-native", "aio=native", writes_late=False, is_killed=True),
        _Writer("killed-pwrite", "aio=threads", writes_late=True, is_killed=True),
        _Writer("unlocked", "aio=native,locking=off", writes_late=True)])


@define_scenario("nfs-recovered-locks", storage="nfs")
def _recover_lost_locks(testbed: Testbed) -> None:
    """nfs.recover_lost_locks=1 makes a datastore unusable, because it permits a late write"""
    host = testbed.choose_host()
    host.run_script(f"echo Y >{_RECOVERY_PARAMETER}")
    wait_until(lambda: "recover_lost_locks" in testbed.run_qfence("datastore", "show", "vms"),
               f"the datastore is unusable on {host.name}", 60)
    host.run_script(f"echo N >{_RECOVERY_PARAMETER}")
    testbed.wait_for_hosts()
    _check_late_writes(testbed, [_Writer("native", "aio=native", writes_late=True)],
                       recovers_locks=True)


def _replay_fence(host: Machine, mode: str) -> list[str]:
    address = get_address("storage", SERVER.index)  # The server refuses its loopback address.
    return SERVER.run_script(f"python3 - /run/fence.pcap {address} ' {host.name}' {mode}",
                             (SOURCE_DIRECTORY / "guest/replay_nfs_fence.py").read_bytes()).split()


@define_scenario("nfs-late-fence", storage="nfs")
def _repeat_fence(testbed: Testbed) -> None:
    """a fence's calls arrive again after its host has rejoined; only a one-step fence harms it"""
    SERVER.run_script("""
        tcpdump -U -i any -Z root -w /run/fence.pcap 'dst port 2049 and less 400' &>/run/tcpdump &
        echo $! >/run/tcpdump.pid
        until grep -q listening /run/tcpdump; do sleep 0.1; done""")
    host = testbed.choose_host()
    name = next(name for name, vm in testbed.get_vms().items() if vm["host"] == host.name)
    with testbed.expect_failover(host):
        testbed.partition_hosts([host], testbed.link_networks)
    SERVER.run_script("kill $(cat /run/tcpdump.pid)")
    testbed.heal_hosts([host])
    testbed.wait_for_hosts()
    testbed.migrate_vm(name, host)
    if set(statuses := _replay_fence(host, "verbatim")) != {_STALE_CLIENT_ID_STATUS}:
        testbed.record_failure(f"the repeated fence had statuses={statuses}")
    time.sleep(_OBSERVATION_S)
    testbed.wait_for_writes()
    with testbed.expect_failover(host), testbed.record_fault("crash", [host], target="vm", vm=name):
        _replay_fence(host, "with-new-id")
