"""The checks of `--strict`. They model only the actions of conditions.py, and their time limits
assume a machine that never stalls for a second."""

from collections.abc import Callable, Iterator

from ..history import History
from . import (admission, causes, fault_effects, file_format, liveness, operator_requests, queue,
               recovery_time)
from .timeline import Timeline

STRICT_CHECKS: dict[str, list[Callable[[History, Timeline], Iterator[str]]]] = {
    "P3": [queue.check_queue, recovery_time.check_recovery_time],
    "P4": [operator_requests.check_single_history, operator_requests.check_relocations],
    "P5": [operator_requests.check_minority_requests, operator_requests.check_minority_progress],
    "no-cascade": [causes.check_fence_causes, causes.check_freeze_causes, causes.check_stop_causes],
    "liveness": [liveness.check_fence_delay, liveness.check_undisturbed_fences,
                 liveness.check_thawed_vms, liveness.check_freeze_ends, liveness.check_destinations,
                 liveness.check_final_states, liveness.check_final_hosts,
                 operator_requests.check_majority_requests],
    "elections": [causes.check_election_causes],
    "admission": [admission.check_rack_headroom],
    "lease-log": [file_format.check_last_lease_rows],
    "format": [file_format.check_files, file_format.check_names, file_format.check_fault_rows,
               file_format.check_lease_rows, file_format.check_host_events,
               file_format.check_placement_rows, file_format.check_close_rows,
               file_format.check_final_read, fault_effects.check_fault_effects,
               fault_effects.check_discarded_writes],
}
