"""Measures a launch without the cluster, to tell the cost of emulation from that of qfence."""

import time
from collections.abc import Callable

from qfence_lab.evidence import NS_PER_S

from .system import log_progress, wait_until
from .testbed import Testbed


def compare_launches(testbed: Testbed) -> None:
    """Launches vm1 through qfence, and then with `virsh create` on the same host without its
    daemon and hook. The cluster is unusable afterwards."""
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
    _measure_launch(testbed, "virsh", lambda: host.run_script("virsh create /run/control.xml"))


def _measure_launch(testbed: Testbed, program: str, launch_vm: Callable[[], object]) -> None:
    begin_ns = time.monotonic_ns()
    launch_vm()
    wait_until(lambda: testbed.get_last_records()["vm1"].time_ns > begin_ns, "vm1 writes", 600)
    log_progress(f"launch through {program}: "
                 f"first_write_s={(time.monotonic_ns() - begin_ns) / NS_PER_S:.1f}")
