"""Measures a launch without the cluster, to tell the cost of emulation from that of qfence."""

import time
from collections.abc import Callable

from qfence_lab.evidence import NS_PER_S
from qfence_lab.schema import Table

from .checker import RECOVERY_LIMIT_S
from .system import log_progress, wait_until
from .testbed import Testbed

# From a start to a boot-sector guest's first write. A passing quick suite needed 22 to 33 s.
_NOMINAL_LAUNCH_S = 35
# A launch through qfence, divided by one without the cluster. Two pairs measured 1.7.
_MAX_LAUNCH_RATIO = 2.5


def list_late_restarts(summary: Table) -> list[Table]:
    """Returns the restarts that missed P3, or none if the run has any other violation."""
    rows = [row for row in summary["interruptions"]
            if row["is_restart"] and row["next_write_s"] > RECOVERY_LIMIT_S]
    return rows if len(rows) == sum(map(len, summary["violations"].values())) else []


def is_late_through_emulation(summary: Table) -> bool:
    """Whether each late restart would have met P3 with a nominal launch, and the machine is so slow
    that a launch without the cluster also exceeded that time."""
    rows = list_late_restarts(summary)
    control_s = summary.get("control_launch_s", 0)
    return bool(rows) and control_s > _NOMINAL_LAUNCH_S and all(
        row["last_start_issued_s"] + _NOMINAL_LAUNCH_S <= RECOVERY_LIMIT_S
        and row["next_write_s"] - row["last_start_issued_s"] <= _MAX_LAUNCH_RATIO * control_s
        for row in rows)


def compare_launches(testbed: Testbed) -> float:
    """Launches vm1 through qfence, and then with `virsh start` on the same host without its
    daemon and hook. Returns the latter's seconds. The cluster is unusable afterwards."""
    def stop_vm() -> None:
        testbed.run_qfence("vm", "disable", "--force", "vm1")
        wait_until(lambda: testbed.get_vms()["vm1"]["state"] == "stopped", "vm1 is stopped")

    stop_vm()
    _measure_launch(testbed, "qfence", lambda: testbed.run_qfence("vm", "enable", "vm1"))
    host = testbed.get_host(testbed.get_vms()["vm1"]["host"])
    host.run_script("virsh dumpxml --migratable vm1 >/run/control.xml")
    stop_vm()
    testbed.run_qfence("cluster", "disarm", "--wait")  # Or the watchdog would block the storage.
    host.run_script("systemctl stop qfenced; rm /etc/libvirt/hooks/qemu.d/qfence")
    # libvirtd refuses the name until it has removed the previous domain.
    host.run_script("until virsh define /run/control.xml; do sleep 1; done")
    return _measure_launch(testbed, "virsh", lambda: host.run_script("virsh start vm1"))


def _measure_launch(testbed: Testbed, program: str, launch_vm: Callable[[], object]) -> float:
    begin_ns = time.monotonic_ns()
    launch_vm()
    wait_until(lambda: testbed.get_last_records()["vm1"].time_ns > begin_ns, "vm1 writes", 600)
    first_write_s = (time.monotonic_ns() - begin_ns) / NS_PER_S
    log_progress(f"launch through {program}: first_write_s={first_write_s:.1f}")
    return first_write_s
