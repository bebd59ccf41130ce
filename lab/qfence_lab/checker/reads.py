"""Reads of single VMs are linearizable, and show only committed changes."""

from bisect import bisect_right
from collections.abc import Iterator
from operator import itemgetter

from ..evidence import Evidence
from ..schema import Table
from .history import History


def describe_response(evidence: Evidence, row: Table) -> str:
    return (f"{row.get('path') or row['op']} via {row['via']} at "
            f"{evidence.format_time(row['invoke_ns'])} (revision={row['revision']})")


def check_read_order(history: History) -> Iterator[str]:
    """Revisions follow real time. A read follows the request that has the same revision."""
    evidence = history.evidence
    latest = None  # Among the earlier rows, the one that was sent last.
    for row in sorted([*history.acknowledged, *history.reads], key=itemgetter("revision")):
        if not latest or row["invoke_ns"] > latest["invoke_ns"]:
            latest = row
        elif row["complete_ns"] < latest["invoke_ns"] and "path" in row | latest:
            yield (f"{describe_response(evidence, row)} completed before "
                   f"{describe_response(evidence, latest)} was sent")


def check_read_contents(history: History) -> Iterator[str]:
    evidence = history.evidence
    for read in history.reads:
        vm = read["vm"]
        rows = history.placements_by_vm[vm["name"]]
        row = rows[bisect_right(rows, read["revision"], key=lambda row: row.revision) - 1]
        if (vm["state"], vm["epoch"]) != (row.state, row.epoch) or (
                row.state == "running" and vm["host"] != row.host):
            yield f"{describe_response(evidence, read)} returned {vm}, but the log has {row}"


def check_reads_after_margin(history: History) -> Iterator[str]:
    """Each host applies a fence to a copy of its state during the margin. No read sees the copy."""
    evidence = history.evidence
    for row in evidence.host_events if history.reads else []:
        if row["event"] == "fenced":
            margin_end_ns = history.get_margin_end_ns(history.find_fenced_lease(row))
            for read in history.reads:
                if read["revision"] >= row["revision"] and read["complete_ns"] < margin_end_ns:
                    yield (f"{describe_response(evidence, read)} includes the fence of "
                           f"{row['host']} before the end of its margin")
