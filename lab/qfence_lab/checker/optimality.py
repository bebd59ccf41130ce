"""The part of P3 that needs a solver: a lost VM stays queued only if no placement holds it.

The search is exhaustive and shares nothing with the planner. It judges only small runs whose hosts
crash together and stay down, because the evidence then shows the whole problem.
"""

from collections.abc import Iterator

from ..evidence import NS_PER_S
from ..schema import Table
from .capacity import Usage
from .history import History

MAX_VM_COUNT = 12
MAX_STEP_COUNT = 200_000
SETTLING_TIME_NS = 2 * NS_PER_S


def check_optimal_recovery(history: History) -> Iterator[str]:
    evidence = history.evidence
    failed_hosts = _find_failed_hosts(history)
    lost_vms = {row.vm for row in evidence.placements if row.host in failed_hosts}
    if not lost_vms <= evidence.vms.keys() & evidence.final_vms.keys():
        return
    hosts = {name: vm["host"] for name, vm in evidence.final_vms.items() if vm.get("host")}
    if failed_hosts & set(hosts.values()):
        return
    for name in sorted(lost_vms):
        if (evidence.final_vms[name]["state"] != "queued"
                or history.placements_by_vm[name][-1].time_ns > evidence.end_ns - SETTLING_TIME_NS):
            continue
        priority = evidence.vms[name]["priority"]
        names = [name, *(other for other in sorted(lost_vms & hosts.keys())
                         if evidence.vms[other]["priority"] >= priority)]
        search = _Search(history, [host for host in evidence.hosts if host not in failed_hosts],
                         {vm: host for vm, host in hosts.items() if vm not in lost_vms})
        if len(names) <= MAX_VM_COUNT and search.place_vms(
                sorted(names, key=lambda vm: -int(evidence.vms[vm]["memory_mib"]))):
            placement = ", ".join(f"{vm} on {search.hosts[vm]}" for vm in names)
            yield (f"{name} is queued, although it fits beside the recovered VMs of priority "
                   f"{priority} or higher: {placement}")


def _find_failed_hosts(history: History) -> set[str]:
    """Returns the crashed hosts, or none if the run is not one that the search can judge."""
    evidence = history.evidence
    crashes = evidence.get_faults("crash")
    times_ns = [fault["begin_ns"] for fault in crashes]
    failed_hosts = {host for fault in crashes for host in fault["hosts"]}
    is_judged = (
        crashes and 2 * (max(times_ns) - min(times_ns)) <= history.longest_lease_ns
        and all(fault["action"] in ("crash", "end")
                or fault["action"] == "request" and fault["begin_ns"] < min(times_ns)
                for fault in evidence.faults)
        and not evidence.inventory.get("interactive")
        and not evidence.inventory.get("settings", {}).get("preemption")
        and not any(rule["kind"] == "start_after" for rule in evidence.inventory.get("rules", []))
        and not any(row.state == "migrating" for row in evidence.placements)
        and not any(spec.get("spare") for spec in evidence.hosts.values())
        and all(len(history.get_event_times(host, "fenced")) == (host in failed_hosts)
                for host in evidence.hosts))
    return failed_hosts if is_judged else set()


class _Search:
    def __init__(self, history: History, candidates: list[str], hosts: dict[str, str]) -> None:
        self._evidence = history.evidence
        self._candidates = candidates
        self._usage = Usage(history.evidence)
        self._step_count = 0
        self.hosts = hosts
        for name, host in hosts.items():
            self._usage.add_vm(host, name, 1)

    def place_vms(self, names: list[str]) -> bool:
        """Returns False also if MAX_STEP_COUNT steps do not decide it."""
        if not names:
            return True
        name = names[0]
        for host in self._candidates:
            self._step_count += 1
            if (self._step_count <= MAX_STEP_COUNT and self._usage.has_capacity(host, name)
                    and all(self._satisfies_rule(rule, name, host)
                            for rule in self._evidence.inventory.get("rules", []))):
                self.hosts[name] = host
                self._usage.add_vm(host, name, 1)
                if self.place_vms(names[1:]):
                    return True
                self._usage.add_vm(host, name, -1)
                del self.hosts[name]
        return False

    def _satisfies_rule(self, rule: Table, name: str, host: str) -> bool:
        """The rules of a member bind its whole affinity group."""
        group = self._collect_group(name)
        if group.isdisjoint(rule["vms"]):
            return True
        members = set().union(*map(self._collect_group, rule["vms"]))
        peers = members if rule["kind"] == "affinity" else members - group
        peer_hosts = {self.hosts[peer] for peer in peers if peer in self.hosts}
        rack = self._evidence.hosts[host]["rack"]
        return {
            "required_location": host in rule.get("hosts", []) or rack in rule.get("racks", []),
            "affinity": peer_hosts <= {host},
            "host_anti_affinity": host not in peer_hosts,
            "rack_anti_affinity": all(self._evidence.hosts[other]["rack"] != rack
                                      for other in peer_hosts),
        }.get(rule["kind"], True)

    def _collect_group(self, name: str) -> set[str]:
        rules = [rule for rule in self._evidence.inventory.get("rules", [])
                 if rule["kind"] == "affinity"]
        group = {name}
        for _ in rules:
            group.update(*(rule["vms"] for rule in rules if not group.isdisjoint(rule["vms"])))
        return group
