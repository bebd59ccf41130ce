"""Orders the tests, and sets the variables of ./run so that pytest also works without it."""

import os
import zlib
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]

os.environ.setdefault("QFENCE_BIN_DIRECTORY", str(ROOT / "build" / "bin"))
os.environ.setdefault("PYTHONPATH", str(ROOT / "lab"))


def pytest_collection_modifyitems(config, items):
    """Starts the long tests first, and mixes those that compute with those that wait for timers."""
    if hasattr(config, "workerinput"):
        items.sort(key=lambda item: (not item.get_closest_marker("long"),
                                     not item.get_closest_marker("xdist_group"),
                                     zlib.crc32(item.nodeid.encode())))


@pytest.fixture(scope="session")
def shared_directory(tmp_path_factory, worker_id):
    """A temporary directory that all parallel test processes share."""
    directory = tmp_path_factory.getbasetemp()
    return directory if worker_id == "master" else directory.parent


def pytest_configure(config):
    """The scheduler divides the CPU among sessions, so workers that share one starve each other."""
    if hasattr(config, "workerinput"):
        os.setsid()
