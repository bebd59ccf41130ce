"""The limit of a boot storm, and the times that its evidence shows."""

import csv
import math
from typing import NamedTuple

from .boot_load import HEARTBEAT_OFFSET, SECTOR_BYTES, BootLoad, read_boot_requests
from .evidence import NS_PER_S, Evidence
from .schema import Table


class BootTimes(NamedTuple):
    """Seconds after the storm's first open of a disk."""
    first_write_s: float
    ready_s: float


def compute_limit_s(load: BootLoad, vm_count: int, storage: Table) -> float:
    """The least time in which the storage serves vm_count boots."""
    byte_rate: float = storage.get("max_bytes_per_s") or math.inf
    request_rate: float = storage.get("max_requests_per_s") or math.inf
    return vm_count * sum(max(request.sector_count * SECTOR_BYTES / byte_rate, 1 / request_rate)
                          for request in read_boot_requests(load))


def read_boot_times(evidence: Evidence) -> tuple[int, dict[str, BootTimes]]:
    """Returns the time of the first restart, and the times of each restarted VM that was ready."""
    restarts = {name: instances[-1] for name, instances in evidence.instances.items()
                if len(instances) > 1}
    begin_ns = min(instance.open_ns for instance in restarts.values())
    if evidence.inventory["hypervisor"] == "simvm":
        ready_times_ns = {name: instance.write_times_ns[1] for name, instance in restarts.items()
                          if len(instance.write_times_ns) > 1}
    else:
        ready_times_ns = {}
        with (evidence.directory / "writes.csv").open() as file:
            for row in csv.DictReader(file):
                if (row["disk"] in restarts and row["offset"] == str(HEARTBEAT_OFFSET)
                        and int(row["epoch"]) == restarts[row["disk"]].epoch):
                    ready_times_ns.setdefault(row["disk"], int(row["time_ns"]))
    return begin_ns, {
        name: BootTimes((restarts[name].write_times_ns[0] - begin_ns) / NS_PER_S,
                        (time_ns - begin_ns) / NS_PER_S)
        for name, time_ns in ready_times_ns.items()}
