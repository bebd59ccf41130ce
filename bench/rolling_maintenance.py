"""Reboots every host of a lab with `qfence host roll`, under load and with one host failure.

    PYTHONPATH=lab python3 bench/rolling_maintenance.py OUTPUT_DIRECTORY [HOSTS_PER_RACK]

The `dev` VMs cannot migrate, and get the operators' requests. A host of the last rack crashes while
the second rack drains. Exits with 1 if any other VM has stopped, apart from that host's.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from qfence_lab.fleet import make_fleet
from qfence_lab.live import LiveLab
from qfence_lab.processes import get_program_path

FAILED_HOST = "r4-h2"


class RollObserver:
    """Reboots each host that the roll's command names, and records the phases and the stops."""

    def __init__(self, lab: LiveLab, request_directory: Path) -> None:
        self.lab = lab
        self.request_directory = request_directory
        self.start_s = time.monotonic()
        self.revision = lab.get_json("/v1/status")["revision"]
        self.phase: tuple[int, str] | None = None
        self.rebooting_hosts: set[str] = set()
        self.has_failed = False
        self.reasons_by_stopped_vm: dict[str, str] = {}
        self.migration_count = 0

    def run_roll(self, *arguments: str) -> int:
        with tempfile.TemporaryFile("w+") as output:
            process = subprocess.Popen(
                [get_program_path("qfence"), "host", "roll", *arguments, "--command", 'touch "$1"'],
                cwd=self.request_directory, stderr=output,
                env={**os.environ, "QFENCE_CONFIG": str(self.lab.cluster.client_config_path)})
            while process.returncode is None:
                time.sleep(0.5)
                process.poll()
                self.reboot_hosts()
                self.read_progress()
            output.seek(0)
            for line in output:
                if line.startswith(("qfence:", "warning:")):
                    self.report(line.rstrip())
        return process.returncode

    def report(self, text: str) -> None:
        print(f"{time.monotonic() - self.start_s:7.1f} s  {text}", flush=True)

    def reboot_hosts(self) -> None:
        for path in self.request_directory.iterdir():
            path.unlink()
            self.lab.inject("shutdown", hosts=[path.name])
            self.rebooting_hosts.add(path.name)
        names = [name for name in self.rebooting_hosts if not self.lab.hosts[name].get_processes()]
        if names:
            self.lab.inject("restart", hosts=names)
            self.rebooting_hosts -= set(names)

    def read_progress(self) -> None:
        batch = self.lab.get_json(f"/v1/events?after={self.revision}", via="witness")
        assert not batch["has_gap"]
        for event in batch["events"]:
            self.revision = event["revision"]
            self.migration_count += event["event"] == "migrating"
            if event["event"] in ("stopping", "queued", "waiting", "stopped", "error"):
                self.reasons_by_stopped_vm.setdefault(event["vm"], event["reason"])
        roll = self.lab.get_json("/v1/roll", via="witness")["roll"]
        if roll and self.phase != (phase := (roll["batch_number"], roll["phase"])):
            self.phase = phase
            self.report(f"batch {phase[0]}, {phase[1]}; {self.migration_count} migrations so far")
        if self.phase == (2, "draining") and not self.has_failed:
            self.has_failed = True
            self.lab.inject("crash", hosts=[FAILED_HOST])
            self.report(f"{FAILED_HOST} has crashed")


def main() -> int:
    directory = Path(sys.argv[1])
    document = make_fleet(int(sys.argv[2]) if len(sys.argv) > 2 else 20, lease_ms=None)
    for group in document["vms"]:
        group["live_migration"] = group["name"] != "dev"
    (request_directory := directory / "requests").mkdir(parents=True)
    lab = LiveLab(document, directory / "lab")
    try:
        placement = {name: vm["host"] for name, vm in lab.get_vms().items()}
        print(lab.run_cli("host", "roll", "--by", "rack", "--dry-run").stdout[:700], flush=True)
        lab.inject("load", rate_per_s=5, vms=["dev"], via=["witness"])
        observer = RollObserver(lab, request_directory)
        stop_status = observer.run_roll("--by", "rack", "--reboot")
        lab.inject("restart", hosts=[FAILED_HOST])
        final_status = observer.run_roll("--resume")
        displaced_count = sum(vm["host"] != placement[name] for name, vm in lab.get_vms().items()
                              if not name.startswith("dev"))
    finally:
        evidence = lab.stop()
    stops = {name: reason for name, reason in observer.reasons_by_stopped_vm.items()
             if not name.startswith("dev")}
    unexpected = {name: reason for name, reason in stops.items() if reason != "its host was fenced"}
    violations = [name for name, promise in evidence.summary["promises"].items()
                  if promise["violations"]]
    observer.report(
        f"exit statuses {stop_status} and {final_status}; {observer.migration_count} migrations; "
        f"{len(stops) - len(unexpected)} VMs restarted by a fence; other stops: {unexpected}; "
        f"{displaced_count} VMs on another host than before; violated promises: {violations}; "
        f"load average {os.getloadavg()[1]:.0f}")
    return int(bool(unexpected or violations or final_status))


if __name__ == "__main__":
    sys.exit(main())
