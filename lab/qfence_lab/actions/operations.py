"""Operator actions on hosts, rules and the cluster. Their outcomes go to operations.jsonl."""

import asyncio

from ..cluster import Cluster
from ..http_client import Exchange
from ..operator_client import send_recorded
from ..scenario_parser import SETTING_FIELDS
from ..schema import (Field, Table, expect_choice, parse_any_table, parse_api_path, parse_boolean,
                      parse_name)
from . import HOSTS_FIELD, VIA_FIELD, Fault, register_action
from .vm_requests import choose_via

CLUSTER_FIELDS = {"via": VIA_FIELD}
HOST_FIELDS = CLUSTER_FIELDS | {"hosts": HOSTS_FIELD}
RULE_FIELDS = CLUSTER_FIELDS | {"name": Field(parse_name), "rule": Field(parse_any_table, None)}
API_FIELDS = CLUSTER_FIELDS | {
    "method": Field(expect_choice("GET", "POST", "PUT", "PATCH", "DELETE")),
    "path": Field(parse_api_path),
    "body": Field(parse_any_table, None),
}


@register_action("drain", HOST_FIELDS | {"force": Field(parse_boolean, True)})
@register_action("undrain", HOST_FIELDS)
@register_action("confirm_off", HOST_FIELDS)
async def change_hosts(cluster: Cluster, fault: Fault) -> None:
    verb = fault.row["action"].replace("_", "-")
    body = {"force": True} if fault.row.get("force") else None
    _start_operations(cluster, fault, [Exchange("POST", f"/v1/hosts/{host.name}/{verb}", body)
                                       for host in fault.hosts])


@register_action("disarm", CLUSTER_FIELDS)
@register_action("arm", CLUSTER_FIELDS)
async def change_arming(cluster: Cluster, fault: Fault) -> None:
    _start_operations(cluster, fault, [Exchange("POST", f"/v1/cluster/{fault.row['action']}")])


@register_action("set", CLUSTER_FIELDS | SETTING_FIELDS)
async def change_settings(cluster: Cluster, fault: Fault) -> None:
    settings = fault.select_keys(*SETTING_FIELDS)
    _start_operations(cluster, fault, [Exchange("PATCH", "/v1/settings", settings)])


@register_action("rule", RULE_FIELDS)
async def change_rule(cluster: Cluster, fault: Fault) -> None:
    rule = fault.row.get("rule")
    _start_operations(cluster, fault, [
        Exchange("DELETE" if rule is None else "PUT", f"/v1/rules/{fault.row['name']}", rule)])


@register_action("api", API_FIELDS)
async def call_api(cluster: Cluster, fault: Fault) -> None:
    row = fault.row
    _start_operations(cluster, fault, [Exchange(row["method"], row["path"], row.get("body"))])


async def send_operation(cluster: Cluster, fault: Fault, exchange: Exchange) -> Table:
    via = choose_via(cluster, fault.row["via"])
    return await send_recorded(
        cluster.client, via.api_address, exchange, cluster.operation_log_path,
        {**fault.select_keys("event_index", "action"), "via": via.name, "method": exchange.method,
         "path": exchange.path})


def _start_operations(cluster: Cluster, fault: Fault, exchanges: list[Exchange]) -> None:
    """Sends `exchanges` concurrently. The fault's completion is the first failure, if any."""
    async def send_all() -> Table:
        rows: list[Table] = await asyncio.gather(
            *(send_operation(cluster, fault, exchange) for exchange in exchanges))
        return next((row for row in rows if row["result"] != "ok"), rows[-1])
    fault.completion = cluster.requests.start_task(send_all())
