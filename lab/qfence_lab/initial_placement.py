"""Turns each VM group's initial_hosts into one host for each VM."""

from collections import deque
from collections.abc import Callable
from itertools import groupby

from .scenario import Scenario


def assign_initial_hosts(scenario: Scenario,
                         resolve_selectors: Callable[[list[str]], list[str]]) -> dict[str, str]:
    """Omits a VM for which none of its initial_hosts has capacity; the planner places it."""
    free = {host.name: (host.memory_mib, host.vcpus)
            for host in scenario.hosts if not host.is_spare}
    assignments = {}
    for _, group in groupby(scenario.vms, key=lambda vm: vm.group):
        vms = list(group)
        memory_mib, vcpus = vms[0].fields["memory_mib"], vms[0].fields["vcpus"]
        hosts = deque(name for name in resolve_selectors(vms[0].initial_hosts) if name in free)
        pending = deque(vms)
        while hosts and pending:
            host = hosts.popleft()
            remainder = (free[host][0] - memory_mib, free[host][1] - vcpus)
            if min(remainder) >= 0:
                free[host] = remainder
                assignments[pending.popleft().name] = host
                hosts.append(host)
    return assignments
