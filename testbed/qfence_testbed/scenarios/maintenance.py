"""Ordinary work on the hosts, which must stop no VM and lose no write."""

import time
from pathlib import Path

from qfence_lab.errors import LabError

from ..deployment import add_datastores, install_cli, install_package
from ..machine import Machine
from ..system import wait_until
from ..testbed import Testbed
from .runner import define_scenario


def _get_pid(host: Machine, unit: str) -> int:
    return int(host.run_script(f"systemctl show --property=MainPID --value {unit}"))


def _restart_daemon(testbed: Testbed, host: Machine, script: str) -> None:
    """`script` must replace qfenced, and leave the watchdog running."""
    daemon_pid, watchdog_pid = _get_pid(host, "qfenced"), _get_pid(host, "qfence-watchdog")
    with testbed.record_fault("command", [host], script=script):
        host.run_script(script)
    wait_until(lambda: _get_pid(host, "qfenced") not in (0, daemon_pid), "qfenced restarts", 60)
    if _get_pid(host, "qfence-watchdog") != watchdog_pid:
        raise LabError(f"the watchdog of {host.name} was restarted by: {script}")
    testbed.wait_for_daemon(host)


@define_scenario("restarts")
def _restart_services(testbed: Testbed) -> None:
    """services restart, qfenced gets stray signals, and a library is updated under needrestart"""
    host = testbed.choose_host()
    library = "/lib/x86_64-linux-gnu/libc.so.6"
    for script in ("systemctl reload qfenced; systemctl restart qfenced libvirtd",
                   "systemctl kill --kill-whom=main --signal=TERM qfenced",
                   f"cp -p {library} /libc; mv /libc {library}; needrestart -l -r a"):
        _restart_daemon(testbed, host, script)
    testbed.wait_for_hosts()


@define_scenario("reboot")
def _reboot_host(testbed: Testbed) -> None:
    """a host reboots, and first migrates its VMs away"""
    host = testbed.choose_host()
    testbed.resettable_hosts.add(host.name)
    with host.expect_reboot(), testbed.record_fault("shutdown", [host]):
        host.run_script("systemd-run sh -c 'sleep 1; systemctl reboot'")
    testbed.wait_for_daemon(host)
    testbed.wait_for_hosts()


@define_scenario("snapshot", storage="nfs")
def _fail_after_snapshot(testbed: Testbed) -> None:
    """a backup tool takes a snapshot, and the host then loses its power"""
    host = testbed.choose_host()
    name = next(name for name, vm in testbed.get_vms().items() if vm["host"] == host.name)
    with testbed.record_fault("snapshot", [host], vm=name):
        host.run_script(f"virsh snapshot-create-as {name} top --disk-only --no-metadata --atomic")
    time.sleep(5)
    with testbed.expect_failover(host):
        testbed.cut_power([host])


@define_scenario("upgrade", starts_with_previous_package=True, has_datastores=False)
def _upgrade_hosts(testbed: Testbed) -> None:
    """hosts are upgraded from --previous-package and get datastores; then one is cut off"""
    package_path = Path(testbed.options.package)
    for host in testbed.hosts:
        with testbed.record_fault("upgrade", [host]):
            install_package(host, package_path)
        testbed.wait_for_daemon(host)
        testbed.wait_for_hosts()
    install_cli(package_path)
    add_datastores(testbed)
    with testbed.expect_failover(host := testbed.choose_host()):
        testbed.partition_hosts([host], testbed.link_networks)
    testbed.heal_hosts([host])
    testbed.wait_for_hosts()
