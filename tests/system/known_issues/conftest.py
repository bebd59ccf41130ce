from contextlib import ExitStack

import pytest

from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import LiveLab


@pytest.fixture
def start_unchecked_lab(tmp_path_factory):
    """Like start_lab, but a violated promise does not fail the test."""
    def start(document):
        lab = LiveLab(document, tmp_path_factory.mktemp("lab"))
        stack.callback(lab.stop)
        return lab

    with ExitStack() as stack:
        yield start


@pytest.fixture
def start_guest_lab(start_unchecked_lab):
    """Starts libvirt hosts with the default lease, which outlasts a daemon's restart."""
    return lambda host_count=3, **storage: start_unchecked_lab(
        make_small_fleet(host_count, vm_count=0, hypervisor="libvirt", io_drain_ms=500,
                         lease_ms=None) | {"storage": storage})
