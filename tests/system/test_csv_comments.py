"""Comments and titles in CSV inventories."""

import json

import pytest

from direct_cluster import run_program

HEADER = "owner,name,memory_mib,vcpus\n"


def validate_text(tmp_path, text):
    (tmp_path / "vms.csv").write_text(text + "#4711,db,1024,1\n")
    return run_program("qfence", "vm", "validate", tmp_path / "vms.csv", "--json")


@pytest.mark.parametrize("text", [
    HEADER + "# bob,retired,1024,1\n", HEADER + '# moved from the "old" rack\n',
    HEADER + '# see,"notes\n', "# columns: owner, name, memory_mib, vcpus, priority, ha\n" + HEADER,
    'VMs of the 19" rack,,,\n' + HEADER])
def test_comment_or_title_changes_nothing(tmp_path, text):
    result = validate_text(tmp_path, text)
    assert result.returncode == 0, result.stderr
    assert [vm["name"] for vm in json.loads(result.stdout)["vms"]] == ["db"]


def test_row_that_may_be_a_comment_is_refused(tmp_path):
    assert "a value or a comment" in validate_text(tmp_path, HEADER + "#bob,old,1024,1\n").stderr
