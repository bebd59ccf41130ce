"""The lab's command line, as a user runs it."""

import json
import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

from qfence_lab.evidence import Evidence
from qfence_lab.fleet import make_event, make_small_fleet
from qfence_lab.live import wait_until
from qfence_lab.processes import get_program_path
from qfence_lab.toml_files import format_toml

LAB_COMMAND = [sys.executable, "-m", "qfence_lab"]


def run_command(*arguments):
    return subprocess.run([*LAB_COMMAND, *map(str, arguments)], capture_output=True, text=True,
                          timeout=600)


def write_scenario(directory, document):
    path = directory / "scenario.toml"
    path.write_text(format_toml(document))
    return path


def list_marked_processes(marker):
    pids = []
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if f"LAB_TEST_MARKER={marker}\0".encode() in (path / "environ").read_bytes():
                pids.append(int(path.name))
    return pids


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_killed_lab_leaves_no_process_even_if_paused(tmp_path, signal_number):
    path = write_scenario(tmp_path, make_small_fleet() | {
        "duration_s": 100, "events": [make_event(0, "load", rate_per_s=1),
                                      make_event(0, "pause", hosts=["r1", "r2"], for_s=99)]})
    with subprocess.Popen([*LAB_COMMAND, "run", path, "--output", tmp_path], text=True,
                          stdout=subprocess.PIPE,
                          env={**os.environ, "LAB_TEST_MARKER": str(tmp_path)}) as lab:
        assert any("pause" in line for line in lab.stdout)
        process_count = len(list_marked_processes(tmp_path))
        lab.send_signal(signal_number)
    assert process_count >= 20
    wait_until(lambda: not list_marked_processes(tmp_path), timeout_s=5)


def test_up_inject_down(tmp_path):
    directory = tmp_path / ("a long name with spaces " * 5).strip()
    started = run_command("up", write_scenario(tmp_path, make_small_fleet()), "--output", directory)
    try:
        assert started.returncode == 0, started.stderr
        assert "https://127." in started.stdout and "QFENCE_CONFIG" in started.stdout
        second = run_command("up", tmp_path / "scenario.toml", "--output", directory)
        assert second.returncode == 2 and "in use by a running lab" in second.stderr
        subprocess.run([get_program_path("qfence"), "status"], check=True,
                       env={"QFENCE_CONFIG": str(directory / "work/cluster/client.toml")})
        injected = run_command("inject", "request", "op=disable", "vm=vm-1", "--output", directory)
        assert json.loads(injected.stdout)["result"] == "ok"
        invalid = run_command("inject", "crash", "hosts=r9", "--output", directory)
        assert invalid.returncode == 2 and "unknown host selector 'r9'" in invalid.stderr
    finally:
        stopped = run_command("down", "--output", directory)
    assert stopped.returncode == 0 and "P5 held" in stopped.stdout
    assert not Evidence(directory).final_vms["vm-1"]["enabled"]
    assert "no lab is running" in run_command("down", "--output", directory).stderr


def test_unsafe_lease_is_invalid_input(tmp_path):
    path = write_scenario(tmp_path, make_small_fleet(lease_ms=100))
    result = run_command("run", path, "--output", tmp_path / "output")
    assert result.returncode == 2
    assert "lease_ms" in result.stderr and str(path) in result.stderr
    assert not (tmp_path / "output").exists()


def test_does_not_overwrite_foreign_files(tmp_path):
    (tmp_path / "summary.json").write_text("precious")
    result = run_command("run", write_scenario(tmp_path, make_small_fleet()), "--output", tmp_path)
    assert result.returncode == 2
    assert (tmp_path / "summary.json").read_text() == "precious"


def test_demo_prints_timeline_percentiles_and_verdicts(tmp_path):
    result = run_command("demo", "--output", tmp_path)
    assert result.returncode == 0, result.stdout + result.stderr
    for text in ["declared fenced", "0 had not by the end", "p99", "P1 held", "P5 held"]:
        assert text in result.stdout


def test_nemesis_holds_promises_and_cluster_converges(tmp_path):
    result = run_command("nemesis", "--seed", 1, "--duration", 54, "--interval", 1.5,
                         "--lease-ms", 4000, "--hosts-per-rack", 2, "--output", tmp_path)
    assert result.returncode == 0, result.stdout + result.stderr
    summary = Evidence(tmp_path).summary
    assert summary["fence_count"] > 0 and not summary["unexpected_exits"]
    assert set(summary["final_states"]) == {"running", "stopped"}
