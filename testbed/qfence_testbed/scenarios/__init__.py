"""Each scenario injects faults, and waits until the cluster should have dealt with them."""

from . import (further_images, host_faults, iscsi_fences, maintenance, nfs_fences,  # noqa
               random_faults, real_guests, short_lease, stalls, storage_faults, storage_fences,
               virsh)
from .runner import SCENARIOS, run_scenarios

__all__ = ["SCENARIOS", "run_scenarios"]
