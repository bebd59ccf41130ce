"""Drains a rack of QEMU guests over one rate-limited link with a deep buffer:
PYTHONPATH=lab python3 bench/saturated_link.py OUTPUT_DIRECTORY [--mbit-s N] [--buffer-ms N]

It needs root, and runs in a network namespace of its own. All hosts' migrations, lease datagrams,
log and storage traffic cross the link, in both directions. It prints one line of JSON, and exits
with status 1 if a host paused or a guest restarted.
"""

import argparse
import ctypes
import json
import os
import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

import qfence_lab.cluster
from qfence_lab.addresses import BLOCK_PORT, PEER_PORT
from qfence_lab.fleet import make_small_fleet
from qfence_lab.host import Host
from qfence_lab.libvirt_hypervisor import LibvirtHypervisor, write_guest_image
from qfence_lab.live import LiveLab, wait_until
from qfence_lab.scenario import VmSpec
from qfence_lab.schema import Table

CLONE_NEWNET = 0x40000000


def limit_loopback(mbit_s: int, buffer_ms: int) -> None:
    """Queues on ingress, as a switch does: TCP limits a queue that is on its sender's egress.

    The hop from the lab's proxies to their targets bypasses the link.
    """
    add_filter = "tc filter add dev lo parent ffff: protocol ip"
    bypasses = (f"dport {PEER_PORT} 0xffff", f"sport {PEER_PORT} 0xffff match ip protocol 6 0xff",
                f"dport {BLOCK_PORT} 0xffff", f"sport {BLOCK_PORT} 0xffff")
    commands = [
        "ip link set lo mtu 1500 up", "ip link add link0 type ifb", "ip link set link0 up",
        f"tc qdisc add dev link0 root tbf rate {mbit_s}mbit burst 256k latency {buffer_ms}ms",
        "tc qdisc add dev lo ingress",
        *(f"{add_filter} prio 1 u32 match ip {match} flowid 1:1" for match in bypasses),
        f"{add_filter} prio 2 u32 match u32 0 0 action mirred egress redirect dev link0"]
    Path("/proc/sys/net/ipv4/tcp_congestion_control").write_text("reno")  # It fills any buffer.
    for command in commands:
        subprocess.run(command.split(), check=True)


def copy_stream(source: socket.socket, destination: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(1 << 18):
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)


def relay_connections(listener: socket.socket, path: str) -> None:
    while True:
        client, server = listener.accept()[0], socket.socket(socket.AF_UNIX)
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with suppress(OSError):
            server.connect(path)
            for sockets in ((client, server), (server, client)):
                threading.Thread(target=copy_stream, args=sockets, daemon=True).start()


class TcpHypervisor(LibvirtHypervisor):
    """Its migrations use TCP, and its guests fill their memory."""

    extra_watchdog_arguments: list[str] = []

    def get_watchdog_arguments(self) -> list[str]:
        return [*super().get_watchdog_arguments(), *self.extra_watchdog_arguments]

    def get_daemon_options(self, host: Host) -> Table:
        listener = socket.create_server((host.link_ips[0], 0))
        path = self.get_uri(host).partition("socket=")[2]
        threading.Thread(target=relay_connections, args=(listener, path), daemon=True).start()
        return super().get_daemon_options(host) | {
            "libvirt_migration_uri": "qemu+tcp://{}:{}/session".format(*listener.getsockname())}

    def prepare_vm(self, vm: VmSpec, image_path: Path, boot_load_directory: Path) -> Table:
        fields = super().prepare_vm(vm, image_path, boot_load_directory)
        write_guest_image(image_path, fields["memory_mib"])
        return fields | {
            "libvirt_xml": fields["libvirt_xml"].replace(">16<", f">{fields['memory_mib']}<")}


class DelayMeter:
    """Measures the link's queue with a datagram every 20 ms."""

    def __init__(self) -> None:
        self.delays_ms: list[float] = []
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind(("127.0.0.1", 0))
        for target in (self._send_datagrams, self._receive_datagrams):
            threading.Thread(target=target, daemon=True).start()

    def _send_datagrams(self) -> None:
        while True:
            self._socket.sendto(str(time.monotonic()).encode(), self._socket.getsockname())
            time.sleep(0.02)

    def _receive_datagrams(self) -> None:
        while True:
            send_time_s = float(self._socket.recv(64))
            self.delays_ms.append(1000 * (time.monotonic() - send_time_s))


def count_link_bytes() -> int:
    qdiscs = json.loads(subprocess.check_output("tc -j -s qdisc show dev link0".split()))
    return int(qdiscs[0]["bytes"])


def measure_drain(arguments: argparse.Namespace) -> Table:
    document = make_small_fleet(3, 2, 0, hypervisor="libvirt", lease_ms=None, **dict(
        (key, int(value) if value.isdigit() else value)
        for key, value in (setting.split("=") for setting in arguments.set)))
    lab = LiveLab(document | {"storage": {"mode": "enforce"}, "vms": [
        {"name": "vm", "count": arguments.guests, "memory_mib": arguments.memory_mib, "vcpus": 1,
         "live_migration": True, "initial_hosts": ["r1"]}]}, arguments.output_directory)
    try:
        print(lab.run_cli("cluster", "failover").stdout, file=sys.stderr)
        meter, start_s, start_bytes = DelayMeter(), time.monotonic(), count_link_bytes()
        print(lab.run_cli("host", "drain", "r1", "--wait", timeout_s=1200).stderr, file=sys.stderr)
        wait_until(lambda: all(vm["state"] == "running" and not vm["host"].startswith("r1")
                               for vm in lab.get_vms().values()), 600)
        duration_s, link_bytes = time.monotonic() - start_s, count_link_bytes() - start_bytes
        delays_ms = sorted(meter.delays_ms)
    finally:
        evidence = lab.stop()
    return {
        "drain_s": round(duration_s, 1),
        "limit_s": round(arguments.guests * arguments.memory_mib * 2**20
                         / (arguments.mbit_s * 125_000), 1),
        "link_use": round(link_bytes / duration_s / (arguments.mbit_s * 125_000), 2),
        "delay_ms": {name: round(delays_ms[int(share * (len(delays_ms) - 1))])
                     for name, share in (("p50", 0.5), ("p99", 0.99), ("max", 1))},
        "pauses": len(evidence.get_host_events("frozen")),
        "restarts": sum(not instance.is_standby for instances in evidence.instances.values()
                        for instance in instances[1:]),
        "load": round(os.getloadavg()[0])}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--mbit-s", type=int, default=200)
    parser.add_argument("--buffer-ms", type=int, default=4000)
    parser.add_argument("--guests", type=int, default=12)
    parser.add_argument("--memory-mib", type=int, default=128)
    parser.add_argument("--long-lease", action="store_true", help="needed for 0.6.0")
    parser.add_argument("--set", action="append", default=[], metavar="SETTING=VALUE")
    arguments = parser.parse_args()
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        sys.exit("cannot create a network namespace; run this as root")
    limit_loopback(arguments.mbit_s, arguments.buffer_ms)
    if not arguments.long_lease:  # The lab has no storage filter, which the short lease requires.
        TcpHypervisor.extra_watchdog_arguments = ["--waive-storage-filter"]
        arguments.set.append("failover_delay_ms=10000")
    setattr(qfence_lab.cluster, "LibvirtHypervisor", TcpHypervisor)
    result = measure_drain(arguments)
    print(json.dumps(result))
    return 1 if result["pauses"] or result["restarts"] else 0


if __name__ == "__main__":
    sys.exit(main())
