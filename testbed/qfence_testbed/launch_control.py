"""Measures a launch without the cluster, to tell the cost of emulation from that of qfence."""

import time

from qfence_lab.evidence import NS_PER_S
from qfence_lab.schema import Table

from .system import log_progress, wait_until
from .testbed import Testbed


def measure_control_launch(testbed: Testbed, interruptions: list[Table]) -> None:
    """Repeats the last restart of `interruptions` with `virsh create`, on the same host and disk.
    The cluster is unusable afterwards."""
    if not (restarts := [row for row in interruptions if row["is_restart"]]):
        return
    name = restarts[-1]["vm"]
    host = testbed.get_host(testbed.get_vms()[name]["host"])
    host.run_script(f"virsh dumpxml --migratable {name} >/run/control.xml")
    testbed.run_qfence("vm", "disable", "--force", name)
    wait_until(lambda: testbed.get_vms()[name]["state"] == "stopped", f"{name} is stopped")
    host.run_script("systemctl stop qfenced; rm /etc/libvirt/hooks/qemu.d/qfence")
    begin_ns = time.monotonic_ns()
    host.run_script("virsh create /run/control.xml")
    running_ns = time.monotonic_ns()
    wait_until(lambda: testbed.get_last_records()[name].time_ns > begin_ns, f"{name} writes", 600)
    log_progress(f"without the cluster: vm={name} host={host.name} "
                 f"running_s={(running_ns - begin_ns) / NS_PER_S:.1f} "
                 f"first_write_s={(time.monotonic_ns() - begin_ns) / NS_PER_S:.1f}")
