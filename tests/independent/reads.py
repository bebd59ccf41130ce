"""Reads of single VMs are linearizable, and show only committed changes."""

from bisect import bisect_right

from .fencing import get_margin_end_ns


def describe_response(evidence, row):
    return (f"{row.get('path') or row['op']} via {row['via']} at "
            f"{evidence.format_time(row['invoke_ns'])} (revision={row['revision']})")


def check_read_order(evidence, _):
    """Revisions follow real time. A read follows the request that has the same revision."""
    latest = None  # Among the earlier rows, the one that was sent last.
    for row in sorted([*evidence.acknowledged, *evidence.reads], key=lambda row: row["revision"]):
        if not latest or row["invoke_ns"] > latest["invoke_ns"]:
            latest = row
        elif row["complete_ns"] < latest["invoke_ns"] and "path" in row | latest:
            yield (f"{describe_response(evidence, row)} completed before "
                   f"{describe_response(evidence, latest)} was sent")


def check_read_contents(evidence, _):
    for read in evidence.reads:
        vm = read["vm"]
        rows = evidence.placements_by_vm[vm["name"]]
        row = rows[bisect_right(rows, read["revision"], key=lambda row: row.revision) - 1]
        if (vm["state"], vm["epoch"]) != (row.state, row.epoch) or (
                row.state == "running" and vm["host"] != row.host):
            yield f"{describe_response(evidence, read)} returned {vm}, but the log has {row}"


def check_reads_after_margin(evidence, _):
    """Each host applies a fence to a copy of its state during the margin. No read sees the copy."""
    for row in evidence.host_events if evidence.reads else []:
        if row["event"] == "fenced":
            margin_end_ns = get_margin_end_ns(
                evidence, evidence.deadlines_ns.get((row["host"], row["incarnation"]), 0))
            for read in evidence.reads:
                if read["revision"] >= row["revision"] and read["complete_ns"] < margin_end_ns:
                    yield (f"{describe_response(evidence, read)} includes the fence of "
                           f"{row['host']} before the end of its margin")
