"""Checks spec/reboot.pml, cold_quorum.pml, founding.pml and feature_version.pml, with variants."""

import re
from pathlib import Path

import pytest

pytestmark = pytest.mark.cpu_bound

SPEC_DIRECTORY = Path(__file__).parents[2] / "spec"
SMALL = "ROLE_COUNT=2 HAS_EMPTY_DISKS=0"
ONE_ABSENT = f"{SMALL} KEEP_VOTER_ORDER STALE_DISK_COUNT=0 ABSENT_COUNT=1"

# Each case is a model and its definitions. BUG defaults to none.
SAFE_CASES = [
    "cold_quorum", "founding", "feature_version", "reboot ROLE_COUNT=2",
    f"reboot {SMALL} TRUST_MODE=2",
    f"reboot {SMALL} HAS_REMOVAL=1", f"reboot {SMALL} TRUST_MODE=1 STALE_DISK_COUNT=0",
    f"reboot {ONE_ABSENT} HAS_NOTICES=0 BUG=recovery_is_reachable"]
VIOLATED_CASES = [
    *(f"reboot {SMALL} BUG={bug}" for bug in """
      notice_from_unverified_voter notice_keeps_verified_level notice_of_earlier_boot
      notice_outlives_recovery cold_quorum_of_two_thirds recovery_resets_stale_count""".split()),
    f"reboot {SMALL} HAS_NOTICES=0 STALE_DISK_COUNT=2",
    f"reboot {SMALL} HAS_NOTICES=0 HAS_REMOVAL=1 BUG=uncommitted_removal_counts",
    f"reboot {SMALL} HAS_NOTICES=0 KEEP_VOTER_ORDER BUG=peers_confirm_position",
    f"reboot {SMALL} TRUST_MODE=1",
    f"reboot {SMALL} TRUST_MODE=2 BUG=trust_decided_by_candidate",
    f"reboot {SMALL} TRUST_MODE=2 BUG=notice_under_trust",
    "reboot ROLE_COUNT=2 STALE_DISK_COUNT=0 TRUST_MODE=1 BUG=trust_covers_empty_disk",
    "reboot ROLE_COUNT=2 STALE_DISK_COUNT=0 VOTER_COUNT=4 MAX_LOG_LENGTH=1 "
    "BUG=notice_covers_empty_disk",
    *(f"reboot {ONE_ABSENT} {rule} BUG=recovery_is_reachable"
      for rule in ("HAS_NOTICES=1", "HAS_NOTICES=0 HAS_REMOVAL=1", "HAS_NOTICES=0 TRUST_MODE=1")),
    *(f"{model} BUG={bug}" for model in ("cold_quorum", "founding", "feature_version")
      for bug in re.findall(r"\w+", re.search(r"mtype = \{ *none,([^}]*)",
                                              (SPEC_DIRECTORY / f"{model}.pml").read_text())[1]))]


def check_case(run_verifier, case):
    configuration, _, bug = case.partition(" BUG=")
    model, *definitions = configuration.split()
    return run_verifier(model, bug or "none", ["-DSAFETY"], ["-E", "-m1000000", "-w22"],
                        definitions)


@pytest.mark.parametrize("case", SAFE_CASES)
def test_model_has_no_violation(case, run_verifier):
    output = check_case(run_verifier, case)
    assert "errors: 0" in output
    assert not re.search("not completed|too small|out of memory", output)


@pytest.mark.parametrize("case", VIOLATED_CASES)
def test_variant_has_violation(case, run_verifier):
    output = check_case(run_verifier, case)
    assert "assertion violated" in output and "invalid array index" not in output
