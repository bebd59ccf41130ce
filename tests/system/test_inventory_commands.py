"""The commands that need no cluster."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from qfence_lab.processes import get_program_path

DATA_DIRECTORY = Path(__file__).with_name("data")


def run_cli(*arguments, expected_status=0, **options):
    result = subprocess.run([get_program_path("qfence"), *arguments], capture_output=True,
                            text=True, timeout=120, **options)
    assert result.returncode == expected_status, result.stderr
    return result


def validate_file(path, *arguments, **options):
    return json.loads(run_cli("vm", "validate", path, "--json", *arguments, **options).stdout)


def test_toml_csv_and_a_spreadsheet_export_define_the_same_vms():
    expected_vms = validate_file(DATA_DIRECTORY / "inventory.toml")["vms"]
    assert [vm["priority"] for vm in expected_vms] == [1000, 400, 0]
    path = DATA_DIRECTORY / "inventory.csv"
    assert validate_file(path)["vms"] == expected_vms
    text = "\ufeff" + path.read_text().replace(",", ";").replace("\n", "\r\n")
    assert validate_file("-", "--format", "csv", input=text)["vms"] == expected_vms


def test_domain_xml_is_read_relative_to_the_inventory(tmp_path):
    (tmp_path / "vms.csv").write_text("name,memory_mib,vcpus,libvirt_xml_file\na,1,1,a.xml\n")
    result = run_cli("vm", "validate", tmp_path / "vms.csv", expected_status=2)
    assert f"vms.csv:2: cannot open {tmp_path}/a.xml" in result.stderr
    (tmp_path / "a.xml").write_text("<domain/>")
    assert validate_file(tmp_path / "vms.csv")["vms"][0]["libvirt_xml"] == "<domain/>"


@pytest.mark.parametrize("name, content, expected_message", [
    ("utf-16.csv", "name,memory_mib,vcpus".encode("utf-16"), "UTF-16"),
    ("vms.xlsx", b"PK", "neither .toml nor .csv"),
    ("syntax.toml", b"\n[[vms]\n", "syntax.toml:2"),
    ("large.toml", b"[[vms]]\n" * 100_001, "limit of 100000 VMs")], ids=range(4))
def test_unusable_file_is_refused_with_its_cause(tmp_path, name, content, expected_message):
    (tmp_path / name).write_bytes(content)
    result = run_cli("vm", "validate", tmp_path / name, "--json", expected_status=2)
    assert expected_message in json.loads(result.stdout)["error"]["message"]


def test_proxmox_import_converts_sizes_and_rules_and_reports_the_rest(tmp_path):
    path = tmp_path / "vms.toml"
    result = run_cli("import", "proxmox", DATA_DIRECTORY / "proxmox", "--use-names",
                     "--output", path)
    assert validate_file(path) == {
        "vms": [{"name": "orders", "memory_mib": 4096, "vcpus": 4, "priority": 500,
                 "enabled": True, "max_restart": 3, "max_relocate": 1},
                {"name": "vm-101", "memory_mib": 2048, "vcpus": 3, "priority": 500,
                 "enabled": False, "max_restart": 1, "max_relocate": 1}],
        "rules": [{"name": "east", "kind": "required_location", "vms": ["orders"],
                   "hosts": ["r1-h1", "r2-h1", "r3-h1"]},
                  {"name": "east.preferred", "kind": "preferred_location", "vms": ["orders"],
                   "hosts": ["r1-h1"]},
                  {"name": "east.preferred.2", "kind": "preferred_location", "vms": ["orders"],
                   "hosts": ["r1-h1", "r2-h1"]},
                  {"name": "home", "kind": "preferred_location", "vms": ["vm-101"],
                   "hosts": ["r4-h1"]},
                  {"name": "apart", "kind": "host_anti_affinity", "vms": ["orders", "vm-101"]}]}
    for subject in ("ct 200", "vm 102", "startup", "comment standby",
                    "node-affinity away", "resource-affinity old"):
        assert subject in result.stderr


def test_proxmox_import_omits_no_guest_silently(tmp_path):
    for name, text in {
            "qemu-server/100.conf": "tags: a;c++\nnuma: 1\nhostpci0: 01:00\nscsi0: local-lvm:d\n",
            "qemu-server/101.conf": "onboot: 1\nscsi0: ceph:d\nscsi1: scratch:d\n",
            "qemu-server/102.conf": "template: 1\n", "lxc/200.conf": "memory: 512\n",
            "storage.cfg": "zfspool: scratch\n\tpool tank\nrbd: ceph\n\tpool vms\n"}.items():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(text)
    result = run_cli("import", "proxmox", tmp_path, "--output", tmp_path / "vms.toml")
    assert [(vm["name"], vm["ha"], vm["enabled"]) for vm in validate_file(tmp_path / "vms.toml")[
        "vms"]] == [("vm-100", False, False), ("vm-101", False, True)]
    for subject in ("hostpci0", "local-lvm:d", "scratch:d", "c++", "numa", "102.conf", "200.conf"):
        assert subject in result.stderr
    assert validate_file(tmp_path / "vms.toml")["vms"][0]["tags"] == ["a"]
    assert "ceph:d" not in result.stderr


def test_proxmox_import_names_every_error_and_writes_nothing(tmp_path):
    directory = shutil.copytree(DATA_DIRECTORY / "proxmox" / "ha", tmp_path / "flat")
    (directory / "100.conf").write_text("memory: lots\n")
    path = tmp_path / "vms.toml"
    result = run_cli("import", "proxmox", directory, "--output", path, expected_status=2)
    assert "memory 'lots'" in result.stderr and "resources.cfg:5: vm 101" in result.stderr
    assert not path.exists()


@pytest.mark.parametrize("line, expected", [("qfence sta", "status"), ("qfence host dr", "drain"),
                                            ("qfence vm migrate db --ba", "--bandwidth-mib-s")])
def test_completion_offers_commands_and_options(line, expected):
    script = (run_cli("completion").stdout
              + 'COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); _qfence; echo "${COMPREPLY[@]}"')
    output = subprocess.check_output(["bash", "-c", script, "bash", *line.split()], text=True)
    assert output.strip() == expected


def test_inventory_errors_name_their_cause(tmp_path):
    for name, content, expected_text in [
            ("a.csv", "name,memory_mib,vcpus\nбаза-1,64,1\n", 'VM name "база-1" has a character'),
            ("d.csv", "name,memory_mib,vcpus\na\u202eb,64,1\n", r'"a\u202eb"'),
            ("b.csv", "name,memory_mib,vcpus\ndb,64,1\n```\n", "Markdown code fence"),
            ("c.toml", "[[vms]]\nmemory_mib = 64\nvcpus = 1\n", "this VM has no name")]:
        (tmp_path / name).write_text(content)
        assert expected_text in run_cli("vm", "validate", tmp_path / name, expected_status=2).stderr
