"""Faults that may overlap. Each has a row in faults.jsonl, and an `end` row with its index."""

import itertools
import random
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from qfence_lab.json_lines import append_row
from qfence_lab.schema import Table

from .. import network
from ..deployment import install_package
from ..machine import Machine
from ..system import CommandError, log_progress
from ..testbed import Testbed

HOST_FAULT_WEIGHTS = {"power": 4, "blackout": 7, "hold": 1, "daemon-crash": 2, "daemon-pause": 1,
                      "watchdog-hang": 1, "libvirtd-crash": 1, "qemu-crash": 1}
FAULT_WEIGHTS = HOST_FAULT_WEIGHTS | {"stall": 3}
# They end before a freeze, around it, around the revocation, and after the recovery.
_DURATION_RANGES_S = ((5, 25), (25, 38), (38, 50), (50, 75))
_SCRIPT_TIMEOUT_S = 30

Step = Callable[[], object]


class FaultInjector:
    def __init__(self, testbed: Testbed) -> None:
        self._testbed = testbed
        self._event_indexes = itertools.count()
        self._cut_counts: Counter[tuple[str, int]] = Counter()  # By network and host index.
        self._network_lock = threading.Lock()

    def draw_fault(self, generator: random.Random, weights: dict[str, int], host: Machine) -> Step:
        """Returns a function that injects a fault and returns at its end. Of the faults that
        overlap, no two may have the same `host`."""
        (kind,) = generator.choices(list(weights), list(weights.values()))
        networks = generator.choice((self._testbed.link_networks, network.STORAGE_NETWORKS,
                                     network.DATA_NETWORKS))
        for_s = round(generator.uniform(*generator.choice(_DURATION_RANGES_S)), 1)
        return {
            "power": partial(self._cut_power, host, for_s),
            "blackout": partial(self.black_out_hosts, [host], networks, for_s),
            "stall": partial(self.black_out_hosts, self._testbed.hosts, networks, for_s),
            "hold": partial(self._hold_frames, host, networks, for_s),
            "daemon-crash": partial(self._crash_service, host, "qfenced", "daemon"),
            "libvirtd-crash": partial(self._crash_service, host, "libvirtd", "libvirtd"),
            "daemon-pause": partial(self._pause_daemon, host, for_s),
            "watchdog-hang": partial(self._hang_watchdog, host),
            "qemu-crash": partial(self._crash_guests, host)}[kind]

    def upgrade_hosts(self, names: Sequence[str]) -> None:
        for host in map(self._testbed.get_host, names):
            self._inject_fault("upgrade", [host], {"target": "daemon", "for_s": 0},
                               partial(install_package, host, Path(self._testbed.options.package)),
                               partial(_wait_for_service, host, "qfenced"))
            self._testbed.wait_for_daemon(host)

    def _cut_power(self, host: Machine, for_s: float) -> None:
        def boot_host() -> None:
            host.restore_power()
            _wait_for_service(host, "qfenced")

        self._inject_fault("crash", [host], {"target": "host", "for_s": for_s},
                           host.cut_power, boot_host)

    def black_out_hosts(self, hosts: list[Machine], networks: Sequence[str], for_s: float) -> None:
        def add_cuts(increment: int) -> None:
            with self._network_lock:
                for name in networks:
                    self._cut_counts.update({(name, host.index): increment for host in hosts})
                    cut = [host.index for host in hosts if self._cut_counts[name, host.index]]
                    network.disconnect_links([name], cut)
                    network.connect_links(
                        [name], [host.index for host in hosts if host.index not in cut])

        self._inject_fault("blackout", hosts,
                           self._testbed.describe_cut(networks) | {"for_s": for_s},
                           partial(add_cuts, 1), partial(add_cuts, -1))

    def _hold_frames(self, host: Machine, networks: Sequence[str], for_s: float) -> None:
        self._inject_fault("hold", [host], self._testbed.describe_cut(networks) | {"for_s": for_s},
                           partial(host.hold_frames, networks),
                           partial(host.release_frames, networks))

    def _crash_service(self, host: Machine, unit: str, target: str) -> None:
        self._inject_fault("crash", [host], {"target": target, "for_s": 1},
                           partial(_send_signal, host, unit, "KILL"),
                           partial(_wait_for_service, host, unit))

    def _pause_daemon(self, host: Machine, for_s: float) -> None:
        self._inject_fault("pause", [host], {"target": "daemon", "for_s": for_s},
                           partial(_send_signal, host, "qfenced", "STOP"),
                           partial(_send_signal, host, "qfenced", "CONT"))

    def _hang_watchdog(self, host: Machine) -> None:
        self._inject_fault("pause", [host], {"target": "watchdog", "for_s": 15},
                           partial(_send_signal, host, "qfence-watchdog", "STOP"),
                           partial(_wait_for_service, host, "qfenced"))

    def _crash_guests(self, host: Machine) -> None:
        self._inject_fault("crash", [host], {"target": "qemu", "for_s": 1}, partial(
            host.run_script, "for path in /run/libvirt/qemu/vm*.pid; do kill -KILL $(<$path); done",
            timeout_s=_SCRIPT_TIMEOUT_S), lambda: None)

    def _inject_fault(self, action: str, hosts: list[Machine], keys: Table, begin: Step,
                      end: Step) -> None:
        row = {"event_index": next(self._event_indexes), "hosts": [host.name for host in hosts]}
        with self._record_row(row | {"action": action} | keys):
            begin()
        time.sleep(keys["for_s"])
        with self._record_row(row | {"action": "end"}):
            end()

    @contextmanager
    def _record_row(self, row: Table) -> Iterator[None]:
        """A script fails if its host was reset or has no guest. The row then has an `error`."""
        log_progress(" ".join(f"{key}={value}" for key, value in row.items()))
        begin_ns = time.monotonic_ns()
        try:
            yield
        except CommandError as error:
            row["error"] = str(error)
        append_row(self._testbed.output_directory / "faults.jsonl",
                   row | {"begin_ns": begin_ns, "applied_ns": time.monotonic_ns()})


def _send_signal(host: Machine, unit: str, signal_name: str) -> None:
    host.run_script(f"systemctl kill --kill-whom=main --signal={signal_name} {unit}",
                    timeout_s=_SCRIPT_TIMEOUT_S)


def _wait_for_service(host: Machine, unit: str) -> None:
    host.wait_for_script(f"systemctl is-active {unit}")
