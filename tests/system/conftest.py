"""Fixtures that run clusters of real processes.

A document is a dictionary with the structure of a scenario file; qfence_lab.fleet builds them.
Both fixtures fail the test if a promise is violated or a daemon crashes.

    def test_scripted(run_lab):
        evidence = run_lab(make_fleet(), duration_s=15,
                           events=[make_event(1, "crash", hosts=["r1"])])
        assert evidence.get_fenced_hosts() == set(evidence.faults[0]["hosts"])

    def test_interactive(start_lab):
        lab = start_lab(make_small_fleet())
        assert lab.run_cli("vm", "disable", "vm-1").returncode == 0
        wait_until(lambda: lab.get_vms()["vm-1"]["state"] == "stopped")

See qfence_lab.evidence.Evidence and qfence_lab.live.LiveLab for the rest of the interface.
"""

import itertools
import shutil
import socket
import time
import warnings
from contextlib import ExitStack, contextmanager, suppress

import pytest

from direct_cluster import open_direct_cluster
from known_issue import ViolationError
from monitor_tap import create_tap_directory
from qfence_lab.console import Console
from qfence_lab.libvirt_service import CRASH_MESSAGE
from qfence_lab.limits import count_cores
from qfence_lab.live import LiveLab
from qfence_lab.runner import run_scenario
from qfence_lab.scenario_parser import load_scenario
from qfence_lab.toml_files import format_toml

LARGE_LAB_HOST_COUNT = min(40, 12 * count_cores())
LARGE_LAB_VM_COUNT = 200 * count_cores()
CORES_PER_LARGE_LAB = 8  # One uses 3 on average, and 7 under a flood of requests.


def acquire_slot(slot, indexes):
    for index in itertools.cycle(indexes):
        with suppress(OSError):
            return slot.bind(f"\0qfence-large-lab-{index}")
        time.sleep(0.1)


@contextmanager
def reserve_machine(document, test_node):
    """Limits the number of large labs among all test processes on this machine."""
    host_count, vm_count = (sum(table.get("count", 1) for table in document.get(key, []))
                            for key in ("hosts", "vms"))
    indexes = range(max(1, count_cores() // CORES_PER_LARGE_LAB))
    with ExitStack() as stack:
        if (host_count >= LARGE_LAB_HOST_COUNT or vm_count >= LARGE_LAB_VM_COUNT
                or test_node.get_closest_marker("large_lab")):
            is_exclusive = test_node.get_closest_marker("exclusive") is not None
            for candidates in [[index] for index in indexes] if is_exclusive else [indexes]:
                acquire_slot(stack.enter_context(socket.socket(socket.AF_UNIX)), candidates)
        yield


def assert_verdicts(evidence, expected_violations=()):
    violations = {name: promise["violations"]
                  for name, promise in evidence.summary["promises"].items()
                  if promise["violations"]}
    assert not evidence.summary["unexpected_exits"], f"{evidence.directory}: {violations}"
    if set(violations) != set(expected_violations):
        raise ViolationError(evidence.directory, violations)
    # No failure, because libvirtd has also crashed in its own handling of block jobs.
    for path in evidence.directory.glob("work/cluster/hosts/*/libvirtd.log"):
        if CRASH_MESSAGE.encode() in path.read_bytes():
            warnings.warn(f"libvirtd crashed on {path.parent.name}", RuntimeWarning)


@contextmanager
def provide_directories(request, tmp_path_factory):
    """Yields a function that creates an output directory, which is kept only after a failure."""
    directories = []
    failure_count = request.session.testsfailed

    def create_directory():
        directories.append(tmp_path_factory.mktemp("lab"))
        print(f"evidence: {directories[-1]}")
        return directories[-1]

    yield create_directory
    if request.session.testsfailed == failure_count:
        for directory in directories:
            shutil.rmtree(directory)


@pytest.fixture
def run_lab(request, tmp_path_factory):
    """run_lab(document, expected_violations=(), **top_level_keys) returns the run's Evidence."""
    def run(document, expected_violations=(), **top_level_keys):
        document = document | top_level_keys
        path = create_directory() / "scenario.toml"
        path.write_text(format_toml(document))
        with reserve_machine(document, request.node):
            evidence = run_scenario(load_scenario(path), path.parent, Console())
        Console().report_summary(evidence.summary)
        assert_verdicts(evidence, expected_violations)
        return evidence

    with provide_directories(request, tmp_path_factory) as create_directory:
        yield run


def provide_live_labs(request, tmp_path_factory):
    def start(document, expected_violations=()):
        stack.enter_context(reserve_machine(document, request.node))
        lab = LiveLab(document, create_directory())
        stack.callback(lambda: assert_verdicts(lab.stop(), expected_violations))
        return lab

    with provide_directories(request, tmp_path_factory) as create_directory, ExitStack() as stack:
        yield start


@pytest.fixture
def start_lab(request, tmp_path_factory):
    """start_lab(document) returns a LiveLab, which is stopped and checked after the test."""
    yield from provide_live_labs(request, tmp_path_factory)


@pytest.fixture(scope="module")
def start_module_lab(request, tmp_path_factory):
    """Like start_lab, for a module-scoped fixture whose lab several tests share."""
    yield from provide_live_labs(request, tmp_path_factory)


@pytest.fixture
def direct_cluster(tmp_path):
    """A DirectCluster that is not yet initialized."""
    with open_direct_cluster(tmp_path / "cluster") as cluster:
        yield cluster


@pytest.fixture
def tap_directory():
    """The directory for MonitorTap objects."""
    with create_tap_directory() as directory:
        yield directory
