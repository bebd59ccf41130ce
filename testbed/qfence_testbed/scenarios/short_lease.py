"""The short lease, with failover_delay_ms=10000 unless another delay is set."""

import math
import time
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager

from qfence_lab.evidence import NS_PER_S
from qfence_lab.json_lines import parse_rows
from qfence_lab.schema import Table

from ..machine import Machine
from ..network import DATA_NETWORKS, STORAGE_NETWORKS, get_address
from ..storage import SERVER
from ..system import log_progress, wait_until
from ..testbed import Testbed
from .runner import define_scenario

# A wrong revocation or stop would follow a stall within this time.
_OBSERVATION_S = 10


def wait_for_short_leases(testbed: Testbed) -> None:
    if not testbed.query_qfence("cluster", "settings")["settings"].get("failover_delay_ms"):
        testbed.run_qfence("cluster", "set", "failover_delay_ms=10000")
    wait_until(lambda: all(host["failover"]["lease"] == "short"
                           for host in testbed.query_qfence("host", "list")["hosts"]),
               "every host is on the short lease", 120)


@contextmanager
def _collect_events(testbed: Testbed) -> Iterator[list[Table]]:
    """After the `with` block, the list has the daemons' and the watchdogs' rows of that time."""
    events: list[Table] = []
    begin_ns = time.monotonic_ns()
    yield events
    rows = [row for path in testbed.work_directory.glob("*-events.jsonl")
            for row in parse_rows(path.read_bytes())]
    # A new leader logs earlier changes again.
    last_revision = max(row.get("revision", 0) for row in rows if row["time_ns"] <= begin_ns)
    events += [row for row in rows
               if row["time_ns"] > begin_ns and row.get("revision", math.inf) > last_revision]


def _list_hosts(events: list[Table], event: str) -> list[str]:
    return sorted({row["host"] for row in events if row.get("event") == event})


def _tolerate_fault(testbed: Testbed, fault: AbstractContextManager[None], duration_s: float,
                    may_pause: bool) -> list[Table]:
    """Returns the events from the fault's beginning until the cluster has settled."""
    wait_for_short_leases(testbed)
    with _collect_events(testbed) as events:
        with fault:
            time.sleep(duration_s)
        end_ns = time.monotonic_ns()
        testbed.wait_for_writes()
        testbed.wait_for_hosts()
        time.sleep(_OBSERVATION_S)
    for row in events:
        if row.get("event") == "generation_began":
            log_progress(f"{row['host']} began a generation "
                         f"{(row['time_ns'] - end_ns) / NS_PER_S:.1f} s after the fault's end")
    for event in ("revoked", *["lease_lost"] * (not may_pause)):
        if names := _list_hosts(events, event):
            testbed.record_failure(f"a fault of duration_s={duration_s} caused the event {event} "
                                   f"on {', '.join(names)}")
    return events


@contextmanager
def _black_out(testbed: Testbed, hosts: Sequence[Machine],
               networks: Sequence[str]) -> Iterator[None]:
    testbed.black_out_hosts(hosts, networks)
    yield
    testbed.heal_hosts(hosts)


@contextmanager
def _pause_daemon(testbed: Testbed, host: Machine) -> Iterator[None]:
    command = "systemctl kill --kill-whom=main qfenced --signal="
    with testbed.record_fault("pause", [host], target="daemon"):
        host.run_script(command + "STOP")
    yield
    with testbed.record_fault("heal", [host]):
        host.run_script(command + "CONT")


@contextmanager
def _degrade_links(testbed: Testbed, host: Machine, networks: Sequence[str], delay_ms: int,
                   loss_percent: int = 0) -> Iterator[None]:
    """Applies delay_ms and loss_percent to the frames that `host` sends, and to those it gets."""
    emulation = f"root netem delay {delay_ms}ms loss {loss_percent}% limit 100000"
    links = [host.run_script(f"ip -o address show to {get_address(network, host.index)}").split()[1]
             for network in networks]
    host.run_script("modprobe -a sch_netem sch_ingress cls_matchall act_mirred; "
                    "modprobe ifb numifbs=1; ip link set ifb0 up")
    with testbed.record_fault("degrade", [host], networks=list(networks), delay_ms=delay_ms):
        host.run_script("tc -batch -", "".join([f"qdisc add dev ifb0 {emulation}\n", *(
            f"qdisc replace dev {link} {emulation}\nqdisc replace dev {link} clsact\n"
            f"filter add dev {link} ingress matchall action mirred egress redirect dev ifb0\n"
            for link in links)]).encode())
    yield
    with testbed.record_fault("heal", [host]):
        host.run_script("tc -batch -", "".join([*(
            f"filter del dev {link} ingress\nqdisc del dev {link} root\n" for link in links),
            "qdisc del dev ifb0 root\n"]).encode())


def _silence_hosts(testbed: Testbed, hosts: Sequence[Machine], duration_s: float) -> None:
    _tolerate_fault(testbed, _black_out(testbed, hosts, DATA_NETWORKS), duration_s, may_pause=True)


@contextmanager
def expect_early_failover(testbed: Testbed) -> Iterator[Machine]:
    wait_for_short_leases(testbed)
    with _collect_events(testbed) as events, testbed.expect_failover(host := testbed.choose_host()):
        yield host
    if host.name not in _list_hosts(events, "short_lease_expired"):
        testbed.record_failure(f"the VMs of {host.name} waited for the long lease")


@define_scenario("early-power-loss")
def _lose_power(testbed: Testbed) -> None:
    """a host loses its power, and its VMs start after the short lease"""
    with expect_early_failover(testbed) as host:
        testbed.cut_power([host])


@define_scenario("early-isolation")
def _isolate_host(testbed: Testbed) -> None:
    """the same for a host that loses every network, and returns with its unsent writes"""
    with expect_early_failover(testbed) as host:
        testbed.record_unsent_nfs_writes(host)
        testbed.partition_hosts([host], DATA_NETWORKS)
    testbed.heal_hosts([host])
    testbed.wait_for_hosts()


@define_scenario("minority-silences")
def _silence_minority(testbed: Testbed) -> None:
    """one host on the short lease loses every network for 6 s, and then for 9 s"""
    for duration_s in (6, 9):
        _silence_hosts(testbed, [testbed.choose_host()], duration_s)


@define_scenario("longest-silence")
def _silence_host_for_delay(testbed: Testbed) -> None:
    """one host on the short lease loses every network for the whole failover delay of 10 s"""
    _silence_hosts(testbed, [testbed.choose_host()], 10)


@define_scenario("power-loss-after-silence")
def _lose_power_after_silence(testbed: Testbed) -> None:
    """a host loses every network for 9 s, and its power 5 s later; the short lease applies"""
    with expect_early_failover(testbed) as host:
        with _black_out(testbed, [host], DATA_NETWORKS):
            time.sleep(9)
        time.sleep(5)
        testbed.cut_power([host])


@define_scenario("total-silence")
def _silence_all_hosts(testbed: Testbed) -> None:
    """all hosts on the short lease lose every network for --stall-s"""
    _silence_hosts(testbed, testbed.hosts, testbed.options.stall_s)


@define_scenario("slot-wins")
def _stall_cluster_links(testbed: Testbed) -> None:
    """one host, and then all, lose only the cluster links for 30 s; no guest may pause"""
    for hosts in ([testbed.choose_host()], testbed.hosts):
        events = _tolerate_fault(testbed, _black_out(testbed, hosts, testbed.link_networks), 30,
                                 may_pause=False)
        if names := {host.name for host in hosts} - set(_list_hosts(events, "slot_won")):
            testbed.record_failure(f"{', '.join(sorted(names))} won no slot")


@define_scenario("partial-faults")
def _inject_partial_faults(testbed: Testbed) -> None:
    """in turn, one host's cluster links, daemon and storage fail, and its links are congested"""
    host, links = testbed.choose_host(), testbed.link_networks
    for fault, duration_s in ((_black_out(testbed, [host], links), 33),
                              (_pause_daemon(testbed, host), 30),
                              (_black_out(testbed, [host], STORAGE_NETWORKS), 25),
                              (_degrade_links(testbed, host, links, 5000, loss_percent=30), 50),
                              (_degrade_links(testbed, host, DATA_NETWORKS, 1500), 20)):
        _tolerate_fault(testbed, fault, duration_s, may_pause=False)


@define_scenario("nfs-full-export", storage="nfs")
def _exhaust_inodes(testbed: Testbed) -> None:
    """no slot can be won on an export without a free inode, so every host has the long lease"""
    wait_for_short_leases(testbed)
    SERVER.run_script("mkdir /srv/vms/fill; cd /srv/vms/fill; "
                      "seq 70000 | xargs touch 2>/dev/null || true", timeout_s=300)
    wait_until(lambda: all(
        "NOSPC" in str(host["failover"]["long_lease"])
        for host in testbed.query_qfence("host", "list")["hosts"]), "every host names NOSPC", 60)
    SERVER.run_script("cd /srv/vms/fill; rm $(seq 2000)")
    wait_for_short_leases(testbed)
