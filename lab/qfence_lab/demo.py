"""Cuts off the leader's rack, and shows the recovery."""

import asyncio
from pathlib import Path

from .checker.history import History
from .checker.outages import find_outages
from .console import Console
from .evidence import Evidence
from .fleet import (FULL_HOSTS_PER_RACK, choose_hosts_per_rack, make_event, make_fleet,
                    make_small_fleet)
from .http_client import Exchange
from .lab import Lab
from .limits import count_cores
from .runner import run_scenario
from .scenario_parser import parse_scenario
from .schema import Table


def run_demo(hypervisor: str, output_directory: Path, console: Console) -> Evidence:
    document = _make_libvirt_demo() if hypervisor == "libvirt" else _make_rack_demo(console)
    scenario = parse_scenario(document)
    settings = (f"a lease of {scenario.lease_ms / 1000:g} s" if "lease_ms" in scenario.settings
                else "default settings")
    console.report_progress(
        f"{len(scenario.hosts)} hosts in {len(document['hosts'])} racks run {len(scenario.vms):,} "
        f"VMs, with {settings}. The leader's rack will be cut off.\n"
        "Storage accepts every write, so only self-fencing prevents a second writer.\n")
    evidence = run_scenario(scenario, output_directory, console,
                            lambda lab: _report_status_changes(lab, console))
    _report_timeline(evidence, console)
    return evidence


def _make_rack_demo(console: Console) -> Table:
    hosts_per_rack = choose_hosts_per_rack()
    if hosts_per_rack < FULL_HOSTS_PER_RACK:
        console.report_progress(f"This machine ({count_cores()} cores) is too small for 80 hosts "
                                "and 3,200 VMs, so the demo runs a smaller cluster.")
    return make_fleet(hosts_per_rack, lease_ms=None) | {"duration_s": 20, "events": [
        make_event(0.5, "load", rate_per_s=20, vms=["dev"], for_s=18),
        make_event(2, "partition", hosts=["leader-rack"], storage=True)]}


def _make_libvirt_demo() -> Table:
    return make_small_fleet(rack_count=3, hypervisor="libvirt") | {
        "vms": [{"name": "guest", "count": 3, "memory_mib": 16, "vcpus": 1}], "duration_s": 30,
        "events": [make_event(2, "partition", hosts=["leader-rack"])]}


async def _report_status_changes(lab: Lab, console: Console) -> None:
    cluster = lab.cluster
    lost_hosts = cluster.resolve_selectors(["leader-rack"])
    observer = next(host for host in cluster.hosts.values() if host.name not in lost_hosts)
    previous_text = ""
    while True:
        exchange = await cluster.client.send_request(
            observer.api_address, Exchange("GET", "/v1/status?stale=true"))
        if exchange.is_ok and (text := _describe_status(exchange.parse_body())) != previous_text:
            console.report_at(lab.get_elapsed_s(), text)
            previous_text = text
        await asyncio.sleep(0.25)


def _describe_status(status: Table) -> str:
    def describe_counts(counts: Table) -> str:
        return ", ".join(f"{count} {state}" for state, count in counts.items()
                         if count and state not in ("total", "link_down"))
    return (f"leader {status['quorum']['leader'] or 'none'}; "
            f"hosts: {describe_counts(status['host_counts'])}; "
            f"lost VMs: {describe_counts(status['recovery']) or 'none'}")


def _report_timeline(evidence: Evidence, console: Console) -> None:
    def list_event_times(event: str) -> list[int]:
        return [row["time_ns"] for row in evidence.get_host_events(event)]

    outages = find_outages(History(evidence))
    fault_s = evidence.get_offset_s(evidence.get_faults("partition")[0]["begin_ns"])
    milestones = {
        "a new leader is elected": list_event_times("elected"),
        "the cut-off hosts pause their VMs": list_event_times("frozen"),
        "the cut-off hosts kill their VMs": list_event_times("lease_lost"),
        "the majority revokes their leases": list_event_times("revoked"),
        "the old instances write for the last time":
            [outage.old.last_activity_ns for outage in outages],
        "the lease deadlines pass": [outage.deadline_ns for outage in outages],
        "the hosts are declared fenced": list_event_times("fenced"),
        "the new instances write for the first time":
            [outage.new.write_times_ns[0] for outage in outages if outage.new],
    }
    console.report_progress("\ntimeline, in seconds after the cut")
    for first_ns, last_ns, text in sorted((min(times), max(times), text)
                                          for text, times in milestones.items() if times):
        console.report_progress(f"{evidence.get_offset_s(first_ns) - fault_s:8.3f} to "
                                f"{evidence.get_offset_s(last_ns) - fault_s:6.3f}  {text}")
