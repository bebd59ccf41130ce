"""Crashes the host of a PostgreSQL guest and its application, and compares the reported times with
their first commits and the forecast:
python -m service_failover GUEST_DIRECTORY OUTPUT_DIRECTORY.

build_guest.sh writes GUEST_DIRECTORY. Exits with status 1 if the order or a time is wrong.
"""

import argparse
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import LiveLab, wait_until

CHECKS = {"db": "exec:/usr/lib/postgresql/15/bin/pg_isready", "app": "exec:test -e /run/app-ready"}
MAX_ERROR_S = 2
BOOT_TIMEOUT_S = 600
LOAD_DURATION_S = 30


class CommitObserver:
    """Receives a guest's serial port, on which it sends one line after its first commit."""

    def __init__(self) -> None:
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.1", 0))
        self.commit_times_s: list[float] = []
        threading.Thread(target=self._receive_lines, daemon=True).start()

    def _receive_lines(self) -> None:
        while True:
            if b"\n" in self.socket.recv(4096):
                self.commit_times_s.append(time.time())


def find_free_port() -> int:
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        return int(probe.getsockname()[1])


def make_domain_xml(role: str, guest_directory: Path, serial_port: int, local_port: int,
                    peer_port: int) -> str:
    """The two guests share an Ethernet link, which UDP on loopback carries."""
    mask = "systemd.mask=postgresql@15-main.service" if role == "app" else ""
    return f"""<domain type='qemu'>
  <name>{role}</name><memory unit='MiB'>1024</memory><vcpu>2</vcpu>
  <os><type arch='x86_64' machine='pc'>hvm</type>
    <kernel>{guest_directory}/vmlinuz</kernel><initrd>{guest_directory}/initrd.img</initrd>
    <cmdline>root=/dev/vda ro quiet net.ifnames=0 role={role} {mask}</cmdline></os>
  <features><acpi/></features>
  <devices>
    <disk type='file'><driver name='qemu' type='raw'/><source file='{guest_directory}/{role}.raw'/>
      <target dev='vda' bus='virtio'/></disk>
    <interface type='udp'><model type='virtio'/>
      <source address='127.0.0.1' port='{peer_port}'>
        <local address='127.0.0.1' port='{local_port}'/></source></interface>
    <serial type='null'><target port='0'/></serial>
    <serial type='udp'><source mode='bind' host='127.0.0.1' service='0'/>
      <source mode='connect' host='127.0.0.1' service='{serial_port}'/><target port='1'/></serial>
    <channel type='unix'><target type='virtio' name='org.qemu.guest_agent.0'/></channel>
    <controller type='usb' model='none'/><memballoon model='none'/>
  </devices>
</domain>"""


def add_guests(lab: LiveLab, guest_directory: Path, observers: dict[str, CommitObserver],
               has_order: bool) -> None:
    link_ports = [find_free_port(), find_free_port()]
    vms = []
    for index, (role, check) in enumerate(CHECKS.items()):
        disk_path = guest_directory / f"{role}.raw"
        subprocess.run(["cp", guest_directory / "disk.raw", disk_path], check=True)
        disk_path.chmod(0o666)
        xml = make_domain_xml(role, guest_directory, observers[role].socket.getsockname()[1],
                              link_ports[index], link_ports[1 - index])
        vms.append({"name": role, "memory_mib": 1024, "vcpus": 2,
                    "priority": 900 - 400 * index, "ready_check": check, "libvirt_xml": xml})
    rules: list[dict[str, object]] = [{"name": "host", "kind": "affinity", "vms": list(CHECKS)}]
    if has_order:
        rules.append({"name": "order", "kind": "start_after", "vms": ["app"], "after": ["db"]})
    exchange = lab.send_request("POST", "/v1/vms/apply", {"vms": vms, "rules": rules})
    if not exchange.is_ok:
        sys.exit(str(exchange.get_outcome()))


def is_throttled(lab: LiveLab, name: str) -> bool:
    return "boot admission" in (lab.get_vms()[name]["reason"] or "")


def measure_failover(lab: LiveLab, observers: dict[str, CommitObserver], number: int,
                     has_order: bool) -> bool:
    """Prints the times of one failover, and returns whether they are correct."""
    def wait_for_commits(count: int) -> None:
        wait_until(lambda: all(len(observer.commit_times_s) == count
                               for observer in observers.values())
                   and all(vm["readiness"] == "ready" for vm in lab.get_vms().values()),
                   BOOT_TIMEOUT_S, f"commit {count} of each guest")

    wait_for_commits(number)
    time.sleep(LOAD_DURATION_S)
    host = lab.get_vms()["db"]["host"]
    plan = lab.send_request("POST", "/v1/plan", {"fail": [host]}).parse_body()
    forecasts_ms = {row["vm"]: row["predicted_ready_ms"] for row in plan["placements"]}
    crash_time_s = time.time()
    lab.inject("crash", hosts=[host])
    if not has_order:
        wait_until(lambda: is_throttled(lab, "app"), BOOT_TIMEOUT_S, "the throttle of app")
        print(f"app is throttled after {time.time() - crash_time_s:.1f} s")
        wait_until(lambda: not is_throttled(lab, "app"), BOOT_TIMEOUT_S, "the release of app")
        print(f"app is released after {time.time() - crash_time_s:.1f} s")
    wait_for_commits(number + 1)
    incident = lab.get_json("/v1/incidents/latest")
    fault_s = incident["incident"]["fault_time_ms"] / 1000 - crash_time_s
    rows = {row["vm"]: row for row in incident["vms"]}
    print(f"Seconds after the crash. The incident dates the fault at {fault_s:.2f}.")
    print("VM    started  running    ready  first commit  error  forecast")
    errors_s: list[float] = []
    for role, observer in observers.items():
        started_s, running_s, ready_s = (fault_s + rows[role][key] / 1000
                                         for key in ("started_ms", "running_ms", "ready_ms"))
        commit_s = observer.commit_times_s[number] - crash_time_s
        errors_s.append(ready_s - commit_s)
        print(f"{role:4}{started_s:9.2f}{running_s:9.2f}{ready_s:9.2f}{commit_s:14.2f}"
              f"{errors_s[-1]:+7.2f}{fault_s + forecasts_ms[role] / 1000:10.2f}")
    print(lab.run_cli("incident", "show").stdout, flush=True)
    lab.inject("restart", hosts=[host])
    key = "started_ms" if has_order else "ready_ms"
    is_ordered: bool = rows["app"][key] >= rows["db"]["ready_ms"]
    return is_ordered and all(abs(error_s) <= MAX_ERROR_S for error_s in errors_s)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("guest_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--failover-count", type=int, default=1)
    parser.add_argument("--throttle", action="store_true",
                        help="start both guests at once, under max_boots_per_datastore=1")
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True)
    observers = {role: CommitObserver() for role in CHECKS}
    lab = LiveLab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=1000,
                                   max_boots_per_datastore=int(options.throttle)),
                  options.output_directory)
    try:
        add_guests(lab, options.guest_directory.resolve(), observers, not options.throttle)
        results = [measure_failover(lab, observers, number, not options.throttle)
                   for number in range(1, options.failover_count + 1)]
        return 0 if all(results) else 1
    finally:
        lab.stop()


if __name__ == "__main__":
    sys.exit(main())
