"""Actions of the operator's client: single requests, open-loop load and polling."""

import time

from ..cluster import Cluster
from ..errors import FieldError
from ..host import Host
from ..operator_client import OPERATIONS, send_vm_request
from ..scenario import Scenario
from ..schema import (Field, Table, expect_choice, expect_integer, expect_number, expect_table,
                      list_strings, parse_api_path, parse_one_or_more_strings, parse_string,
                      parse_strings)
from . import FOR_S_FIELD, VIA_FIELD, Fault, register_action

REQUEST_FIELDS = {
    "op": Field(expect_choice(*OPERATIONS)),
    "vm": Field(parse_string, refers_to="vm"),
    "to": Field(parse_string, None, "host"),
    "via": VIA_FIELD,
}
CLIENT_FIELDS = {"via": Field(parse_one_or_more_strings, None, "selector"), "for_s": FOR_S_FIELD}
LOAD_FIELDS = CLIENT_FIELDS | {
    "rate_per_s": Field(expect_number(0.001, 100_000)),
    "zipf": Field(expect_number(0, 100), 1.1),
    "mix": Field(expect_table(dict.fromkeys(OPERATIONS, Field(expect_number(0, 1e9), None))),
                 {"enable": 2, "disable": 1, "relocate": 2}),
    "vms": Field(parse_strings, None, "vm_or_group"),
}
POLL_FIELDS = CLIENT_FIELDS | {
    "client_count": Field(expect_integer(1, 10_000)),
    "interval_ms": Field(expect_number(1, 3_600_000), 1000),
    "path": Field(parse_api_path, "/v1/status"),
}


def choose_via(cluster: Cluster, via: str | list[str]) -> Host:
    """Draws one of the selected hosts; one whose daemon runs, if there is any."""
    hosts = [cluster.hosts[name] for name in cluster.resolve_selectors(list_strings(via))]
    return cluster.random.choice([host for host in hosts if host.get_processes("daemon")] or hosts)


def compute_rate_per_s(arguments: Table) -> float:
    """`arguments` are those of a load or a poll."""
    return float(arguments.get("rate_per_s")
                 or 1000 * arguments["client_count"] / arguments["interval_ms"])


def _validate_request(arguments: Table, scenario: Scenario) -> None:
    if "to" in arguments and arguments["op"] not in ("relocate", "migrate"):
        raise FieldError(f"op = \"{arguments['op']}\" takes no destination", "to")


def _validate_load(arguments: Table, scenario: Scenario) -> None:
    if not sum(arguments["mix"].values()):
        raise FieldError("expected at least one positive weight", "mix")
    if not scenario.vms:
        raise FieldError("the scenario has no VM to send requests for", "vms")


@register_action("request", REQUEST_FIELDS, _validate_request)
async def send_request(cluster: Cluster, fault: Fault) -> None:
    via = choose_via(cluster, fault.row["via"])
    fields = {"via": via.name, **fault.select_keys("op", "vm"), "to": fault.row.get("to")}
    fault.completion = cluster.requests.start_task(send_vm_request(
        cluster.client, via.api_address, cluster.work_directory / "lab-requests.jsonl", fields))


@register_action("load", LOAD_FIELDS, _validate_load)
async def start_load(cluster: Cluster, fault: Fault) -> None:
    scenario = cluster.scenario
    vms = scenario.resolve_vms(fault.row.get("vms", scenario.known_names["vm"]))
    await _start_clients(cluster, fault, {"vms": vms})


@register_action("poll", POLL_FIELDS)
async def start_polling(cluster: Cluster, fault: Fault) -> None:
    await _start_clients(cluster, fault, {"rate_per_s": compute_rate_per_s(fault.row)})


async def _start_clients(cluster: Cluster, fault: Fault, parameters: Table) -> None:
    load = fault.row | parameters
    via = cluster.resolve_selectors(list_strings(load.get("via", "all")))
    await cluster.load_pool.reserve_workers(load["rate_per_s"])
    await cluster.load_pool.start_load(load | {
        "command": load["action"], "seed": f"{cluster.scenario.seed} {load['event_index']}",
        "via": via, "addresses": {name: cluster.hosts[name].api_address for name in via},
        "start_ns": time.monotonic_ns()})
