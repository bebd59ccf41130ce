"""Draws a scenario of random, overlapping faults from a seed."""

import random
from collections.abc import Callable

from .fleet import make_event
from .scenario import LEADER_SELECTORS, Scenario
from .scenario_parser import parse_scenario
from .schema import Table

# The run ends with every fault healed for this many leases, or for a third of its duration.
SETTLING_LEASE_COUNT = 4


def add_random_events(document: Table, mean_interval_s: float, rate_per_s: float) -> Table:
    scenario = parse_scenario(document)
    settling_s = min(SETTLING_LEASE_COUNT * scenario.lease_ms / 1000, scenario.duration_s / 3)
    heal_s = round(scenario.duration_s - settling_s, 3)
    load = make_event(0, "load", rate_per_s=rate_per_s, zipf=1.1, for_s=heal_s + settling_s / 2,
                      mix={"enable": 4, "disable": 2, "relocate": 3, "migrate": 1})
    faults = _FaultGenerator(scenario, heal_s).draw_events(mean_interval_s)
    return document | {"events": [
        load, *sorted(faults, key=lambda event: float(event["at_s"])), make_event(heal_s, "heal"),
        make_event(heal_s, "restart", hosts=["all"]),
        make_event(heal_s + settling_s / 4, "restart", hosts=["all"])]}


class _FaultGenerator:
    def __init__(self, scenario: Scenario, heal_s: float) -> None:
        self._scenario = scenario
        self._heal_s = heal_s
        self._lease_s = scenario.lease_ms / 1000
        self._random = random.Random(scenario.seed)
        self._racks = list(dict.fromkeys(host.rack for host in scenario.hosts))
        # A cold start tolerates old or empty disks on a quarter of the voters, so on one rack.
        self._disk_loss_rack = self._random.choice(self._racks)
        self._events: list[Table] = []
        self._at_s = 0.0
        self._for_s = 0.0

    def draw_events(self, mean_interval_s: float) -> list[Table]:
        weights: dict[Callable[[], None], int] = {
            self._add_crash: 8, self._add_disk_loss: 4, self._add_pause: 6, self._add_partition: 8,
            self._add_congestion: 6, self._add_machine_fault: 4, self._add_vm_kill: 2,
            self._add_storage_fault: 2, self._add_maintenance: 2, self._add_global_fault: 1}
        while True:
            self._at_s += mean_interval_s * self._random.uniform(0, 2)
            if self._at_s > self._heal_s - 0.1:
                return self._events
            # Short, near the deadline, or long enough for a recovery.
            lease_count = self._random.uniform(
                *self._random.choice([(0.02, 0.5), (0.75, 1.15), (1.2, 2)]))
            self._for_s = round(min(lease_count * self._lease_s, self._heal_s - self._at_s), 3)
            self._random.choices(list(weights), list(weights.values()))[0]()

    def _add_crash(self) -> None:
        hosts = self._draw_hosts()
        self._add_start("crash", hosts=hosts, target=self._draw_target())
        self._add_restart(hosts)

    def _add_disk_loss(self) -> None:
        names = [host.name for host in self._scenario.hosts if host.rack == self._disk_loss_rack]
        hosts = self._random.sample(names, self._random.randint(1, len(names)))
        self._add_start("crash", hosts=hosts, target=self._random.choice(["host", "daemon"]))
        self._add_restart(hosts, disk=self._random.choice(["empty", "stale", "corrupt"]))

    def _add_pause(self) -> None:
        hosts = self._draw_hosts()
        self._add_timed("pause", hosts=hosts, target=self._draw_target())
        self._add_restart(hosts)

    def _add_partition(self) -> None:
        hosts, peers = self._draw_hosts(), self._draw_hosts()
        other_racks = [rack for rack in self._racks if rack not in hosts]
        variants: list[Table] = [
            {"hosts": hosts}, {"hosts": hosts, "storage": True}, {"hosts": hosts, "one_way": True},
            {"hosts": hosts, "peers": peers},
            {"hosts": other_racks, "peers": hosts, "one_way": True}]
        self._add_timed("partition", **self._random.choice(variants))

    def _add_congestion(self) -> None:
        randint = self._random.randint
        variants: dict[str, Table] = {
            "blackout": {},
            "degrade": {"delay_ms": randint(0, self._scenario.lease_ms // 8),
                        "jitter_ms": randint(0, 200), "loss_percent": randint(0, 30)},
            "saturate": {"link_mbit_s": 1000, "buffer_ms": randint(300, 2000)}}
        action = self._random.choice(list(variants))
        self._add_timed(action, hosts=self._draw_hosts(), **variants[action])

    def _add_machine_fault(self) -> None:
        mode = self._random.choice(["stall", "full", "failing", None])
        if mode:
            self._add_timed("disk_fault", hosts=self._draw_hosts(), mode=mode)
        else:
            self._add_timed("step_clock", hosts=self._draw_hosts(),
                            offset_s=self._random.randint(-86_400, 86_400))

    def _add_vm_kill(self) -> None:
        self._add_start("kill_vm",
                        vms=[vm.name for vm in self._random.choices(self._scenario.vms, k=5)])

    def _add_storage_fault(self) -> None:
        hosts = self._draw_hosts()
        variants: dict[str, Table] = {
            "crash_storage": {}, "partition": {"hosts": hosts, "peers": [], "storage": True}}
        if self._scenario.storage["mode"] == "enforce":  # Only epochs can stop a held write.
            variants["hold_writes"] = {"hosts": hosts}
        action = self._random.choice(list(variants))
        self._add_timed(action, **variants[action])

    def _add_maintenance(self) -> None:
        hosts = [self._random.choice(self._scenario.hosts).name]
        action, inverse = self._random.choice([("drain", "undrain"), ("shutdown", "restart")])
        self._add_start(action, hosts=hosts)
        self._events.append(make_event(self._at_s + self._for_s, inverse, hosts=hosts))

    def _add_global_fault(self) -> None:
        target = self._random.choice(["host", "daemon", None])
        if target:
            self._add_start("crash", hosts=["all"], target=target)
            self._add_restart(["all"])
        else:
            self._add_timed("blackout", hosts=["all"])

    def _draw_hosts(self) -> list[str]:
        voters = [voter.name for voter in self._scenario.voters]
        return self._random.choice([
            ["leader"], ["leader-rack"], [self._random.choice(self._racks)],
            *(self._random.sample(voters, max(count, 1)) for count in (1, 1, len(voters) // 10))])

    def _draw_target(self) -> str:
        return self._random.choice(["host", "host", "daemon", "watchdog"])

    def _add_start(self, action: str, **arguments: object) -> None:
        self._events.append(make_event(self._at_s, action, **arguments))

    def _add_timed(self, action: str, **arguments: object) -> None:
        self._add_start(action, for_s=self._for_s, **arguments)

    def _add_restart(self, hosts: list[str], disk: str = "keep") -> None:
        # By then, a leader selector names other hosts.
        hosts = ["all"] if hosts[0] in LEADER_SELECTORS else hosts
        self._events.append(make_event(self._at_s + self._for_s, "restart", hosts=hosts, disk=disk))
