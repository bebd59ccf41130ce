"""The cluster follows what an operator does to a guest through libvirt, or refuses it."""

import os
import re
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from libvirt_guests import add_vm, create_file_guest, find_pids, run_virsh, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.libvirt_hypervisor import make_domain_xml
from qfence_lab.live import wait_until
from qfence_lab.processes import get_process_state, get_program_path

HOOK_PATH = Path(__file__).parents[2] / "packaging/debian/etc/libvirt/hooks/qemu.d/qfence"


@pytest.fixture
def lab(start_lab):
    return start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", io_drain_ms=500))


def start_guest(lab, devices="", **fields):
    """Starts the VM db on r1-h1, and returns its XML and its image."""
    xml, path = create_file_guest(lab, "db")
    xml = xml.replace("</devices>", devices + "</devices><features><acpi/></features>")
    add_vm(lab, "db", xml, initial_hosts=["r1"], **fields)
    wait_for_state(lab, "db", "running")
    return xml, path


def take_snapshot(lab, path, *options):
    run_virsh(lab, "r1-h1", "snapshot-create-as", "db", "--disk-only", "--no-metadata", "--atomic",
              "--diskspec", f"vda,file={path}", *options)


def get_stored_xml(lab, name="db"):
    return lab.send_request("GET", f"/v1/vms/{name}").parse_body()["spec"]["libvirt_xml"]


def wait_for_write(path):
    content = path.read_bytes()
    wait_until(lambda: path.read_bytes() != content, description=f"a write to {path}")


def wait_for_field(lab, field, expected):
    wait_until(lambda: lab.get_vms()["db"].get(field) == expected, description=f"{field} of db")


def wait_for_failover(lab):
    lab.inject("crash", hosts=["r1"])
    return wait_until(lambda: (vm := lab.get_vms(via="r2")["db"])["host"] != "r1-h1"
                      and vm["state"] in ("running", "error") and vm)


def list_open_images(lab, host):
    return [word for word in run_virsh(lab, host, "domblklist", "db") if word.startswith("/")]


def test_failover_continues_on_snapshot_and_hot_plugged_disk(lab):
    xml, base = start_guest(lab)
    epoch = lab.get_vms()["db"]["epoch"]
    overlay, extra = base.with_suffix(".snap"), create_file_guest(lab, "extra")[1]
    take_snapshot(lab, overlay)
    run_virsh(lab, "r1-h1", "attach-disk", "db", extra, "vdb")
    wait_until(lambda: str(overlay) in (text := get_stored_xml(lab)) and str(extra) in text)
    assert lab.get_vms()["db"]["epoch"] == epoch
    wait_until(lambda: has_direct_io(*find_pids(lab, "db"), extra))
    refusal = lab.send_request("POST", "/v1/vms/apply", {
        "vms": [{"name": "db", "memory_mib": 16, "vcpus": 1, "libvirt_xml": xml}]})
    assert "writes would be lost" in refusal.parse_body()["error"]["message"]

    base_content = base.read_bytes()
    assert list_open_images(lab, wait_for_failover(lab)["host"]) == [str(overlay), str(extra)]
    wait_for_write(overlay)
    assert base.read_bytes() == base_content


def test_follows_commit_and_copy_and_fails_over_while_a_copy_is_ready(lab):
    _, base = start_guest(lab, max_restart=0, max_relocate=0)
    overlay, copy = base.with_suffix(".snap"), base.with_suffix(".copy")
    take_snapshot(lab, overlay)
    wait_until(lambda: str(overlay) in get_stored_xml(lab))
    run_virsh(lab, "r1-h1", "blockcommit", "db", "vda", "--active", "--pivot", "--wait")
    wait_until(lambda: str(overlay) not in (text := get_stored_xml(lab)) and "mirror" not in text)
    wait_for_write(base)
    run_virsh(lab, "r1-h1", "blockcopy", "db", "vda", copy, "--wait")
    wait_until(lambda: str(copy) in get_stored_xml(lab))

    assert list_open_images(lab, wait_for_failover(lab)["host"]) == [str(base)]
    wait_for_write(base)


def test_refuses_start_below_an_overlay_that_was_made_while_the_vm_was_stopped(lab):
    _, base = start_guest(lab, shutdown_timeout_ms=0)
    assert lab.run_cli("vm", "disable", "db", "--wait").returncode == 0
    subprocess.run(["qemu-img", "create", "-qfqcow2", "-Fraw", "-b", base,
                    overlay := base.with_suffix(".snap")], check=True)
    assert lab.send_request("POST", "/v1/vms/db/enable").is_ok
    assert f"{overlay} is a newer overlay" in wait_for_state(lab, "db", "error")["reason"]


def test_virsh_cannot_start_or_migrate_a_second_copy(lab):
    xml, _ = start_guest(lab)
    pids = find_pids(lab, "db")
    # Another disk stands for a SAN, where no image lock refuses the copy.
    other_disk_xml = create_file_guest(lab, "other")[0].replace("<name>other", "<name>db")
    target_uri = lab.cluster.hypervisor.get_uri(lab.hosts["r2-h1"])
    for host, command in [("r2-h1", "create /dev/stdin"), ("r3-h1", "define /dev/stdin; start db"),
                          ("r1-h1", f"migrate --live --p2p --tunnelled --unsafe db {target_uri}")]:
        subprocess.run(["virsh", "-c", lab.cluster.hypervisor.get_uri(lab.hosts[host]), command],
                       input=other_disk_xml, text=True, check=False)
        wait_until(lambda: len(find_pids(lab, "db")) <= 1, description="at most one copy")
        assert find_pids(lab, "db") == pids
    wait_until(lambda: run_virsh(lab, "r1-h1", "domstate", "db") == ["running"])


def run_hook(lab, host, name, xml, config_name="qfenced.toml"):
    """Runs the packaged hook as libvirtd does, which reads hooks only from /etc."""
    directory = next(lab.hosts[host].directory.rglob("qfenced.toml")).parent
    script = 'qfenced() { "$PROGRAM" --config "$CONFIG" "$@"; }; . "$0"'
    return subprocess.run(
        ["sh", "-c", script, HOOK_PATH, name, "prepare", "begin", "-"], input=xml, text=True,
        env={"PROGRAM": get_program_path("qfenced"), "CONFIG": directory / config_name},
        capture_output=True, check=False)


def test_hook_refuses_second_copy_while_daemon_is_down_and_no_other_domain(lab):
    xml, _ = start_guest(lab, shutdown_timeout_ms=0)
    other_xml = create_file_guest(lab, "other")[0]
    wait_until(lambda: run_hook(lab, "r2-h1", "db", xml).returncode)
    lab.inject("crash", hosts=["r2"], target="daemon")
    for name, domain_xml in [("db", other_xml), ("--clone", xml)]:
        refusal = run_hook(lab, "r2-h1", name, domain_xml)
        assert refusal.returncode and "VM db, so it would be a second copy" in refusal.stderr
    assert run_hook(lab, "r2-h1", "d", other_xml).returncode == 0
    assert run_hook(lab, "r2-h1", "db", xml, "absent.toml").returncode == 0
    lab.inject("restart", hosts=["r2"])
    assert run_hook(lab, "r1-h1", "db", xml).returncode == 0, "its supervisor may start it"
    wait_until(lambda: lab.send_request("GET", "/readyz", via="r2-h1").is_ok)
    assert lab.send_request("POST", "/v1/vms/db/disable", via="r2-h1").is_ok
    wait_until(lambda: run_hook(lab, "r2-h1", "db", xml).returncode == 0)


def has_direct_io(pid, path):
    flags = [int(Path(f"/proc/{pid}/fdinfo/{link.name}").read_text().split()[3], 8)
             for link in Path(f"/proc/{pid}/fd").iterdir() if link.resolve() == path]
    return flags and all(flag & os.O_DIRECT for flag in flags)


def test_adopts_cached_domain_without_restart_once_its_xml_matches(lab):
    xml, path = create_file_guest(lab, "db", "default")
    run_virsh(lab, "r2-h1", "define /dev/stdin; start db", xml=xml)
    (pid,) = find_pids(lab, "db")
    add_vm(lab, "db", create_file_guest(lab, "other")[0], adopt_host="r2-h1")
    assert "differs from libvirt_xml in disk vda" in wait_for_state(lab, "db", "error")["reason"]
    assert run_virsh(lab, "r2-h1", "list", "--name", "--persistent") == ["db"]
    assert not has_direct_io(pid, path)

    assert lab.send_request("POST", "/v1/vms/apply", {"vms": [{
        "name": "db", "memory_mib": 16, "vcpus": 1, "libvirt_xml": xml,
        "adopt_host": "r2-h1"}]}).is_ok
    assert "problem" not in wait_for_state(lab, "db", "running")
    assert find_pids(lab, "db") == [pid] and has_direct_io(pid, path)
    wait_for_write(path)


def test_hot_plugged_memory_beyond_memory_mib_is_a_problem(lab):
    xml, path = create_file_guest(lab, "db")
    add_vm(lab, "db", initial_hosts=["r1"], xml=xml.replace("<devices>", (
        "<maxMemory slots='1' unit='GiB'>1</maxMemory><features><acpi/></features><cpu><numa>"
        "<cell cpus='0' memory='16' unit='MiB'/></numa></cpu><devices>")))
    assert "problem" not in wait_for_state(lab, "db", "running")
    device_path = path.with_suffix(".xml")
    device_path.write_text("<memory model='dimm'><target><size unit='MiB'>128</size>"
                           "<node>0</node></target></memory>")
    run_virsh(lab, "r1-h1", "attach-device", "db", device_path)
    wait_until(lambda: "more than the VM's memory_mib" in lab.get_vms()["db"].get("problem", ""))


def test_shows_paused_guest_and_restarts_one_that_its_watchdog_stopped(lab):
    # A write to this device's port 0x443 arms it; 15 selects a timeout of 0 s.
    start_guest(lab, "<watchdog model='ib700' action='pause'/>")
    epoch = lab.get_vms()["db"]["epoch"]
    run_virsh(lab, "r1-h1", "suspend", "db")
    wait_for_field(lab, "guest_state", "paused")
    run_virsh(lab, "r1-h1", "resume", "db")
    wait_for_field(lab, "guest_state", None)
    run_virsh(lab, "r1-h1", "qemu-monitor-command", "--hmp", "db", "o /b 0x443 15")
    wait_until(lambda: wait_for_state(lab, "db", "running")["epoch"] > epoch)


def test_restarts_panicked_guest_that_libvirt_preserves(lab):
    xml = create_file_guest(lab, "db")[0].replace(
        "<devices>", "<on_crash>preserve</on_crash><devices><panic model='isa'/>")
    add_vm(lab, "db", xml, initial_hosts=["r1"])
    epoch = wait_for_state(lab, "db", "running")["epoch"]
    run_virsh(lab, "r1-h1", "qemu-monitor-command", "--hmp", "db", "o /b 0x505 1")
    wait_until(lambda: wait_for_state(lab, "db", "running")["epoch"] > epoch)


def test_drain_leaves_guest_running_if_its_migration_fails(lab):
    start_guest(lab)  # libvirt refuses to migrate a disk on a local file system.
    pids = find_pids(lab, "db")
    assert lab.send_request("POST", "/v1/hosts/r1-h1/drain").is_ok
    reason = wait_until(lambda: "live migration failed" in (text := lab.get_vms()["db"]["reason"])
                        and text, 120)
    assert "Unsafe migration" in reason
    assert wait_for_state(lab, "db", "running")["host"] == "r1-h1" and find_pids(lab, "db") == pids


def test_repeated_drain_waits_for_the_start_of_a_moved_vm(lab):
    _, path = start_guest(lab, live_migration=False, shutdown_timeout_ms=0, max_restart=0,
                          max_relocate=0)
    path.unlink()
    for _ in range(2):
        result = lab.run_cli("host", "drain", "r1-h1", "--idempotency-key", "drain", "--wait")
        assert result.returncode == 4 and "1 VM cannot start" in result.stderr


def test_reason_of_a_failed_start_quotes_no_secret_argument(lab):
    xml = make_domain_xml("db", "").replace("</domain>", """
        <qemu:commandline xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
        <qemu:arg value='-object'/><qemu:arg value='secret,id=key,data=hunter2,unknown=1'/>
        </qemu:commandline></domain>""")
    add_vm(lab, "db", xml, max_restart=0, max_relocate=0)
    reason = wait_for_state(lab, "db", "error")["reason"]
    assert "hunter2" not in reason + str(lab.get_json("/v1/events"))
    assert "qfence-redacted-secret" in reason


def test_migration_shows_progress_and_can_be_cancelled(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt"))
    image_path = create_file_guest(lab, "firmware")[1]
    image_path.write_bytes(os.urandom(12 << 20))
    # The loader fills the guest's memory with pages that a migration cannot skip.
    xml = make_domain_xml("db", "").replace("</domain>", f"""
        <q:commandline xmlns:q='http://libvirt.org/schemas/domain/qemu/1.0'><q:arg value='-device'/>
        <q:arg value='loader,file={image_path},addr=0x200000,force-raw=on'/>
        </q:commandline></domain>""")
    add_vm(lab, "db", xml, initial_hosts=["r1"])
    wait_for_state(lab, "db", "running")
    pids = find_pids(lab, "db")
    assert lab.send_request("POST", "/v1/vms/db/migrate", {"bandwidth_mib_s": 1}).is_ok
    wait_until(lambda: lab.get_vms()["db"].get("migration", {}).get("remaining_mib"))
    for pid in set(find_pids(lab, "db")) - set(pids):
        os.kill(pid, signal.SIGSTOP)
    assert lab.send_request("POST", "/v1/vms/db/cancel-migration").is_ok
    assert wait_for_state(lab, "db", "running")["host"] == "r1-h1" and find_pids(lab, "db") == pids


@pytest.mark.parametrize("ending", ["disable", "libvirtd_crash"])
def test_qemu_that_hangs_during_creation_is_killed_before_stop_is_confirmed(lab, ending):
    with socket.create_server(("127.0.0.1", 0)) as silent_server:
        add_vm(lab, "db", make_domain_xml("db", f"""<disk type='network'><target dev='vda'/>
            <source protocol='nbd' name='db'><host name='127.0.0.1'
            port='{silent_server.getsockname()[1]}'/></source></disk>"""),
               initial_hosts=["r1"], ha=False)
        (pid,) = wait_until(lambda: find_pids(lab, "db"))
        if ending == "disable":
            assert lab.send_request("POST", "/v1/vms/db/disable").is_ok
        else:
            os.kill(lab.cluster.hypervisor.get_libvirtd_pid(lab.hosts["r1-h1"]), signal.SIGKILL)
        wait_until(lambda: (vm := lab.get_vms()["db"])["state"] == "stopped" or vm["epoch"] > 1)
        assert get_process_state(pid) in "XZ"
    assert not lab.stop().get_fenced_hosts()


def test_transient_disk_starts_after_crash_left_its_overlay(lab):
    xml, path = create_file_guest(lab, "db")
    path.with_name("db.img.TRANSIENT-db").write_bytes(b"left by a crash")
    add_vm(lab, "db", xml.replace("</disk>", "<transient/></disk>"), initial_hosts=["r3"],
           max_restart=0, max_relocate=0)
    wait_for_state(lab, "db", "running")
    assert "TRANSIENT" not in get_stored_xml(lab)


def test_doctor_reports_unreachable_migration_uri(lab):
    host = lab.hosts["r1-h1"]
    config_path = next(host.directory.rglob("qfenced.toml"))
    assert "ok    migration" in lab.run_cli("doctor", "--daemon-config", config_path).stdout
    config_path.write_text(re.sub(r"(libvirt_migration_uri.*)libvirt-sock", r"\1absent",
                                  config_path.read_text()))
    report = lab.run_cli("doctor", "--daemon-config", config_path).stdout
    assert "migrations would fail" in report


def test_image_lock_uses_up_no_restart(lab):
    xml, path = create_file_guest(lab, "db")
    with subprocess.Popen(["qemu-io", "-f", "raw", path], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as holder:
        holder.stdout.read(1)  # Its prompt.
        add_vm(lab, "db", xml, max_restart=0, max_relocate=0)
        wait_until(lambda: lab.get_vms()["db"]["epoch"] > 2)
    wait_for_state(lab, "db", "running")


def test_definition_that_cannot_start_is_refused_or_corrected_when_stored(lab):
    def post_vm(name, xml, query=""):
        return lab.send_request("POST", "/v1/vms" + query, {
            "name": name, "memory_mib": 16, "vcpus": 1, "libvirt_xml": xml,
            "enabled": False}).parse_body()

    twin_xml = make_domain_xml("twin").replace("<os>", f"<uuid>{'1' * 32}</uuid><os>")
    post_vm("twin", twin_xml)
    for xml, cause in [("hello", "libvirt_xml line 1"), ("", "has no libvirt_xml"),
                       (twin_xml, "VM twin already has the UUID"),
                       (make_domain_xml("a").replace(">16<", ">17<"), "memory_mib=16"),
                       (make_domain_xml("a", "<disk><read-only/></disk>"), "write 'readonly'"),
                       (make_domain_xml("a", "<filesystem/>"), "add <readonly/>")]:
        for query in ("", "?dry_run=true"):
            assert cause in post_vm("refused", xml, query)["error"]["message"]
    xml = create_file_guest(lab, "db", "writeback")[0].replace("<devices>", "<devices><interface/>")
    warnings = " ".join(post_vm("db", xml)["warnings"])
    assert "assigned MAC address" in warnings and "cache='writeback'" in warnings
    assert 'cache="none"' in get_stored_xml(lab) and "<mac address" in get_stored_xml(lab)
