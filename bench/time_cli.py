"""Times the CLI's commands and the web page's reads on 80 hosts, with 3,200 and with 40,000 VMs.

One machine cannot run 40,000 processes, so the further VMs are too large for any host and stay
queued.
"""

import statistics
import tempfile
import time
import timeit
from pathlib import Path

from qfence_lab.fleet import make_fleet
from qfence_lab.live import LiveLab

REPEAT_COUNT = 5
COMMAND_LINES = (
    "status", "host list", "vm list", "vm list --host r1-h1", "vm explain db-{number}", "events",
    "audit", "plan --fail r1", "vm disable dev-{number}", "vm relocate web-{number} --wait",
    "vm export --output {directory}/all.toml", "vm validate {directory}/all.toml",
    "vm apply {directory}/all.toml", "vm check", "incident list", "rule list", "webhook show",
    "vm set web-* --add-tags tag{number}", "vm disable --tag tag1 --dry-run",
    "rule add host-spread spread{number} --tags tag1 --dry-run", "vm migrate app-1?? --dry-run",
    "vm restart app-{number}", "host set r1-h{number} --labels gpu", "host drain r1 --dry-run",
    "cluster rebalance --allow-restart --dry-run", "cluster backup {directory}/{number}.backup",
    "vm show db-{number}", "host show r2-h{number}", "disk list", "datastore list",
    "cluster failover", "cluster settings", "token list", "plan --fail r2-h{number}",
    "host roll r1 --by rack --dry-run")
PAGE_TARGETS = ("status", "hosts?stale=true", "recovery?stale=true", "events?limit=30",
                "vms?stale=true&limit=20", "vms?stale=true&limit=20&search=web-1",
                "vms?stale=true&limit=20&state=queued", "incidents", "readiness", "failover",
                "drains", "rules", "roll")


def print_durations(name: str, durations_ms: list[float]) -> None:
    print(f"  {name:46} median {statistics.median(durations_ms):6.0f} ms, "
          f"range {min(durations_ms):.0f}-{max(durations_ms):.0f}", flush=True)


def time_read(lab: LiveLab, target: str) -> None:
    leader = lab.get_leader()
    durations_s = timeit.repeat(lambda: lab.get_json(target, via=leader), number=1,
                                repeat=REPEAT_COUNT)
    print_durations(f"GET {target}", [1000 * duration_s for duration_s in durations_s])


def time_command(lab: LiveLab, directory: Path, line: str, repeat_count: int) -> None:
    durations_ms = []
    for number in range(1, repeat_count + 1):
        start_s = time.monotonic()
        result = lab.run_cli(*line.format(number=number, directory=directory).split())
        durations_ms.append(1000 * (time.monotonic() - start_s))
        if result.returncode != 0:
            print(f"  {line} exited with {result.returncode}: {result.stderr.strip()[:100]}")
    print_durations(line, durations_ms)


def time_all_commands(lab: LiveLab, directory: Path) -> None:
    print(len(lab.get_vms()), "VMs")
    for line in COMMAND_LINES:
        time_command(lab, directory, line, REPEAT_COUNT)
    for target in PAGE_TARGETS:
        time_read(lab, f"/v1/{target}")


def time_addition(lab: LiveLab, directory: Path, vm_count: int) -> None:
    rows = (f"new-{vm_count}-{index},1000000,2,{index % 1000}\n" for index in range(vm_count))
    path = directory / f"add-{vm_count}.csv"
    path.write_text("name,memory_mib,vcpus,priority\n" + "".join(rows))
    time_command(lab, directory, "vm apply {directory}/" + path.name, 1)


def main() -> None:
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        lab = LiveLab(make_fleet(20), directory / "lab")
        try:
            time_all_commands(lab, directory)
            time_addition(lab, directory, 3_200)
            time_addition(lab, directory, 33_600)
            time_all_commands(lab, directory)
        finally:
            print("fenced hosts:", len(lab.stop().get_fenced_hosts()))


if __name__ == "__main__":
    main()
