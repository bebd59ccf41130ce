"""CPU priorities for a lab with far more hosts than cores. See journal/lab.md."""

import asyncio
import os
from contextlib import suppress

from .cluster import Cluster
from .processes import Process

LEADER_NICE_VALUE = -15


async def prioritize_leader(cluster: Cluster) -> None:
    """Gives the leader the CPU that it would have on its own machine. Needs CAP_SYS_NICE."""
    prioritized: set[Process] = set()
    with suppress(PermissionError):
        while True:
            daemons = set(cluster.leader_tracker.find_leader().get_processes("daemon"))
            for daemon in daemons - prioritized:
                for thread_id in os.listdir(f"/proc/{daemon.pid}/task"):
                    with suppress(ProcessLookupError):
                        os.setpriority(os.PRIO_PROCESS, int(thread_id), LEADER_NICE_VALUE)
            prioritized = daemons
            await asyncio.sleep(0.25)
