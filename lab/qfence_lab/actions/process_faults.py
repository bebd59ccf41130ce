"""Actions that kill, pause and start processes."""

import asyncio
import signal

from ..cluster import Cluster
from ..errors import FieldError
from ..preload import discard_unsynchronized_writes
from ..processes import get_process_state, send_signal, wait_for_state
from ..scenario import Scenario
from ..schema import Field, Table, expect_choice, parse_boolean, parse_strings
from . import FOR_S_FIELD, HOSTS_FIELD, Fault, register_action

TARGET_FIELD = Field(expect_choice("host", "daemon", "watchdog"), "host")


def _validate_crash(arguments: Table, _: Scenario) -> None:
    if arguments.get("silent") and arguments["target"] != "host":
        raise FieldError(f"needs target=host, not target={arguments['target']}", "silent")


def _list_crash_features(arguments: Table) -> list[str]:
    return (["preload"] * (arguments["target"] == "host")
            + ["storage_proxy"] * arguments.get("silent", False))


@register_action(
    "crash", {"hosts": HOSTS_FIELD, "target": TARGET_FIELD, "silent": Field(parse_boolean, None)},
    _validate_crash, _list_crash_features)
async def crash_hosts(cluster: Cluster, fault: Fault) -> None:
    if fault.row["target"] == "host":
        await cluster.power_off(fault.hosts, fault.row.get("silent", False))
        await asyncio.gather(*(asyncio.to_thread(discard_unsynchronized_writes, host)
                               for host in fault.hosts))
    elif fault.row["target"] == "daemon":
        await cluster.kill_processes(fault.hosts, "daemon")
    else:
        watchdogs = [process for host in fault.hosts for process in host.get_processes("watchdog")]
        for watchdog in watchdogs:
            watchdog.send_signal(signal.SIGKILL)
        for watchdog in watchdogs:
            await watchdog.wait_for_exit()
        await cluster.wait_for_resets()


@register_action(
    "restart",
    {"hosts": HOSTS_FIELD,
     "disk": Field(expect_choice("keep", "empty", "stale", "rollback", "corrupt"), "keep")},
    list_features=lambda arguments: (
        ["stale_state"] if arguments["disk"] in ("stale", "rollback") else []))
async def restart_hosts(cluster: Cluster, fault: Fault) -> None:
    await cluster.wait_for_resets()
    hosts = [host for host in fault.hosts if not host.is_up and host.is_member]
    await asyncio.gather(*(host.replace_state(fault.row["disk"]) for host in hosts))
    await cluster.power_on(hosts)
    fault.row["started"] = [host.name for host in hosts]


@register_action("pause", {"hosts": HOSTS_FIELD, "target": TARGET_FIELD, "for_s": FOR_S_FIELD})
async def pause_hosts(cluster: Cluster, fault: Fault) -> None:
    resume_functions = [host.pause(fault.row["target"]) for host in fault.hosts]
    for host in fault.hosts:
        for process in host.get_processes(fault.row["target"]):
            # D: a parent waits in vfork for a child that was stopped before its exec.
            await wait_for_state(process.pid, "TtDZX")

    async def resume_hosts() -> None:
        for resume in resume_functions:
            resume()
    fault.end = resume_hosts


@register_action("kill_vm", {"vms": Field(parse_strings, refers_to="vm_or_group")})
async def kill_vms(cluster: Cluster, fault: Fault) -> None:
    names = set(cluster.scenario.resolve_vms(fault.row["vms"]))
    victims = [(host, name, pid) for host in cluster.hosts.values()
               for name, pid in cluster.hypervisor.list_vms(host) if name in names]
    async with cluster.network.report_vm_exits(
            pid for host, _, pid in victims
            if host.watchdog and get_process_state(host.watchdog.pid) == "T"):
        for _, _, pid in victims:
            send_signal(pid, signal.SIGKILL)
        for _, _, pid in victims:
            await wait_for_state(pid, "ZX")
    fault.row["killed"] = [name for _, name, _ in victims]


@register_action("shutdown", {"hosts": HOSTS_FIELD})
async def shut_down_hosts(cluster: Cluster, fault: Fault) -> None:
    for host in fault.hosts:
        for daemon in host.get_processes("daemon"):
            host.sample_usage()
            host.leaving_daemon = daemon
            daemon.send_signal(signal.SIGUSR1)
