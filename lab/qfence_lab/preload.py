"""Controls lab/preload, the LD_PRELOAD library that injects faults below the programs."""

import os
import struct
from pathlib import Path

from .cluster import Cluster
from .host import Host
from .processes import get_program_path

# The 64-bit members of FaultControl in lab/preload/preload.cc, in order.
CONTROL_FIELDS = ("sync_delay_ms", "write_error", "sync_error", "wall_clock_offset_s",
                  "is_fencing_sabotaged")


def install_preload(cluster: Cluster) -> None:
    directory = cluster.work_directory / "preload"
    directory.mkdir()
    library = get_program_path("../lib/qfence/qfence-lab-preload.so")
    for host in cluster.hosts.values():
        (directory / host.name).write_bytes(bytes(8 * len(CONTROL_FIELDS)))
        host.environment |= {
            # LD_PRELOAD cannot hold a path with a space.
            "LD_PRELOAD": library.name,
            "LD_LIBRARY_PATH": str(library.parent),
            "ASAN_OPTIONS": f"verify_asan_link_order=0:{os.environ.get('ASAN_OPTIONS', '')}",
            "QFENCE_LAB_CONTROL": str(directory / host.name),
            "QFENCE_LAB_STATE_DIRECTORY": str(host.state_directory),
        }


def set_control_field(host: Host, name: str, value: int) -> None:
    """Takes effect at once: the host's processes map the file."""
    with Path(host.environment["QFENCE_LAB_CONTROL"]).open("r+b") as file:
        file.seek(8 * CONTROL_FIELDS.index(name))
        file.write(struct.pack("q", value))
