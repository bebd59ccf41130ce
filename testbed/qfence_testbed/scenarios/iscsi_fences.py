"""The fast fence on iSCSI: each write that a preemption misses, with and without its guard."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

from qfence_lab.errors import LabError
from qfence_lab.json_lines import parse_rows

from ..guests import format_definition
from ..machine import Machine
from ..network import DATA_NETWORKS, STORAGE_NETWORKS
from ..storage import SERVER, IscsiStorage
from ..system import SOURCE_DIRECTORY, log_progress, wait_until
from ..testbed import Testbed
from .runner import define_scenario
from .short_lease import expect_early_failover, wait_for_short_leases
from .storage_fences import format_path_listing, move_vm_off_reservation_holder

_DRAIN_S = 10
_TIMEOUT_STATUS = "124"
_UNUSED_ISID = "00023d00a000"


@contextmanager
def _hold_writes() -> Iterator[None]:
    SERVER.run_script("fsfreeze --freeze /srv/vms")
    try:
        yield
    finally:
        SERVER.run_script("fsfreeze --unfreeze /srv/vms")


def _start_write(host: Machine, device: str, tag: str, block_index: int = 0) -> None:
    host.run_script(f"""
        printf {tag} | dd of={device} bs=4k seek={block_index} conv=sync,notrunc oflag=direct \\
          &>/dev/null &
        until grep -q '[1-9]$' /sys/class/block/$(basename $(realpath {device}))/inflight; do
          sleep 0.1
        done; sleep 1""")


def _add_session(host: Machine, lun: int) -> str:
    """Opens a further session of the kernel, and returns its disk for `lun`."""
    return host.run_script(f"""
        list_sessions() {{ ls /sys/class/iscsi_session | cut -c8- | sort -n; }}
        iscsiadm --mode session --sid $(list_sessions | head -1) --op new >/dev/null
        session=/sys/class/iscsi_session/session$(list_sessions | tail -1)
        until disk=$(ls $session/device/target*/*:{lun}/block 2>/dev/null); do sleep 0.1; done
        udevadm settle; echo /dev/$disk""").strip()


def _format_login(host: Machine, isid: str) -> str:
    return (f"python3 /root/iscsi_login.py {IscsiStorage.PORTALS[0]} {IscsiStorage.TARGET} "
            f"{IscsiStorage.get_initiator_name(host)} {isid}")


def _install_login_program(host: Machine) -> None:
    host.write_file("/root/iscsi_login.py", (SOURCE_DIRECTORY / "guest/iscsi_login.py").read_text())


def _list_fence_events(testbed: Testbed, host: Machine) -> list[tuple[str, str]]:
    """Returns the name and reason of those since the latest Join of `host`."""
    events: list[tuple[str, str]] = []
    for event in testbed.query_qfence("events")["events"]:
        if event["host"] == host.name and event["event"] == "joined":
            events.clear()
        elif event["host"] == host.name and event["event"].startswith("storage_fence"):
            events.append((event["event"], event["reason"]))
    return events


def _require_waiting_fence(testbed: Testbed, host: Machine) -> None:
    wait_until(lambda: _list_fence_events(testbed, host), f"the fence of {host.name} has a result")
    kind, detail = _list_fence_events(testbed, host)[0]
    if kind != "storage_fence_failed":
        raise LabError(f"the target holds a write, but the fence is confirmed: {detail}")


def _require_drain(testbed: Testbed, host: Machine, reason: str) -> None:
    events = _list_fence_events(testbed, host)
    if not any(f"io_drain_ms follows, because {reason}" in detail for _, detail in events):
        testbed.record_failure(f"expected the drain time, because {reason}; the events: {events}")
    testbed.heal_hosts([host])
    testbed.wait_for_hosts()


@define_scenario("iscsi-late-writes", storage="iscsi", vm_count=0, has_datastores=False)
def _compare_barriers(testbed: Testbed) -> None:
    """without qfence, a held write follows a preemption, a wrong ISID and an unlisted session"""
    old_host, fencer, _ = testbed.hosts
    _install_login_program(fencer)

    def check_barrier(name: str, tag: str, device: str, barrier: str, writes_late: bool) -> None:
        for host in (fencer, old_host):
            host.run_script(f"""
                for disk in {paths if host == old_host else format_path_listing("probe")}; do
                  until sg_persist --out --register-ignore --param-sark={host.index} /dev/$disk; do
                    sleep 1
                  done
                done""")
        send_action = (f"set -- {format_path_listing('probe')}; sg_turs /dev/$1 || true; "
                       f"sg_persist /dev/$1 --out --param-rk={fencer.index} --prout-type=7")
        fencer.run_script(f"{send_action} --reserve")
        with _hold_writes():
            _start_write(old_host, device, tag)
            testbed.black_out_hosts([old_host], STORAGE_NETWORKS)
            status = fencer.run_script(f"""
                set -- {format_path_listing('probe')}; sg_turs /dev/$1 || true
                isids=$(sg_persist --read-full-status /dev/$1 |
                  sed -n 's/.*:{old_host.name},i,0x//p')
                {send_action} --preempt-abort --param-sark={old_host.index}
                ({barrier}) && echo 0 || echo $?""").split()[-1]
            was_pending = SERVER.run_script("head -c 1 /srv/vms/probe") != tag
        wait_until(lambda: SERVER.run_script("head -c 1 /srv/vms/probe") == tag, "the write lands")
        log_progress(f"{name}: status={status} was_pending={was_pending}")
        if not was_pending or status != ("0" if writes_late else _TIMEOUT_STATUS):
            testbed.record_failure(f"{name}: expected writes_late={writes_late}")
        testbed.heal_hosts([old_host])
        old_host.run_script("ss --kill dport 3260; while pidof dd; do sleep 1; done")

    paths = old_host.run_script(f"echo {format_path_listing('probe')}").strip()
    first_path = f"/dev/{paths.split()[0]}"
    login = _format_login(old_host, "$isid")
    listed_logins = f"for isid in $isids; do timeout 12 {login} || exit; done"
    check_barrier("only the preemption", "A", first_path, "true", True)
    check_barrier("a wrong ISID", "B", first_path, _format_login(old_host, _UNUSED_ISID), True)
    check_barrier("the listed ISIDs", "C", first_path, listed_logins, False)
    check_barrier("the listed ISIDs, and an unregistered path", "D", _add_session(old_host, 0),
                  listed_logins, True)


@define_scenario("iscsi-held-write", storage="iscsi", vm_count=1)
def _hold_guest_write(testbed: Testbed) -> None:
    """the target holds a dead guest's write for longer than the drain time, and its VM waits"""
    host = move_vm_off_reservation_holder(testbed)
    with expect_early_failover(testbed), _hold_writes():
        with testbed.record_fault("hold", [host], networks=[], datastore="vm1"):
            time.sleep(1)
        testbed.cut_power([host])
        sequence = testbed.get_last_records()["vm1"].sequence
        _require_waiting_fence(testbed, host)
        time.sleep(_DRAIN_S)
        if testbed.get_vms()["vm1"]["host"] != host.name:
            raise LabError(f"vm1 has left {host.name} while the target holds its write")
    testbed.require_write_after("vm1", testbed.restartable_instances[-1], sequence)


@define_scenario("iscsi-new-path", storage="iscsi", vm_count=1)
def _hold_write_of_new_path(testbed: Testbed) -> None:
    """the fence also waits for a write on a path that its host could not commit any more"""
    host = move_vm_off_reservation_holder(testbed)
    block_index = 1000
    with testbed.expect_failover(host):
        with testbed.record_fault("pause", [host], target="daemon"):
            host.run_script("virsh suspend vm1; systemctl kill --signal=STOP qfenced")
        device = _add_session(host, 0)
        with _hold_writes():
            _start_write(host, device, "N", block_index)
            testbed.cut_power([host])
            _require_waiting_fence(testbed, host)
    if SERVER.run_script(f"tail -c +{4096 * block_index + 1} /srv/vms/vm1 | head -c 1") != "N":
        raise LabError("the target has held no write of the new path")


@define_scenario("iscsi-closing-session", storage="iscsi", vm_count=1)
def _hold_write_of_closing_session(testbed: Testbed) -> None:
    """the fence must wait for the write of a session that LIO is closing; a known issue"""
    host = move_vm_off_reservation_holder(testbed)
    acl = (f"/sys/kernel/config/target/iscsi/{IscsiStorage.TARGET}/tpgt_1/acls/"
           + IscsiStorage.get_initiator_name(host))
    with expect_early_failover(testbed), _hold_writes():
        with testbed.record_fault("hold", [host], networks=[], datastore="vm1"):
            time.sleep(1)
        testbed.cut_power([host])
        sequence = testbed.get_last_records()["vm1"].sequence
        # A new queue depth closes the initiator's sessions, which waits for their commands.
        SERVER.run_script(f"(echo 32 >{acl}/cmdsn_depth) &>/dev/null &")
        wait_until(lambda: _list_fence_events(testbed, host), "the fence has a result")
        if _list_fence_events(testbed, host)[0] == ("storage_fenced", "vm1"):
            testbed.record_failure("the fence missed the write of a session that LIO is closing")
    testbed.require_write_after("vm1", testbed.restartable_instances[-1], sequence)


@define_scenario("iscsi-unknown-session", storage="iscsi", vm_count=1)
def _register_unknown_session(testbed: Testbed) -> None:
    """another program registers a session under a host's key, so the drain time applies"""
    with expect_early_failover(testbed) as host:
        _install_login_program(host)
        host.run_script(f"""
            key=$(sg_persist --read-full-status /dev/mapper/vm1 |
              awk -F= '/Key=/ {{ key = $2 }} /:{host.name},i,/ {{ print key; exit }}')
            {_format_login(host, _UNUSED_ISID)} 0 $key""")
        testbed.partition_hosts([host], DATA_NETWORKS)
    _require_drain(testbed, host, "the unit lists a session that was not committed")


@define_scenario("iscsi-missing-secret", storage="iscsi", has_one_unit=True, uses_chap=True)
def _remove_chap_secrets(testbed: Testbed) -> None:
    """no host has the CHAP secret of the one that fails, so the drain time follows its fence"""
    for host in testbed.hosts:
        host.run_script(f"rm {IscsiStorage.CHAP_PATH}")
    with expect_early_failover(testbed) as host:
        testbed.partition_hosts([host], DATA_NETWORKS)
    _require_drain(testbed, host, f"the login of {IscsiStorage.get_initiator_name(host)}")


def _check_disk_on_slot_volume(testbed: Testbed) -> None:
    """A VM that names the labelled slot volume through another link must never start."""
    wait_for_short_leases(testbed)
    path = testbed.work_directory / "alias.toml"
    path.write_text(format_definition(testbed, "alias", "h1").replace(
        "/dev/vms/alias", "/dev/disk/by-id/dm-name-vms-slots"))
    testbed.run_qfence("vm", "apply", path)
    wait_until(lambda: "is the slot_volume" in testbed.run_qfence("vm", "show", "alias"),
               "the start of the VM alias is refused", 120)
    testbed.run_qfence("vm", "disable", "alias", "--wait")
    states = {row["state"] for path in testbed.work_directory.glob("*-events.jsonl")
              for row in parse_rows(path.read_bytes())
              if row["type"] == "vm" and row["vm"] == "alias"}
    if "starting" not in states or "running" in states:
        raise LabError(f"the VM alias had states={sorted(states)}; expected only refused starts")
    testbed.run_qfence("vm", "remove", "alias")


@define_scenario("iscsi-slot-volumes", storage="iscsi", has_one_unit=True)
def _name_unfit_slot_volumes(testbed: Testbed) -> None:
    """a slot volume that holds data, or is a VM's disk under another name, is left unchanged"""
    _check_disk_on_slot_volume(testbed)

    def wait_for_problem(volume: str, expected: str) -> None:
        testbed.run_qfence("datastore", "set", "vms", "--slot-volume", volume)
        wait_until(lambda: any(expected in problem for problem in testbed.query_qfence(
            "datastore", "show", "vms")["datastore"]["problems"]), f"{volume}: {expected}", 60)

    def set_last_block(text: str) -> None:
        SERVER.run_script(f"printf '{text}' | "
                          "dd of=/srv/vms/probe bs=4k seek=255 conv=notrunc,fsync")

    set_last_block("X")
    checksum = SERVER.run_script("sha256sum /srv/vms/probe")
    wait_for_problem("/dev/mapper/probe", f"it holds other data at offset {255 * 4096}")
    wait_for_problem("/dev/disk/by-id/dm-name-vms", "it begins where the datastore's path")
    wait_for_problem("/dev/disk/by-id/dm-name-vms-vm2", "it holds other data at offset 0")
    if SERVER.run_script("sha256sum /srv/vms/probe") != checksum:
        testbed.record_failure("the volume with data was written")
    set_last_block("\\0")
    testbed.run_qfence("datastore", "set", "vms", "--slot-volume", "/dev/mapper/probe")
    with expect_early_failover(testbed) as host:
        testbed.cut_power([host])
