"""Orders the tests, and sets the variables of ./run so that pytest also works without it."""

import os
import zlib
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]

os.environ.setdefault("QFENCE_BIN_DIRECTORY", str(ROOT / "build" / "bin"))
os.environ.setdefault("PYTHONPATH", str(ROOT / "lab"))


def pytest_collection_modifyitems(config, items):
    """Starts the groups and the long tests first, and those that run alone last. Mixes the rest."""
    if hasattr(config, "workerinput"):
        items.sort(key=lambda item: (bool(item.get_closest_marker("exclusive")),
                                     not item.get_closest_marker("xdist_group"),
                                     not item.get_closest_marker("long"),
                                     zlib.crc32(item.nodeid.encode())))


@pytest.fixture(scope="session")
def shared_directory(tmp_path_factory, worker_id):
    """A temporary directory that all parallel test processes share."""
    directory = tmp_path_factory.getbasetemp()
    return directory if worker_id == "master" else directory.parent


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    """The scheduler divides the CPU among sessions, and nice values count only within one. Workers
    with deadlines therefore get one each, and computations share that of ./run test."""
    if (hasattr(item.config, "workerinput") and not item.get_closest_marker("cpu_bound")
            and os.getsid(0) != os.getpid()):
        os.setsid()
