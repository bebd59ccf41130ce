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

from qfence_lab.boot_load import HEARTBEAT_OFFSET, BootLoad, build_replay_image
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import LiveLab, wait_until

CHECKS = {"db": "exec:/usr/lib/postgresql/15/bin/pg_isready", "app": "exec:test -e /run/app-ready"}
MAX_ERROR_S = 2
BOOT_TIMEOUT_S = 600
LOAD_DURATION_S = 30
BUSY_GUEST_REQUEST_RATE = 330  # Its boot then takes 77 s.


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


def add_guests(lab: LiveLab, guest_directory: Path, observers: dict[str, CommitObserver]) -> None:
    link_ports = [find_free_port(), find_free_port()]
    vms = []
    for index, (role, check) in enumerate(CHECKS.items()):
        disk_path = guest_directory / f"{role}.raw"
        subprocess.run(["cp", guest_directory / "disk.raw", disk_path], check=True)
        disk_path.chmod(0o666)
        xml = make_domain_xml(role, guest_directory, observers[role].socket.getsockname()[1],
                              link_ports[index], link_ports[1 - index])
        vms.append({"name": role, "memory_mib": 1024, "vcpus": 2,
                    "ready_check": check, "libvirt_xml": xml})
    rules = [{"name": "host", "kind": "affinity", "vms": list(CHECKS)},
             {"name": "order", "kind": "start_after", "vms": ["app"], "after": ["db"]}]
    exchange = lab.send_request("POST", "/v1/vms/apply", {"vms": vms, "rules": rules})
    if not exchange.is_ok:
        sys.exit(str(exchange.get_outcome()))


def add_busy_guest(lab: LiveLab, guest_directory: Path) -> None:
    """It replays a boot slowly, and meanwhile fills max_boots_per_datastore=1."""
    image = bytearray(build_replay_image(BootLoad("after_crash")))
    image[HEARTBEAT_OFFSET] = 1
    disk_path = guest_directory / "busy.raw"
    disk_path.write_bytes(image)
    disk_path.chmod(0o666)
    xml = f"""<domain type='qemu'><name>busy</name><memory unit='MiB'>16</memory>
  <os><type arch='x86_64' machine='pc'>hvm</type></os>
  <devices><disk type='file'><driver name='qemu' type='raw'/><source file='{disk_path}'/>
    <iotune><total_iops_sec>{BUSY_GUEST_REQUEST_RATE}</total_iops_sec></iotune>
    <target dev='vda' bus='virtio'/></disk></devices></domain>"""
    vm = {"name": "busy", "memory_mib": 16, "vcpus": 1, "priority": 1000, "ha": False,
          "libvirt_xml": xml}
    exchange = lab.send_request("POST", "/v1/vms/apply", {"vms": [vm]})
    if not exchange.is_ok:
        sys.exit(str(exchange.get_outcome()))
    wait_until(lambda: bool(lab.get_vms()["busy"]["state"] == "running"))


def measure_throttle(lab: LiveLab) -> None:
    def is_throttled() -> bool:
        return "boot admission" in (lab.get_vms()["db"]["reason"] or "")

    wait_until(is_throttled, description="the throttle of db")
    start_time_s = time.time()
    wait_until(lambda: not is_throttled(), BOOT_TIMEOUT_S, "the release of db")
    release_time_s = time.time()
    wait_until(lambda: bool(lab.get_vms()["db"]["readiness"] == "ready"), BOOT_TIMEOUT_S)
    print(f"db was throttled for {release_time_s - start_time_s:.1f} s, and ready "
          f"{time.time() - release_time_s:.1f} s later.", flush=True)
    lab.run_cli("cluster", "set", "max_boots_per_datastore=0")


def measure_failover(lab: LiveLab, observers: dict[str, CommitObserver], number: int) -> bool:
    """Prints the times of one failover, and returns whether they are correct."""
    def wait_for_commits(count: int) -> None:
        wait_until(lambda: all(len(observer.commit_times_s) == count
                               for observer in observers.values())
                   and all(vm["readiness"] == "ready" for name, vm in lab.get_vms().items()
                           if name in CHECKS),
                   BOOT_TIMEOUT_S, f"commit {count} of each guest")

    wait_for_commits(number)
    time.sleep(LOAD_DURATION_S)
    host = lab.get_vms()["db"]["host"]
    plan = lab.send_request("POST", "/v1/plan", {"fail": [host]}).parse_body()
    forecasts_ms = {row["vm"]: row["predicted_ready_ms"] for row in plan["placements"]}
    crash_time_s = time.time()
    lab.inject("crash", hosts=[host])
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
    is_ordered: bool = rows["app"]["started_ms"] >= rows["db"]["ready_ms"]
    return is_ordered and all(abs(error_s) <= MAX_ERROR_S for error_s in errors_s)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("guest_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--failover-count", type=int, default=1)
    parser.add_argument("--throttle", action="store_true",
                        help="throttle the database's first boot, behind another guest's")
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True)
    observers = {role: CommitObserver() for role in CHECKS}
    lab = LiveLab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=1000,
                                   max_boots_per_datastore=int(options.throttle)),
                  options.output_directory)
    try:
        if options.throttle:
            add_busy_guest(lab, options.guest_directory.resolve())
        add_guests(lab, options.guest_directory.resolve(), observers)
        if options.throttle:
            measure_throttle(lab)
        results = [measure_failover(lab, observers, number)
                   for number in range(1, options.failover_count + 1)]
        return 0 if all(results) else 1
    finally:
        lab.stop()


if __name__ == "__main__":
    sys.exit(main())
