"""Empty shell variables in the CLI's arguments, and empty values in the API's patches."""

import pytest

from qfence_lab.fleet import make_small_fleet


@pytest.fixture(scope="module")
def lab(start_module_lab):
    lab = start_module_lab(make_small_fleet(3))
    assert lab.run_cli("vm", "set", "*", "--tags", "web").returncode == 0
    return lab


@pytest.mark.parametrize("arguments", [
    ["vm-*", "--idempotency-key=", "--dry-run"], ["vm-*", "--idempotency-key", "--dry-run"],
    [",", "--tag", "web"], ["[]", "--tag", "web"], ["--tag", "web", "[,]"]])
def test_empty_argument_consumes_no_flag_and_selects_nothing(lab, arguments):
    assert lab.run_cli("vm", "disable", *arguments).returncode == 2
    assert all(vm["enabled"] for vm in lab.get_vms().values())


@pytest.mark.parametrize("option", [["--remove-labels", ","], ["--remove-labels=[]"]])
def test_empty_list_keeps_the_dry_run(lab, option):
    result = lab.run_cli("host", "set", "r1-h1", "--vcpus", 999, *option, "--dry-run")
    assert result.returncode == 0, result.stderr
    assert lab.get_hosts()["r1-h1"]["vcpus"] != 999


def test_empty_value_is_refused_unless_the_field_is_empty(lab, tmp_path):
    add_datastore = ["datastore", "add", "images", "--type", "shared", "--path", tmp_path]
    for arguments in (["host", "set", "r1-h1", "--vcpus", 200, "--labels", ""],
                      ["host", "set", "r1-h1", "--labels", "gpu"],
                      [*add_datastore, "--hosts", "r1"]):
        assert lab.run_cli(*arguments).returncode == 0, arguments
    for arguments in (["host", "set", "r1-h1", "--vcpus", 200, "--labels", ""],
                      ["vm", "set", "vm-*", "--priority", 600, "--tags", ""],
                      ["datastore", "set", "images", "--hosts", ""]):
        result = lab.run_cli(*arguments)
        assert result.returncode == 2 and "cannot replace" in result.stderr, arguments
    assert lab.send_request("PATCH", "/v1/hosts/r1-h1", {"labels": []}).status == 400
    assert "--hosts is empty" in lab.run_cli(*add_datastore, "--hosts", "").stderr
