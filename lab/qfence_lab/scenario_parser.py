"""Validates scenario files and single events."""

from collections import Counter
from collections.abc import Mapping
from pathlib import Path

from .actions import load_actions
from .actions.launch_faults import check_launch_time
from .boot_load import BOOT_LOADS, BootLoad
from .errors import FieldError
from .scenario import LEADER_SELECTORS, WITNESS_NAME, Event, HostSpec, Scenario, VmSpec
from .schema import (MAX_DURATION_S, Field, Table, expect_array, expect_choice, expect_integer,
                     expect_number, expect_table, list_strings, parse_any_table, parse_boolean,
                     parse_duration_s, parse_launch_ms, parse_name, parse_nested, parse_string,
                     parse_table, suggest_name)
from .toml_files import load_toml

MAX_HOST_COUNT = 4_000
MAX_VM_COUNT = 400_000
_parse_count = expect_integer(0, 2**31 - 1)

SETTING_FIELDS = {
    "trust_intact_disks": Field(parse_boolean, None),
    "lease_ms": Field(expect_integer(2_000, 100_000), None),
    "failover_delay_ms": Field(expect_integer(0, 100_000), None),
    "on_lease_loss": Field(expect_choice("kill", "pause"), None),
    "renewal_mode": Field(expect_choice("automatic", "all_to_all", "aggregated"), None),
    **dict.fromkeys(["admission_control", "preemption", "auto_rebalance", "boot_admission"],
                    Field(parse_boolean, None)),
    **dict.fromkeys(["max_starts_per_host", "max_starts_per_cluster", "boot_window_ms",
                     "io_drain_ms", "migration_bandwidth_mib_s", "migration_timeout_ms",
                     "max_migrations_per_host", "max_migrations_per_cluster", "failback_delay_ms",
                     "service_link_timeout_ms", "max_boots_per_datastore",
                     "recovery_objective_ms"],
                    Field(_parse_count, None)),
    "service_links": Field(expect_array(expect_integer(0, 3), allow_empty=False), None),
}
SIZE_FIELDS = {
    "memory_mib": Field(expect_integer(1, 2**40)),
    "vcpus": Field(expect_integer(1, 2**31 - 1)),
}
HOST_FIELDS = {
    "rack": Field(parse_name),
    "count": Field(expect_integer(1, MAX_HOST_COUNT), 1),
    **SIZE_FIELDS,
    "spare": Field(parse_boolean, False),
    "launch_ms": Field(parse_launch_ms, 0),
    "device_timeout_s": Field(expect_integer(0, 60), 0),
}
VM_FIELDS = {
    "name": Field(parse_name),
    "count": Field(expect_integer(1, MAX_VM_COUNT), 1),
    **SIZE_FIELDS,
    "priority": Field(expect_integer(0, 1000), 500),
    "boot_ms": Field(expect_integer(0, 3_600_000), 0),
    "boot_load": Field(expect_choice(*BOOT_LOADS), None),
    "boot_load_stride": Field(expect_integer(1, 100), 1),
    "write_interval_ms": Field(expect_integer(1, 3_600_000), 250),
    "initial_hosts": Field(expect_array(parse_string), [], "selector"),
    **dict.fromkeys(["enabled", "ha", "storage_enforces_epochs", "live_migration"],
                    Field(parse_boolean, None)),
    **dict.fromkeys(["max_restart", "max_relocate", "shutdown_timeout_ms"],
                    Field(_parse_count, None)),
}
SECTION_FIELDS = {
    "cluster": {
        **SETTING_FIELDS,
        "witness": Field(parse_boolean, False),
        "link_count": Field(expect_integer(1, 4), 1),
        "hypervisor": Field(expect_choice("simvm", "libvirt"), "simvm"),
    },
    "storage": {
        "mode": Field(expect_choice("enforce", "audit"), "enforce"),
        "shard_count": Field(expect_integer(1, 64), None),
        "max_bytes_per_s": Field(expect_integer(0, 2**50), None),
        "max_requests_per_s": Field(expect_integer(0, 2**30), None),
        "queue_order": Field(expect_choice("fair", "fifo"), None),
        "added_latency_us": Field(expect_integer(0, 1_000_000), None),
    },
}
DOCUMENT_FIELDS = {
    "seed": Field(expect_integer(-2**63, 2**64 - 1), 0),
    "duration_s": Field(parse_duration_s),
    **{name: Field(expect_table(fields), parse_table({}, fields))
       for name, fields in SECTION_FIELDS.items()},
    "daemon": Field(parse_any_table, {}),
    "hosts": Field(expect_array(expect_table(HOST_FIELDS), allow_empty=False)),
    "vms": Field(expect_array(expect_table(VM_FIELDS)), []),
    "rules": Field(expect_array(parse_any_table), []),
    "events": Field(expect_array(parse_any_table), []),
}
_REFERENCE_NOUNS = {"selector": "host selector", "host": "host", "vm": "VM",
                    "vm_or_group": "VM or VM group"}


def load_scenario(path: Path) -> Scenario:
    return load_toml(path, parse_scenario)


def parse_scenario(document: Table) -> Scenario:
    values = parse_table(document, DOCUMENT_FIELDS)
    cluster = values["cluster"]
    if cluster["link_count"] > 1:
        cluster = {"service_links": list(range(cluster["link_count"])), **cluster}
    witnesses = [HostSpec(WITNESS_NAME)] if cluster["witness"] else []
    scenario = Scenario(
        document=document, seed=values["seed"], duration_s=values["duration_s"],
        settings={key: value for key, value in cluster.items() if key in SETTING_FIELDS},
        storage=values["storage"], link_count=cluster["link_count"],
        hypervisor=cluster["hypervisor"], daemon_options=values["daemon"],
        voters=_expand_hosts(values["hosts"]) + witnesses, vms=_expand_vms(values["vms"]),
        rules=values["rules"])
    for index, table in enumerate(values["hosts"]):
        parse_nested(lambda hosts: check_launch_time(hosts, scenario), table, "hosts", index)
    for index, group in enumerate(values["vms"]):
        parse_nested(lambda table: _check_references(table, VM_FIELDS, scenario),
                     group, "vms", index)
    for index, rule in enumerate(scenario.rules):
        parse_nested(parse_name, rule.get("name"), "rules", index, "name")
    for index, event_table in enumerate(values["events"]):
        event = parse_nested(lambda table: parse_event(table, index, scenario),
                             event_table, "events", index)
        if event.at_s > scenario.duration_s:
            raise FieldError(f"{event.at_s} exceeds duration_s={scenario.duration_s}",
                             "events", index, "at_s")
        scenario.events.append(event)
    return scenario


def parse_event(table: Table, event_index: int, scenario: Scenario) -> Event:
    actions = load_actions()
    if "action" not in table:
        raise FieldError("required key is missing", "action")
    name = parse_nested(expect_choice(*actions), table["action"], "action")
    fields = {"at_s": Field(expect_number(0, MAX_DURATION_S)), "action": Field(parse_string),
              **actions[name].fields}
    arguments = parse_table(table, fields)
    _check_references(arguments, fields, scenario)
    if validate := actions[name].validate:
        validate(arguments, scenario)
    return Event(event_index, arguments.pop("at_s"), arguments.pop("action"), arguments)


def _check_references(values: Table, fields: Mapping[str, Field], scenario: Scenario) -> None:
    for key, value in values.items():
        if kind := fields[key].refers_to:
            known_names = scenario.known_names[kind]
            for name in list_strings(value):
                if name not in known_names:
                    raise FieldError(f"unknown {_REFERENCE_NOUNS[kind]} {name!r:.80}"
                                     + suggest_name(name, known_names), key)


def _expand_hosts(tables: list[Table]) -> list[HostSpec]:
    _check_total_count(tables, "hosts", MAX_HOST_COUNT)
    hosts = []
    rack_sizes: Counter[str] = Counter()
    for table in tables:
        rack = table["rack"]
        for _ in range(table["count"]):
            rack_sizes[rack] += 1
            hosts.append(HostSpec(f"{rack}-h{rack_sizes[rack]}", rack, table["memory_mib"],
                                  table["vcpus"], table["spare"], table["launch_ms"],
                                  table["device_timeout_s"]))
    selectors = {"all", *LEADER_SELECTORS, WITNESS_NAME, *(host.name for host in hosts)}
    for index, table in enumerate(tables):
        if table["rack"] in selectors:
            raise FieldError(f"'{table['rack']}' is already a host selector; rename the rack",
                             "hosts", index, "rack")
    if all(host.is_spare for host in hosts):
        raise FieldError("expected at least one host that is not a spare", "hosts")
    return hosts


def _expand_vms(tables: list[Table]) -> list[VmSpec]:
    _check_total_count(tables, "vms", MAX_VM_COUNT)
    vms: dict[str, VmSpec] = {}
    for index, table in enumerate(tables):
        fields = dict(table)
        group, initial_hosts = fields.pop("name"), fields.pop("initial_hosts")
        load_name, stride = fields.pop("boot_load", None), fields.pop("boot_load_stride")
        boot_load = BootLoad(load_name, stride) if load_name else None
        for number in range(1, fields.pop("count") + 1):
            name = f"{group}-{number}"
            if name in vms:
                raise FieldError(f"duplicate VM group name '{group}'", "vms", index, "name")
            vms[name] = VmSpec(name, group, initial_hosts, fields, boot_load)
    return list(vms.values())


def _check_total_count(tables: list[Table], key: str, limit: int) -> None:
    total_count = sum(table["count"] for table in tables)
    if total_count > limit:
        raise FieldError(f"the sum of count is {total_count}; the lab's limit is {limit}", key)
