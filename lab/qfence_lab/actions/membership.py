"""Actions that change the set of voters, one host at a time."""

import asyncio
import json
import time
from collections.abc import Awaitable, Callable

from ..cluster import Cluster
from ..founding import describe_host
from ..host import Host
from ..http_client import Exchange
from ..json_lines import append_row
from ..schema import Table
from ..toml_files import format_toml
from . import HOSTS_FIELD, VIA_FIELD, Fault, register_action
from .operations import send_operation

_CLI_RESULTS = {0: "ok", 3: "unknown"}  # By exit status.
REMOVAL_TIMEOUT_S = 120


@register_action("add_host", {"hosts": HOSTS_FIELD})
async def add_hosts(cluster: Cluster, fault: Fault) -> None:
    _change_each_host(cluster, fault, _add_host)


@register_action("remove_host", {"hosts": HOSTS_FIELD, "via": VIA_FIELD})
async def remove_hosts(cluster: Cluster, fault: Fault) -> None:
    _change_each_host(cluster, fault, _remove_host)


def _change_each_host(cluster: Cluster, fault: Fault,
                      change: Callable[[Cluster, Fault, Host], Awaitable[Table]]) -> None:
    async def change_all() -> Table:
        for host in fault.hosts:
            if (row := await change(cluster, fault, host))["result"] != "ok":
                break
        return row
    fault.completion = cluster.requests.start_task(change_all())


async def _add_host(cluster: Cluster, fault: Fault, host: Host) -> Table:
    invoke_ns = time.monotonic_ns()
    table = describe_host(cluster, host)
    status, output = await cluster.run_cli(
        "host", "add", host.name, "--rack", host.spec.rack, "--api-address", host.api_address,
        "--address", ",".join(table["addresses"]), "--memory-mib", host.spec.memory_mib,
        "--vcpus", host.spec.vcpus, "--json")
    if status == 0:
        status, output = await cluster.run_cli("host", "join", json.loads(output)["token"],
                                               "--directory", host.directory)
        if host.is_member:
            options = {"api_listen": host.api_address, **table["daemon"]}
            host.config_path.write_text(format_toml(options))
            await cluster.power_on([host])
    row = {"invoke_ns": invoke_ns, "complete_ns": time.monotonic_ns(), "host": host.name,
           **fault.select_keys("event_index", "action"),
           "result": _CLI_RESULTS.get(status, "refused"), "message": output}
    append_row(cluster.operation_log_path, row)
    return row


async def _remove_host(cluster: Cluster, fault: Fault, host: Host) -> Table:
    path = f"/v1/hosts/{host.name}"
    deadline_s = time.monotonic() + REMOVAL_TIMEOUT_S
    while True:  # Each step is refused until the previous one has taken effect.
        for exchange in (Exchange("POST", f"{path}/drain", {"force": True}),
                         Exchange("POST", f"{path}/retire"), Exchange("DELETE", path)):
            row = await send_operation(cluster, fault, exchange)
        if row.get("error") in (None, "not_found") or time.monotonic() > deadline_s:
            return row
        await asyncio.sleep(1)
