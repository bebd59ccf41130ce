"""Converts the rows of faults.jsonl to intervals."""

from collections.abc import Iterator
from dataclasses import dataclass

from ...errors import LabError
from ...evidence import NS_PER_S, Evidence
from ...schema import Table
from ...writer_log import NEVER_NS

NETWORK_ACTIONS = ("partition", "blackout", "degrade", "saturate")
FAULT_ACTIONS = (*NETWORK_ACTIONS, "crash", "pause", "kill_vm")
MODELED_ACTIONS = (*FAULT_ACTIONS, "restart", "heal", "request", "load", "poll", "set",
                   "disk_fault", "end")
MODELED_SETTINGS = {"admission_control", "failover_delay_ms", "lease_ms", "renewal_mode"}
COMMON_KEYS = {"event_index", "at_s", "action", "via", "begin_ns", "applied_ns"}
MAX_FSYNC_DELAY_MS = 5000  # A disk_fault up to this delay excuses nothing.
NO_END_ROW = {"begin_ns": NEVER_NS, "applied_ns": NEVER_NS}


@dataclass
class Condition:
    """A fault on `hosts`, from the row that applied it to the row that ended it."""
    hosts: list[str]
    row: Table
    end_row: Table

    @property
    def action(self) -> str:
        return str(self.row["action"])

    @property
    def target(self) -> str | None:
        """None for a network fault."""
        return None if self.action in NETWORK_ACTIONS else self.row.get("target", "host")

    def get_outer_interval(self) -> tuple[int, int]:
        """Outside this interval the fault was certainly not in force."""
        return self.row["begin_ns"], self.end_row["applied_ns"]

    def get_inner_interval(self) -> tuple[int, int]:
        """Inside this interval the fault was certainly in force."""
        return self.row["applied_ns"], self.end_row["begin_ns"]


def validate_action(row: Table) -> None:
    if row["action"] not in MODELED_ACTIONS:
        raise LabError(f"--strict: action={row['action']} is not one of {MODELED_ACTIONS}")
    if row["action"] == "set" and row.keys() - COMMON_KEYS - MODELED_SETTINGS:
        raise LabError(f"{row} changes a setting other than {sorted(MODELED_SETTINGS)}")
    if row["action"] == "disk_fault" and (
            row["mode"] != "stall" or row["delay_ms"] > MAX_FSYNC_DELAY_MS):
        raise LabError(f"{row} is not a stall with delay_ms <= {MAX_FSYNC_DELAY_MS}")


def list_injected_conditions(evidence: Evidence) -> Iterator[Condition]:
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


def list_resets(evidence: Evidence) -> Iterator[Condition]:
    for event in evidence.host_events:
        if event["event"] == "reset" and event["time_ns"] < evidence.end_ns:
            row = {"action": "reset", "begin_ns": event["time_ns"],
                   "applied_ns": event["time_ns"] + NS_PER_S}
            ends = (end for end in evidence.faults
                    if end["action"] == "restart" and end["applied_ns"] > event["time_ns"]
                    and event["host"] in end.get("started", end["hosts"]))
            yield Condition([event["host"]], row, next(ends, NO_END_ROW))


def list_conditions(evidence: Evidence) -> Iterator[Condition]:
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
