"""Actions that qfence-labnet applies."""

from ..cluster import Cluster
from ..errors import FieldError
from ..scenario import Scenario
from ..schema import (Field, Table, expect_array, expect_choice, expect_integer, expect_number,
                      parse_boolean, parse_string)
from . import FOR_S_FIELD, HOSTS_FIELD, Fault, register_action

RETRANSMISSION_TIMEOUT_MS = 200
COMMON_FIELDS = {
    "hosts": HOSTS_FIELD,
    "links": Field(expect_array(expect_integer(0, 3), allow_empty=False), None),
    "for_s": FOR_S_FIELD,
}
PARTITION_FIELDS = {
    "peers": Field(expect_array(parse_string), None, "selector"),
    "one_way": Field(parse_boolean, False),
    "storage": Field(parse_boolean, False),
}
DEGRADE_FIELDS = {
    "delay_ms": Field(expect_number(0, 600_000), 0),
    "jitter_ms": Field(expect_number(0, 600_000), 0),
    "loss_percent": Field(expect_number(0, 100), 0),
    "hold": Field(parse_boolean, None),
    "includes_storage": Field(parse_boolean, None),
}
SATURATE_FIELDS = {
    "link_mbit_s": Field(expect_number(0.01, 1_000_000)),
    "buffer_ms": Field(expect_number(1, 600_000)),
    "direction": Field(expect_choice("out", "in", "both"), None),
}


def _validate_links(arguments: Table, scenario: Scenario) -> None:
    if max(arguments.get("links", [0])) >= scenario.link_count:
        raise FieldError(f"expected indexes below link_count={scenario.link_count}", "links")


@register_action("blackout", COMMON_FIELDS, _validate_links)
@register_action("degrade", COMMON_FIELDS | DEGRADE_FIELDS, _validate_links,
                 lambda arguments: ["storage_proxy"] if arguments.get("includes_storage") else [])
@register_action("saturate", COMMON_FIELDS | SATURATE_FIELDS, _validate_links)
@register_action("hold_writes", {"hosts": HOSTS_FIELD, "for_s": FOR_S_FIELD},
                 list_features=lambda arguments: ["storage_proxy"])
async def apply_network_fault(cluster: Cluster, fault: Fault) -> None:
    fault_id = fault.row["event_index"]
    await cluster.network.send_command(fault.row["action"], id=fault_id, **fault.select_keys(
        "hosts", "links", *PARTITION_FIELDS, *DEGRADE_FIELDS, *SATURATE_FIELDS))
    delay_ms = sum(fault.select_keys("delay_ms", "jitter_ms", "buffer_ms").values())
    if fault.row.get("loss_percent"):
        delay_ms += 2 * delay_ms + RETRANSMISSION_TIMEOUT_MS
    cluster.network.added_delays_s[fault_id] = delay_ms / 1000

    async def end_fault() -> None:
        cluster.network.added_delays_s.pop(fault_id, None)
        await cluster.network.send_command("end", id=fault_id)
    fault.end = end_fault


@register_action("partition", COMMON_FIELDS | PARTITION_FIELDS, _validate_links,
                 lambda arguments: ["storage_proxy"] if arguments["storage"] else [])
async def partition_hosts(cluster: Cluster, fault: Fault) -> None:
    hosts = set(fault.row["hosts"])
    peers = fault.row.get("peers", cluster.resolve_selectors(["all"]))
    fault.row["peers"] = [name for name in peers if name not in hosts]
    await apply_network_fault(cluster, fault)
    if fault.row["storage"]:
        await cluster.block_service.wait_for_received_writes()


@register_action("heal", {})
async def heal_network(cluster: Cluster, fault: Fault) -> None:
    cluster.network.added_delays_s.clear()
    await cluster.network.send_command("heal")
