"""Each scenario injects faults, and waits until the cluster should have dealt with them."""

from . import (host_faults, maintenance, random_faults, real_guests, short_lease, stalls,  # noqa
               storage_faults, storage_fences, virsh)
from .runner import SCENARIOS, run_scenarios

__all__ = ["SCENARIOS", "run_scenarios"]
