"""Runs several scenarios, some of them at once."""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .known_issues import find_known_issues
from .launch_control import is_late_through_emulation
from .machine import WATCHDOG_DEVICES
from .storage import STORAGE_TYPES
from .system import log_progress

_CORES_PER_RUN = 4
_RUN_TIMEOUT_S = 1400

# Each case is a storage type, scenarios, and further options. The longest come first.
SUITES = {
    "quick": [f"{case} --vcpus 1" for case in (
        "iscsi cluster-stall early-power-loss --stall-s 50", "ceph restarts early-power-loss",
        "nfs early-power-loss", "ceph negative-control")],
    "full": [
        "nfs uefi-guest", "nfs virsh --nfs-lease-s 45", "nfs interrupted-jobs",
        "ceph minority-silences slot-wins total-silence early-isolation early-power-loss",
        "nfs minority-silences slot-wins total-silence early-isolation --stall-s 9",
        "nfs nfs-late-fence nfs-late-writers", "nfs nfs-full-export nfs-recovered-locks",
        "ceph minority-silences early-power-loss --watchdog ipmi",
        "ceph slot-wins early-power-loss --device-timeout-s 1 --set failover_delay_ms=4500",
        "nfs freeze-hazard late-image-writes", "ceph late-image-writes", "ceph late-nvram-on-nfs",
        *(f"{storage} longest-silence partial-faults power-loss-after-silence"
          for storage in STORAGE_TYPES),
        "ceph minority-silences total-silence early-isolation --vms 18 --busy",
        "iscsi minority-silences slot-wins total-silence early-isolation --one-unit --chap",
        "iscsi minority-silences total-silence early-isolation --one-unit --vms 12 --busy",
        "iscsi longest-silence storage-stall --one-unit --vms 12 --busy",
        "iscsi iscsi-late-writes", "iscsi iscsi-held-write", "iscsi iscsi-closing-session",
        "iscsi iscsi-unknown-session iscsi-new-path",
        "iscsi iscsi-missing-secret iscsi-slot-volumes", "iscsi datastore-test --one-unit --chap",
        "iscsi linux-guest", "iscsi guest-clock", "nfs nfs-lock-expiry", "nfs nfs-delegation",
        *(f"{storage} random --seed {seed} --vcpus 2"
          for seed, storage in enumerate(STORAGE_TYPES, 1)),
        *(f"{storage} {scenarios}" for storage in STORAGE_TYPES for scenarios in (
            "cluster-stall full-stall uneven-stall held-stall storage-stall",
            "starved-stall stop-stall daemon-crash-stall",
            "overloaded-stall --profile fast --stall-s 15",
            "launch-stall migration-stall repeated-stalls even-split --profile fast --stall-s 35",
            "revocation-race lost-minority migration-partition",
            "partition storage-loss isolation", "power-cycle reboot held-writes")),
        *(f"{storage} {scenarios}" for storage in ("iscsi", "ceph") for scenarios in (
            "service-link-loss power-loss --profile fast", "storage-fence-alone",
            "cluster-stall full-stall --profile fast", "partition --no-datastores")),
        *(f"ceph watchdog-hang --watchdog {device}" for device in WATCHDOG_DEVICES),
        "iscsi datastore-test registration-with-path-down fence-without-answer",
        "iscsi scsi-claim-takeover datastore-loss", "iscsi volume-group", "iscsi restore",
        "iscsi write-held-in-target", "iscsi trusted-abort", "nfs nfs-lost-recall nfs-lock-release",
        "nfs datastore-test nfs-lock-alone", "nfs partition --no-datastores",
        "nfs power-loss", "nfs power-loss --no-datastores --nfs-lease-s 45",
        "nfs hung-writes", "ceph random-reads-after-stall --stall-s 50",
        "iscsi path-failover", "nfs boot-without-storage", "nfs snapshot", "ceph restarts",
        "ceph blocklisted-guest total-power-loss", "iscsi negative-control"],
}


def run_suite(cases: list[str], command: list[str], output_directory: Path,
              expects_known_issues: bool) -> bool:
    """`command` runs one scenario. Returns whether every case had its expected result."""
    def run_case(case: str) -> str:
        storage, *words = case.split()
        directory = output_directory / "-".join(word.lstrip("-") for word in case.split())
        log_path = directory.with_suffix(".log")
        with log_path.open("w") as log:
            status = subprocess.call(
                ["setpriv", "--pdeathsig=TERM", "timeout", str(_RUN_TIMEOUT_S), *command,
                 "--storage", storage, "--scenario", *words, "--output", directory],
                stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        summary_path = directory / "summary.json"
        summary = (json.loads(summary_path.read_text())
                   if status == 1 and summary_path.exists() else {})
        violations = summary.get("violations", {})
        is_expected = status == 0
        if "negative-control" in words:
            is_expected = bool(violations.get("P1"))
        elif summary and is_late_through_emulation(summary):
            log_progress(f"{case}: failed as expected, for testbed-5: a launch without the cluster "
                         f"took control_launch_s={summary['control_launch_s']:.0f}")
            return "failed as expected"
        elif expects_known_issues and (names := find_known_issues(violations)):
            log_progress(f"{case}: failed as expected, for {', '.join(names)}")
            return "failed as expected"
        log_progress(f"{case}: passed" if is_expected else
                     f"{case}: FAILED with exit status {status}\n{log_path.read_text()[-6000:]}")
        return "passed" if is_expected else "failed"

    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // _CORES_PER_RUN)) as executor:
        results = list(executor.map(run_case, cases))
    print(f"testbed: {results.count('passed')} passed, {results.count('failed')} failed, "
          f"{results.count('failed as expected')} expected failures")
    return "failed" not in results
