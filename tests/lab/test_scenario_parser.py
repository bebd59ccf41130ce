from collections import Counter
from pathlib import Path

import pytest

from qfence_lab.control import parse_assignments
from qfence_lab.errors import LabError
from qfence_lab.fleet import make_fleet
from qfence_lab.initial_placement import assign_initial_hosts
from qfence_lab.limits import list_exceeded_limits
from qfence_lab.load_worker import generate_requests
from qfence_lab.nemesis import add_random_events
from qfence_lab.scenario_parser import load_scenario, parse_scenario

SCENARIO = """\
duration_s = 10
[[hosts]]
rack = "r1"
count = 2
memory_mib = 2048
vcpus = 4
[[hosts]]
rack = "r1"
count = 1
memory_mib = 1024
vcpus = 8
[[vms]]
name = "db"
count = 6
memory_mib = 1000
vcpus = 1
initial_hosts = ["r1"]
[[events]]
at_s = 1
action = "crash"
hosts = ["r1-h3"]
"""


def load_text(tmp_path, text, encoding="utf-8"):
    path = tmp_path / "scenario.toml"
    path.write_bytes(text.encode(encoding))
    return load_scenario(path)


def test_fills_in_defaults_and_continues_rack_numbering(tmp_path):
    scenario = load_text(tmp_path, SCENARIO)
    assert [voter.name for voter in scenario.voters] == ["r1-h1", "r1-h2", "r1-h3"]
    assert (scenario.lease_ms, scenario.storage["mode"]) == (45_000, "enforce")
    assert scenario.vms[5].name == "db-6"
    assert scenario.vms[5].fields == {"memory_mib": 1000, "vcpus": 1, "priority": 500,
                                      "boot_ms": 0, "write_interval_ms": 250}
    assert scenario.events[0].arguments == {"hosts": ["r1-h3"], "target": "host"}


def test_accepts_byte_order_mark_and_crlf_and_names_other_encodings(tmp_path):
    expected = load_text(tmp_path, SCENARIO)
    assert load_text(tmp_path, SCENARIO.replace("\n", "\r\n"), "utf-8-sig") == expected
    with pytest.raises(LabError, match="save the file as UTF-8"):
        load_text(tmp_path, SCENARIO, "utf-16")


@pytest.mark.parametrize("old, new, expected", [
    ("duration_s = 10", "", "scenario.toml: duration_s: required key is missing"),
    ("duration_s = 10", "duration_s = nan", ":1: duration_s: expected a number"),
    ("vcpus = 8", "vcpu = 8", ":11: hosts[1].vcpu: unknown key; did you mean 'vcpus'?"),
    ("count = 6", "count = true", ":14: vms[0].count: expected an integer"),
    ("count = 6", "count = 6\npriority = 1001", ":15: vms[0].priority: expected an integer"),
    ("count = 6", "count = 4000000", "from 1 to 400000"),
    ('"db"', '"../db"', ":13: vms[0].name: expected a name"),
    ('rack = "r1"', 'rack = "all"', ":3: hosts[0].rack: 'all' is already a host selector"),
    ('["r1"]', '["r9"]', ":17: vms[0].initial_hosts: unknown host selector 'r9'"),
    ('["r1-h3"]', '["witness"]', ":21: events[0].hosts: unknown host selector 'witness'"),
    ('["r1-h3"]', "[]", ":21: events[0].hosts: expected at least one element"),
    ('"crash"', '"explode"', ":20: events[0].action: expected one of"),
    ("at_s = 1", "at_s = 11", ":19: events[0].at_s: 11 exceeds duration_s=10"),
    ("at_s = 1", "at_s = ", "line 19"),
    ("at_s = 1", "at_s = " + "[" * 5000, "nested too deeply"),
], ids=lambda value: value[:24])
def test_error_names_file_line_and_field(tmp_path, old, new, expected):
    with pytest.raises(LabError) as error:
        load_text(tmp_path, SCENARIO.replace(old, new))
    assert str(tmp_path / "scenario.toml") in str(error.value)
    assert expected in str(error.value)


def test_every_shipped_scenario_is_valid():
    paths = list((Path(__file__).parents[2] / "scenarios").rglob("*.toml"))
    assert paths and all(load_scenario(path).hosts for path in paths)


def test_initial_hosts_are_assigned_round_robin_while_they_have_capacity(tmp_path):
    scenario = load_text(tmp_path, SCENARIO)
    assignments = assign_initial_hosts(scenario, lambda selectors: ["r1-h1", "r1-h2", "r1-h3"])
    assert assignments == {"db-1": "r1-h1", "db-2": "r1-h2", "db-3": "r1-h3", "db-4": "r1-h1",
                           "db-5": "r1-h2"}


def test_oversized_scenario_names_the_exceeded_limit(tmp_path):
    scenario = parse_scenario(make_fleet(1000, vms_per_host=100))
    assert any("available memory" in text for text in list_exceeded_limits(scenario, tmp_path))


def test_inject_arguments_need_no_quotes_or_brackets():
    event = parse_assignments("partition", ["hosts=r1,r2-h3", "peers=[]", "links=0", "for_s=2.5",
                                            "one_way=true"])
    assert event == {"action": "partition", "hosts": ["r1", "r2-h3"], "peers": [], "links": [0],
                     "for_s": 2.5, "one_way": True}


def test_load_has_the_requested_rate_mix_and_skew():
    requests = list(generate_requests({
        "seed": 1, "start_ns": 0, "rate_per_s": 1000, "for_s": 20, "zipf": 1, "via": ["a", "b"],
        "vms": ["x", "y", "z"], "mix": {"enable": 3, "disable": 1}}))
    assert len(requests) == 20_000
    assert Counter(row["op"] for row in requests)["disable"] == pytest.approx(5000, rel=0.05)
    shares = sorted(count / 20_000 for count in Counter(row["vm"] for row in requests).values())
    assert shares == pytest.approx([2 / 11, 3 / 11, 6 / 11], rel=0.05)


def test_nemesis_draws_valid_scenarios_that_depend_only_on_the_seed():
    def draw_events(seed):
        document = make_fleet(2) | {"seed": seed, "duration_s": 600}
        return parse_scenario(add_random_events(document, 1, 10)).events
    assert draw_events(1) == draw_events(1) != draw_events(2)
