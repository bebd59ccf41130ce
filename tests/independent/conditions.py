"""Converts the rows of faults.jsonl to intervals."""

import math
from dataclasses import dataclass
from itertools import product

from .evidence import SECOND_NS

NETWORK_ACTIONS = ("partition", "blackout", "degrade", "saturate")
FAULT_ACTIONS = (*NETWORK_ACTIONS, "crash", "pause", "kill_vm")
MODELED_ACTIONS = (*FAULT_ACTIONS, "restart", "heal", "request", "load", "poll", "set",
                   "disk_fault", "end")
MODELED_SETTINGS = {"admission_control", "lease_ms", "renewal_mode"}
COMMON_KEYS = {"event_index", "at_s", "action", "via", "begin_ns", "applied_ns"}
MAX_FSYNC_DELAY_MS = 5000  # A disk_fault up to this delay excuses nothing.
NO_END_ROW = {"begin_ns": math.inf, "applied_ns": math.inf}
# A write that was sent before its process stopped may be applied this much later.
IN_FLIGHT_NS = SECOND_NS // 2


@dataclass
class Condition:
    """A fault on `hosts`, from the row that applied it to the row that ended it."""
    hosts: list
    row: dict
    end_row: dict

    @property
    def action(self):
        return self.row["action"]

    @property
    def target(self):
        """None for a network fault."""
        return None if self.action in NETWORK_ACTIONS else self.row.get("target", "host")

    def get_outer_interval(self):
        """Outside this interval the fault was certainly not in force."""
        return self.row["begin_ns"], self.end_row["applied_ns"]

    def get_inner_interval(self):
        """Inside this interval the fault was certainly in force."""
        return self.row["applied_ns"], self.end_row["begin_ns"]


def validate_action(row):
    if row["action"] not in MODELED_ACTIONS:
        raise ValueError(f"action={row['action']} is not one of {MODELED_ACTIONS}")
    if row["action"] == "set" and row.keys() - COMMON_KEYS - MODELED_SETTINGS:
        raise ValueError(f"{row} changes a setting other than {sorted(MODELED_SETTINGS)}")
    if row["action"] == "disk_fault" and (
            row["mode"] != "stall" or row["delay_ms"] > MAX_FSYNC_DELAY_MS):
        raise ValueError(f"{row} is not a stall with delay_ms <= {MAX_FSYNC_DELAY_MS}")


def list_injected_conditions(evidence):
    for index, row in enumerate(evidence.faults):
        later_rows = evidence.faults[index + 1:]
        validate_action(row)
        if row["action"] == "crash":
            for host in row["hosts"]:
                ends = (end for end in later_rows
                        if end["action"] == "restart" and host in end["hosts"])
                yield Condition([host], row, next(ends, NO_END_ROW))
        elif row["action"] in (*NETWORK_ACTIONS, "pause"):
            ends = (end for end in later_rows if end["event_index"] == row["event_index"]
                    or (end["action"] == "heal" and row["action"] != "pause"))
            yield Condition(row["hosts"], row, next(ends, NO_END_ROW))


def list_resets(evidence):
    for event in evidence.host_events:
        if event["event"] == "reset" and event["time_ns"] < evidence.end_ns:
            row = {"action": "reset", "begin_ns": event["time_ns"],
                   "applied_ns": event["time_ns"] + SECOND_NS}
            ends = (end for end in evidence.faults
                    if end["action"] == "restart" and end["applied_ns"] > event["time_ns"]
                    and event["host"] in end.get("started", end["hosts"]))
            yield Condition([event["host"]], row, next(ends, NO_END_ROW))


def list_conditions(evidence):
    """A pause is split by host, since it does not apply to processes that start during it."""
    conditions = [*list_injected_conditions(evidence), *list_resets(evidence)]
    for condition in conditions:
        if condition.action != "pause":
            yield condition
            continue
        for host in condition.hosts:
            resume_ns = min(other.end_row["begin_ns"] for other in conditions
                            if other is condition or (
                                other.action in ("crash", "reset") and host in other.hosts
                                and other.end_row["begin_ns"] >= condition.row["applied_ns"]))
            yield Condition([host], condition.row, condition.end_row | {"begin_ns": resume_ns})


def check_fault_effects(evidence, timeline):
    """The lab really applied each fault that stops writes."""
    for condition in timeline.conditions:
        begin_ns, end_ns = condition.get_inner_interval()
        kills_vms = condition.action == "crash" and condition.target == "host"
        if condition.target == "host":
            begin_ns += IN_FLIGHT_NS
        elif not condition.row.get("storage"):
            continue
        for host in condition.hosts:
            # The end of a storage cut delivers the pending write of a paused VM.
            allowed_count = condition.action == "pause" and timeline.was_storage_cut(
                host, begin_ns - IN_FLIGHT_NS, end_ns)
            for instance in evidence.instances_by_host[host]:
                if instance.count_writes(begin_ns + evidence.tolerance_ns,
                                         end_ns - evidence.tolerance_ns) > allowed_count:
                    yield (f"{instance} wrote during the {condition.action} at "
                           f"{evidence.format_time(condition.row['begin_ns'])}")
                if kills_vms and instance.open_ns < condition.row["begin_ns"] and (
                        instance.close_ns > begin_ns + SECOND_NS and not evidence.tolerance_ns):
                    yield f"{instance} has no close row by {evidence.format_time(begin_ns)}"


def check_discarded_writes(evidence, timeline):
    """A storage cut never delivers the pending write of a VM that was killed during it."""
    kills = [row for row in evidence.faults if row["action"] == "kill_vm"]
    cuts = [condition for condition in timeline.conditions if condition.row.get("storage")]
    for kill, cut in product(kills, cuts):
        begin_ns, end_ns = cut.get_inner_interval()
        if not begin_ns <= kill["begin_ns"] <= kill["applied_ns"] <= end_ns:
            continue
        for vm in kill.get("killed", kill["vms"]):
            for instance in evidence.instances_by_vm[vm]:
                if (instance.host in cut.hosts and instance.open_ns < begin_ns
                        and instance.last_attempt_ns > kill["applied_ns"] + evidence.tolerance_ns):
                    yield (f"{instance} wrote at {evidence.format_time(instance.last_attempt_ns)}, "
                           "after it was killed during a storage cut")
