"""Running domains enter and leave the cluster without a restart."""

import os
import signal
import subprocess
import tomllib

import pytest

from libvirt_guests import add_vm, create_file_guest, find_pids, run_virsh, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until


@pytest.fixture
def lab(start_lab):
    return start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500))


def test_import_adopts_running_domains_and_names_each_omission(lab, tmp_path):
    for host, name, command in [("r1-h1", "web", "start web"), ("r2-h1", "db", "start db"),
                                ("r2-h1", "off", ""), ("r1-h1", "twin", "start twin"),
                                ("r3-h1", "twin", "")]:
        run_virsh(lab, host, f"define /dev/stdin; {command}",
                  xml=create_file_guest(lab, name, "default")[0])
    pids = find_pids(lab, "web") + find_pids(lab, "db")
    assert "neither a host nor a rack" in lab.run_cli("import", "libvirt", "--hosts", "r9").stderr
    assert "no unmanaged domain matches" in lab.run_cli("import", "libvirt", "absent").stderr
    assert lab.run_cli("import", "libvirt", "w*", "--dry-run").returncode == 0
    path = tmp_path / "vms.toml"
    assert lab.run_cli("import", "libvirt", "--hosts", "r2", "--output", path).returncode == 0
    assert "r2-h1" in path.read_text() and "web" not in path.read_text() and not lab.get_vms()

    result = lab.run_cli("import", "libvirt", "--wait")
    assert result.returncode == 1, result.stderr
    assert "twin is omitted: it is also defined on r3-h1" in result.stderr
    assert "start them to adopt them: off" in result.stderr
    assert {name: (vm["state"], vm["host"]) for name, vm in lab.get_vms().items()} == {
        "web": ("running", "r1-h1"), "db": ("running", "r2-h1")}
    assert find_pids(lab, "web") + find_pids(lab, "db") == pids
    assert "no running domain" in lab.run_cli("import", "libvirt", "--hosts", "r2").stdout


@pytest.mark.parametrize("option", ["--no-metadata", ""])
def test_vm_starts_although_libvirt_has_saved_its_removed_definition_again(lab, option):
    def has_libvirtd_restarted():
        try:
            return (lab.cluster.hypervisor.get_libvirtd_pid(lab.hosts["r1-h1"]) != pid
                    and run_virsh(lab, "r1-h1", "list --name") == ["db"])
        except (FileNotFoundError, ValueError, subprocess.CalledProcessError):
            return False

    run_virsh(lab, "r1-h1", "define /dev/stdin; start db", xml=create_file_guest(lab, "db")[0])
    assert lab.run_cli("import", "libvirt", "--wait").returncode == 0
    run_virsh(lab, "r1-h1", f"snapshot-create-as db --disk-only {option}")
    pid = lab.cluster.hypervisor.get_libvirtd_pid(lab.hosts["r1-h1"])
    os.kill(pid, signal.SIGKILL)
    wait_until(has_libvirtd_restarted)

    assert lab.run_cli("vm", "set", "db", "--shutdown-timeout-ms", "0").returncode == 0
    result = lab.run_cli("vm", "restart", "db", "--wait")
    assert result.returncode == 0, result.stderr
    assert lab.get_vms()["db"]["host"] == "r1-h1"
    assert "db" not in run_virsh(lab, "r1-h1", "list --all --persistent --name")


@pytest.mark.parametrize("is_restarted_unmanaged", [False, True])
def test_export_from_before_a_release_and_a_block_commit_is_refused(lab, is_restarted_unmanaged):
    xml, path = create_file_guest(lab, "db")
    medium = create_file_guest(lab, "medium")[1]
    add_vm(lab, "db", xml.replace("<devices>", f"""<devices><disk type='file' device='cdrom'>
        <source file='{medium}'/><target dev='hda' bus='ide'/></disk>"""),
           initial_hosts=["r1"], shutdown_timeout_ms=0)
    wait_for_state(lab, "db", "running")
    run_virsh(lab, "r1-h1", "snapshot-create-as db --disk-only --no-metadata --diskspec "
              f"vda,file={path}.overlay")
    wait_until(lambda: f"{path}.overlay" in lab.run_cli("vm", "export").stdout)
    assert lab.run_cli("vm", "restart", "db", "--wait").returncode == 0
    old_xml = tomllib.loads(lab.run_cli("vm", "export").stdout)["vms"][0]["libvirt_xml"]
    assert lab.run_cli("vm", "release", "db", "--wait").returncode == 0
    run_virsh(lab, "r1-h1", "blockcommit db vda --active --pivot --wait")
    if is_restarted_unmanaged:
        run_virsh(lab, "r1-h1", "destroy db; start db")
    assert lab.run_cli("import", "libvirt", "--wait").returncode == 0

    refusal = lab.send_request("POST", "/v1/vms/apply", {
        "vms": [{"name": "db", "memory_mib": 16, "vcpus": 1, "libvirt_xml": old_xml}]})
    assert "writes would be lost" in refusal.parse_body().get("error", {}).get("message", "")


@pytest.mark.parametrize("job", ["blockcommit db vda --active", "blockcopy db vda {path}.copy"])
def test_inventory_of_an_earlier_import_is_refused_after_a_block_job(lab, tmp_path, job):
    xml, path = create_file_guest(lab, "db")
    run_virsh(lab, "r1-h1", "create /dev/stdin; snapshot-create-as db --disk-only --no-metadata",
              xml=xml)
    assert lab.run_cli("import", "libvirt", "--output", str(tmp_path / "old.toml")).returncode == 0
    run_virsh(lab, "r1-h1", job.format(path=path) + " --pivot --wait")
    assert lab.run_cli("import", "libvirt", "--output", str(tmp_path / "new.toml")).returncode == 0
    assert lab.run_cli("import", "libvirt", "--wait").returncode == 0
    refusal = lab.run_cli("vm", "apply", str(tmp_path / "old.toml"))
    assert refusal.returncode and "writes would be lost" in refusal.stderr
    assert "1 unchanged" in lab.run_cli("vm", "apply", str(tmp_path / "new.toml")).stdout


def test_newer_import_replaces_an_inventory_whose_adoption_has_failed(lab, tmp_path):
    run_virsh(lab, "r1-h1", "create /dev/stdin", xml=create_file_guest(lab, "db")[0])
    assert lab.run_cli("import", "libvirt", "--output", tmp_path / "old.toml").returncode == 0
    run_virsh(lab, "r1-h1", "snapshot-create-as db --disk-only --no-metadata")
    assert lab.run_cli("import", "libvirt", "--output", tmp_path / "new.toml").returncode == 0
    assert lab.run_cli("vm", "apply", tmp_path / "old.toml").returncode == 0
    wait_for_state(lab, "db", "error")
    assert lab.run_cli("vm", "apply", tmp_path / "new.toml", "--wait").returncode == 0
    assert "writes would be lost" in lab.run_cli("vm", "apply", tmp_path / "old.toml").stderr


def test_imported_vm_starts_without_its_medium(lab):
    xml, medium = create_file_guest(lab, "db")[0], create_file_guest(lab, "medium")[1]
    run_virsh(lab, "r1-h1", "create /dev/stdin", xml=xml.replace("</devices>", f"""
        <disk type='file' device='cdrom'><source file='{medium}'/><target dev='hda' bus='ide'/>
        </disk></devices>"""))
    assert lab.run_cli("import", "libvirt", "--wait").returncode == 0
    medium.unlink()
    assert lab.run_cli("vm", "set", "db", "--shutdown-timeout-ms", "0").returncode == 0
    assert lab.run_cli("vm", "restart", "db", "--wait", "--wait-timeout-s", "40").returncode == 0


def test_adoption_refuses_an_interface_edit_that_it_would_drop(lab):
    xml = create_file_guest(lab, "db")[0].replace("</devices>", """<interface type='user'>
        <mac address='52:54:00:00:00:01'/><model type='virtio'/><rom enabled='no'/>
        <link state='up'/></interface></devices>""")
    run_virsh(lab, "r1-h1", "create /dev/stdin", xml=xml)
    add_vm(lab, "db", xml.replace("'up'", "'down'"), adopt_host="r1-h1")
    vm = wait_until(lambda: (vm := lab.get_vms()["db"])["state"] in ("running", "error") and vm)
    assert "differs from libvirt_xml in interface 52:54:00:00:00:01" in vm.get("reason", "")


def test_released_guest_can_be_adopted_again_and_outlives_the_watchdog(lab):
    xml, path = create_file_guest(lab, "db")
    add_vm(lab, "db", xml, initial_hosts=["r1"], tags=["leaving"])
    add_vm(lab, "off", create_file_guest(lab, "off")[0], enabled=False)
    wait_for_state(lab, "db", "running")
    pids = find_pids(lab, "db")
    assert "cannot release VM off in state stopped" in lab.run_cli("vm", "release", "db,off").stderr
    assert lab.run_cli("vm", "release", "--tag", "leaving", "--wait").returncode == 0
    for _ in range(2):
        result = lab.run_cli("import", "libvirt", "--wait", "--idempotency-key", "adopt")
        assert result.returncode == 0 and "stored as revision" in result.stdout
    assert lab.run_cli("vm", "release", "db", "--wait").returncode == 0
    assert list(lab.get_vms()) == ["off"]

    lab.inject("crash", hosts=["r1"], target="daemon")
    wait_until(lambda: lab.send_request("GET", "/v1/hosts/r1-h1", via="r2").parse_body()
               .get("host", {}).get("state") == "fenced")
    content = path.read_bytes()
    wait_until(lambda: path.read_bytes() != content)
    assert find_pids(lab, "db") == pids
    run_virsh(lab, "r1-h1", "destroy db; start db")
