"""Actions on the speed at which a host launches stand-in VMs."""

from ..cluster import Cluster
from ..errors import FieldError
from ..scenario import Scenario
from ..schema import Field, Table, parse_launch_ms
from . import FOR_S_FIELD, HOSTS_FIELD, Fault, register_action


def check_launch_time(table: Table, scenario: Scenario) -> None:
    if table["launch_ms"] and scenario.hypervisor != "simvm":
        raise FieldError(f"needs hypervisor=simvm, not hypervisor={scenario.hypervisor}",
                         "launch_ms")


@register_action(
    "slow_launches",
    {"hosts": HOSTS_FIELD, "launch_ms": Field(parse_launch_ms), "for_s": FOR_S_FIELD},
    check_launch_time)
async def slow_down_launches(_: Cluster, fault: Fault) -> None:
    for host in fault.hosts:
        host.set_launch_time(fault.row["launch_ms"])

    async def restore_launch_times() -> None:
        for host in fault.hosts:
            host.set_launch_time(host.spec.launch_ms)
    fault.end = restore_launch_times
