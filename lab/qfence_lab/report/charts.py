"""The SVG charts of the report."""

import math
from collections import Counter, defaultdict

from ..checker.connectivity import NETWORK_ACTIONS, get_fault_interval
from ..checker.outages import Outage
from ..console import describe_fault
from ..evidence import Evidence
from .markup import Markup, make_element

WIDTH = 1000
LEFT_MARGIN = 130
RIGHT_MARGIN = 20
LANE_HEIGHT = 16
MAX_PLOT_HEIGHT = 480
BLUE, ORANGE, GREEN, PURPLE, GREY = "#0072b2", "#d55e00", "#009e73", "#aa4499", "#777777"
HOST_EVENT_COLORS = {"elected": BLUE, "lease_lost": ORANGE, "reset": ORANGE, "revoked": PURPLE,
                     "fenced": PURPLE, "joined": GREEN}


class Chart:
    """Horizontal lanes over an axis in seconds."""

    def __init__(self, first_s: float, last_s: float) -> None:
        self._first_s = first_s
        self._span_s = max(last_s - first_s, 0.001)
        self._shapes: list[Markup] = []
        self._lane_top = 0.0
        self._lane_height = 0.0

    def add_lane(self, label: str, height: float = LANE_HEIGHT) -> None:
        self._lane_top += self._lane_height
        self._lane_height = height
        if label:
            self._shapes.append(make_element("text", label, x=LEFT_MARGIN - 8,
                                             y=self._lane_top + height / 2 + 4, text_anchor="end"))

    def add_bar(self, first_s: float, last_s: float, color: str, title: str,
                fill_ratio: float = 0.8) -> None:
        left, height = self._get_x(first_s), max(self._lane_height * fill_ratio, 1.0)
        self._shapes.append(make_element(
            "rect", make_element("title", title), x=left,
            y=self._lane_top + self._lane_height - height,
            width=max(self._get_x(last_s) - left, 2.0), height=height, fill=color))

    def render(self, description: str) -> Markup:
        bottom = self._lane_top + self._lane_height + 4
        magnitude = 10 ** math.floor(math.log10(self._span_s / 10))
        step = next(magnitude * factor for factor in (1, 2, 5, 10)
                    if self._span_s <= 12 * magnitude * factor)
        axis = []
        for index in range(math.ceil(self._first_s / step),
                           math.floor((self._first_s + self._span_s) / step) + 1):
            x = self._get_x(index * step)
            axis += [make_element("line", x1=x, x2=x, y1=0, y2=bottom),
                     make_element("text", f"{index * step:g} s", x=x, y=bottom + 14,
                                  text_anchor="middle")]
        return make_element("svg", *axis, *self._shapes, role="img", aria_label=description,
                            viewBox=f"0 0 {WIDTH} {bottom + 20:.0f}")

    def _get_x(self, time_s: float) -> float:
        fraction = min(max((time_s - self._first_s) / self._span_s, 0.0), 1.0)
        return LEFT_MARGIN + fraction * (WIDTH - LEFT_MARGIN - RIGHT_MARGIN)


def draw_timeline(evidence: Evidence, outages: list[Outage]) -> Markup:
    lanes = defaultdict(list)
    for fault in evidence.faults:
        if fault["action"] != "end":
            has_duration = "for_s" in fault or fault["action"] in NETWORK_ACTIONS
            end_ns = get_fault_interval(evidence, fault).end_ns if has_duration else 0
            lanes[fault["action"]].append((fault["begin_ns"], end_ns, GREY, describe_fault(fault)))
    for event, color in HOST_EVENT_COLORS.items():
        for row in evidence.get_host_events(event):
            lanes[event].append((row["time_ns"], 0, color, f"{row['host']} {row['reason']}"))
    for host, deadline_ns in sorted({(outage.old.host, outage.deadline_ns) for outage in outages}):
        lanes["deadline"].append((deadline_ns, 0, ORANGE, host))
    chart = Chart(0, evidence.get_offset_s(evidence.end_ns))
    for label, bars in lanes.items():
        chart.add_lane(label)
        for first_ns, last_ns, color, title in bars:
            chart.add_bar(evidence.get_offset_s(first_ns), evidence.get_offset_s(last_ns), color,
                          f"{evidence.format_time(first_ns)}: {title}")
    return chart.render("Faults, host events and lease deadlines over time")


def draw_takeovers(evidence: Evidence, outages: list[Outage]) -> Markup:
    colors = {"last old write": BLUE, "deadline": ORANGE, "first new write": GREEN}
    rows = [(outage.old, [evidence.get_offset_s(time_ns) for time_ns in (
        outage.old.last_activity_ns, outage.deadline_ns,
        *(outage.new.write_times_ns[:1] if outage.new else []))]) for outage in outages]
    chart = Chart(min(min(times) for _, times in rows) - 0.2,
                  max(max(times) for _, times in rows) + 0.2)
    height = min(LANE_HEIGHT, MAX_PLOT_HEIGHT / len(rows))
    for instance, times in rows:
        chart.add_lane(instance.disk if height == LANE_HEIGHT else "", height)
        for time_s, color in zip(times, colors.values()):
            chart.add_bar(time_s, time_s, color, instance.disk)
    legend = make_element("p", *(make_element("span", f"■ {name} ", style=f"color:{color}")
                                 for name, color in colors.items()))
    return make_element("div", legend, chart.render("Each VM's writes around its host's deadline"))


def draw_downtime_histograms(downtimes_s: dict[int, list[float]]) -> Markup:
    """`downtimes_s` has the samples of each priority."""
    all_samples = [sample for samples in downtimes_s.values() for sample in samples]
    first_s = min(all_samples)
    bin_width_s = max(max(all_samples) - first_s, 0.01) / 100
    chart = Chart(first_s - bin_width_s, first_s + 102 * bin_width_s)
    for priority, samples in downtimes_s.items():
        chart.add_lane(f"priority {priority}", 40)
        counts = Counter(int((sample - first_s) / bin_width_s) for sample in samples)
        for index, count in counts.items():
            start_s = first_s + index * bin_width_s
            chart.add_bar(start_s, start_s + bin_width_s, BLUE, f"{count} VMs at {start_s:.3f} s",
                          0.9 * count / max(counts.values()))
    return chart.render("A histogram of the downtime for each priority")
