"""The sections of the report."""

from collections import defaultdict
from collections.abc import Iterator

from ..checker.history import History
from ..checker.outages import Outage, find_outages
from ..console import describe_fault
from ..evidence import NS_PER_S, Evidence
from ..percentiles import compute_percentiles
from ..schema import Table
from .charts import draw_downtime_histograms, draw_takeovers, draw_timeline
from .markup import Markup, make_element, make_table

STYLE = Markup("""
body { font: 15px/1.4 system-ui, sans-serif; color: #1b1f24; background: #fff;
       max-width: 1000px; margin: 2em auto; padding: 0 1em }
h2 { margin-top: 1.6em; font-size: 1.2em }
table { border-collapse: collapse; font-variant-numeric: tabular-nums }
th, td { text-align: left; padding: 3px 18px 3px 0; border-bottom: 1px solid #dde }
summary { cursor: pointer; margin: .6em 0 }
svg { width: 100% } svg text { font-size: 12px; fill: #444 } svg line { stroke: #e2e4e8 }
.held { color: #00744f } .violated { color: #c02400 }
""")


def render_report(history: History, summary: Table) -> str:
    evidence = history.evidence
    outages = sorted(find_outages(history),
                     key=lambda outage: (outage.fault_ns, outage.old.host, outage.old.disk))
    title = f"qfence lab: {'all promises held' if summary['all_held'] else 'PROMISE VIOLATED'}"
    if summary["unrecovered_vm_count"]:
        title += f", {summary['unrecovered_vm_count']:,} of {len(outages):,} VMs not recovered"
    sections = [*_render_unrecovered(evidence, outages), *_render_verdicts(evidence, summary),
                *_render_faults(evidence, outages), *_render_takeovers(evidence, outages),
                *_render_downtime(evidence, outages)]
    return "\n".join([
        '<!DOCTYPE html><html lang="en"><meta charset="utf-8">',
        '<meta name="viewport" content="width=device-width">', make_element("title", title),
        make_element("style", STYLE), make_element("h1", title), *sections, "</html>\n"])


def _render_unrecovered(evidence: Evidence, outages: list[Outage]) -> Iterator[Markup]:
    rows = [[outage.old.disk, outage.old.host, evidence.format_time(outage.fault_ns),
             *(evidence.final_vms.get(outage.old.disk, {}).get(key) or "unknown"
               for key in ("state", "reason"))] for outage in outages if not outage.new]
    if rows:
        yield make_element("h2", "Not recovered by the end of the run", class_="violated")
        yield make_table(["VM", "failed host", "fault", "final state", "reason"], rows)


def _list_violations(promise: Table) -> list[str]:
    omitted_count = promise["violation_count"] - len(promise["violations"])
    return [*promise["violations"], *[f"and {omitted_count:,} more"] * (omitted_count > 0)]


def _render_verdicts(evidence: Evidence, summary: Table) -> Iterator[Markup]:
    requests = summary["requests"]
    yield make_element(
        "p", f"{len(evidence.hosts):,} hosts, {len(evidence.vms):,} VMs, "
        f"a lease of {evidence.inventory['lease_ms']:,} ms. {summary['fence_count']} fences. "
        f"Writes: {summary['writes']['accepted']:,} accepted, {summary['writes']['rejected']:,} "
        f"rejected. Requests: {requests['ok']:,} ok, {requests['refused']:,} refused, "
        f"{requests['unknown']:,} unknown.")
    yield make_table(["promise", "verdict", ""], (
        [name, make_element("b", promise["verdict"], class_=promise["verdict"]),
         make_element("div", promise["description"],
                      *(make_element("div", text, class_="violated")
                        for text in _list_violations(promise)))]
        for name, promise in summary["promises"].items()))


def _render_faults(evidence: Evidence, outages: list[Outage]) -> Iterator[Markup]:
    yield make_element("h2", "Faults and deadlines")
    yield draw_timeline(evidence, outages)
    yield _make_details("Every fault", make_table(["time", "event"], (
        [evidence.format_time(row["begin_ns"]), describe_fault(row)] for row in evidence.faults)))


def _render_takeovers(evidence: Evidence, outages: list[Outage]) -> Iterator[Markup]:
    yield make_element("h2", "Last old and first new write of each VM")
    if not outages:
        yield make_element("p", "No VM was on a host that lost its lease.")
        return
    yield draw_takeovers(evidence, outages)
    headings = ["VM", "old host", "epoch", "fault", "last old write", "deadline",
                "first new write", "new host", "epoch"]
    yield _make_details(f"All {len(outages):,} outages", make_table(
        headings, (_list_outage_cells(evidence, outage) for outage in outages)))


def _list_outage_cells(evidence: Evidence, outage: Outage) -> list[object]:
    old, new = outage.old, outage.new
    times = map(evidence.format_time, (outage.fault_ns, old.last_activity_ns, outage.deadline_ns))
    restart = ((evidence.format_time(new.write_times_ns[0]), new.host, new.epoch) if new
               else ("none", "", ""))
    return [old.disk, old.host, old.epoch, *times, *restart]


def _render_downtime(evidence: Evidence, outages: list[Outage]) -> Iterator[Markup]:
    samples = defaultdict(list)
    for outage in outages:
        if outage.downtime_ns is not None and outage.old.disk in evidence.vms:
            samples[evidence.vms[outage.old.disk]["priority"]].append(outage.downtime_ns / NS_PER_S)
    if not samples:
        return
    downtimes_s = dict(sorted(samples.items(), reverse=True))
    yield make_element("h2", "Downtime of the recovered VMs, by priority")
    yield draw_downtime_histograms(downtimes_s)
    yield make_table(["priority", "VMs", "min", "p50", "p90", "p99", "max"], (
        [priority, len(values),
         *(f"{value:.3f} s" for value in (compute_percentiles(values) or {}).values())]
        for priority, values in downtimes_s.items()))


def _make_details(label: str, content: Markup) -> Markup:
    return make_element("details", make_element("summary", label), content)
