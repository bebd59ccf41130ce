"""The lab's command line refuses invalid scenarios, and leaves no process when it is killed."""

import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

from qfence_lab.fleet import make_event
from qfence_lab.live import wait_until
from qfence_lab.toml_files import format_toml

from .directed_scenarios import make_scenario

SCENARIO_TEXT = format_toml(make_scenario(make_event(0, "pause", hosts=["r1-h1"], for_s=60)))


def make_command(directory, scenario_text):
    (directory / "scenario.toml").write_text(scenario_text)
    return [sys.executable, "-m", "qfence_lab", "run", directory / "scenario.toml",
            "--output", directory / "output"]


def count_processes(marker):
    count = 0
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            count += f"MARKER={marker}\0".encode() in (path / "environ").read_bytes()
    return count


@pytest.mark.parametrize(("valid_text", "invalid_text", "expected_text"), [
    ("lease_ms = 8000", "lease_ms = 100", "lease_ms"),
    ("lease_ms = 8000", "lease_ms = [", "invalid TOML"),
    ('"audit"', '"strict"', "mode"),
    ("count = 40", "count = true", "count"),
    ("count = 40", "priority = 1001", "priority"),
    ('"pause"', '"suspend"', "action"),
    ('"r1-h1"', '"r1-h3"', "r1-h3"),
    ("for_s = 60", "for_s = nan", "for_s"),
    ("for_s = 60", "for_ms = 60", "for_ms"),
    ("at_s = 0", "at_s = 1000", "duration_s")])
def test_invalid_scenario_exits_with_2(tmp_path, valid_text, invalid_text, expected_text):
    result = subprocess.run(make_command(tmp_path, SCENARIO_TEXT.replace(valid_text, invalid_text)),
                            capture_output=True, text=True)
    assert result.returncode == 2
    assert "scenario.toml" in result.stderr and expected_text in result.stderr
    assert not (tmp_path / "output").exists()


@pytest.mark.parametrize("process_count", [3, 12, 30, 60])
def test_lab_killed_at_any_stage_leaves_no_process(tmp_path, process_count):
    with subprocess.Popen(make_command(tmp_path, SCENARIO_TEXT),
                          env=os.environ | {"MARKER": str(tmp_path)}) as lab:
        try:
            wait_until(lambda: count_processes(tmp_path) >= process_count)
        finally:
            lab.kill()
    wait_until(lambda: not count_processes(tmp_path), timeout_s=5)
