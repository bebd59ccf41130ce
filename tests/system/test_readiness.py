"""Placement follows what each libvirtd offers."""

import re
import subprocess

import pytest

from dashboard import open_lab_dashboard
from libvirt_guests import add_vm, create_file_guest, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until
from qfence_lab.processes import get_program_path


def list_offers(tmp_path, uri="test:///default"):
    """Answers the queries in tmp_path/queries."""
    return subprocess.run(
        [get_program_path("qfence-libvirt"), "--uri", uri, "--lock-directory",
         tmp_path, "list-offers", f"--queries={tmp_path}/queries"],
        check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()


def test_listing_has_the_networks_and_pools_of_the_libvirt_test_driver(tmp_path):
    offers = subprocess.run(
        [get_program_path("qfence-libvirt"), "--uri", "test:///default", "--lock-directory",
         tmp_path, "list-offers"], check=True, stdout=subprocess.PIPE, text=True).stdout
    assert {"network", "network default", "storage-pool",
            "storage-pool default-pool"} <= set(offers.splitlines())


def test_listing_reports_needed_objects_of_kinds_that_cannot_be_listed(tmp_path):
    # The test driver has no secret driver, and these are too many networks to list.
    (tmp_path / "node.xml").write_text("<node>" + "".join(
        f"<network><name>net-{index}</name></network>" for index in range(600)) + "</node>")
    (tmp_path / "queries").write_text("network net-7\nnetwork absent")
    offers = subprocess.run(
        [get_program_path("qfence-libvirt"), "--uri", f"test://{tmp_path}/node.xml",
         "--lock-directory", tmp_path, "list-offers", f"--queries={tmp_path}/queries"],
        check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()
    assert {offer for offer in offers if offer.startswith(("no ", "secret"))} == {
        "no network absent", "secret"}


def test_listing_reports_one_shared_root_for_the_directories_below_a_link(tmp_path):
    (tmp_path / "link").symlink_to("/proc/tty")  # procfs stands for a file server.
    queries = [f"directory {tmp_path}", *(f"directory {tmp_path}/link/{n}" for n in range(3200))]
    (tmp_path / "queries").write_text("\n".join(queries))
    offers = list_offers(tmp_path)
    assert [offer for offer in offers if f"{tmp_path}/" in offer] == [
        f"shared directory {tmp_path}/link"]


def test_listing_reports_each_spelling_of_a_shared_root(tmp_path):
    (tmp_path / "link").symlink_to("/proc/tty")  # procfs stands for a file server.
    roots = {f"directory {tmp_path}{separator}link" for separator in ("/", "//")}
    (tmp_path / "queries").write_text("\n".join(f"{root}/db" for root in roots))
    offers = list_offers(tmp_path)
    assert {f"shared {root}" for root in roots} <= set(offers)


def test_listing_reports_only_shared_pools_and_absent_optional_files(tmp_path):
    # procfs stands for a file server.
    (tmp_path / "node.xml").write_text("<node>" + "".join(
        f"<pool type='dir'><name>{name}</name><target><path>{path}</path></target></pool>"
        for name, path in (("local", tmp_path), ("remote", "/proc/tty"))) + "</node>")
    (tmp_path / "queries").write_text("\n".join(f"directory {name}" for name in (
        "pool:local", f"optional:{tmp_path}/node.xml", f"optional:{tmp_path}/absent")))
    offers = list_offers(tmp_path, f"test://{tmp_path}/node.xml")
    assert {offer for offer in offers if "pool:" in offer or "optional:" in offer} == {
        "shared directory pool:remote/.", f"shared directory optional:{tmp_path}/absent/."}


def test_listing_probes_directories_with_non_ascii_names(tmp_path):
    (tmp_path / "\xe9").symlink_to("/proc/tty")  # procfs stands for a file server.
    (tmp_path / "queries").write_text(rf"directory {tmp_path}/\xc3\xa9/db")
    offers = list_offers(tmp_path)
    assert [offer for offer in offers if f"{tmp_path}/" in offer] == [
        rf"shared directory {tmp_path}/\xc3\xa9"]


def test_listing_reports_no_shared_tree_above_a_local_mount(tmp_path):
    unshare = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*unshare, "true"]).returncode != 0:
        pytest.skip("needs user namespaces")
    (tmp_path / "queries").write_text(f"directory {tmp_path}/images")
    # ramfs stands for a file server.
    script = """mkdir images; mount -t ramfs shared images; mkdir images/ssd
        mount -t tmpfs local images/ssd; exec "$@" """
    offers = subprocess.run(
        [*unshare, "sh", "-ec", script, "sh", get_program_path("qfence-libvirt"), "--uri",
         "test:///default", "--lock-directory", tmp_path, "list-offers", "--queries=queries"],
        cwd=tmp_path, check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()
    assert [offer for offer in offers if f"{tmp_path}/" in offer] == [
        f"shared directory {tmp_path}/images/."]


def test_vm_check_names_the_hosts_that_lack_a_machine_type(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=1, hypervisor="libvirt"))
    xml = create_file_guest(lab, "new")[0].replace("machine='pc'", "machine='pc-q35-99.0'")
    add_vm(lab, "new", xml, enabled=False)
    obstacle = "r1-h1, r2-h1, r3-h1: lacks machine-type pc-q35-99.0"
    wait_for_state(lab, "vm-1", "running")
    wait_until(lambda: lab.get_json("/v1/readiness")["vms"] == [
        {"name": "vm-1", "host_count": 3, "other_host_count": 2, "obstacles": []},
        {"name": "new", "host_count": 0, "other_host_count": 0, "obstacles": [obstacle]}], 120)
    assert obstacle in lab.run_cli("vm", "check", "new").stdout
    assert obstacle in lab.run_cli("doctor").stdout
    assert "does not exist" in lab.run_cli("vm", "check", "absent").stderr
    for selection, expected_names in [(["n*"], ["new"]), (["new", "vm-?"], ["vm-1", "new"])]:
        rows = lab.run_cli("vm", "list", *selection).stdout.splitlines()[1:]
        assert [row.split()[0] for row in rows] == expected_names
    assert "no VM matches x*" in lab.run_cli("vm", "list", "x*").stderr

    assert lab.run_cli("vm", "enable", "new").returncode == 0
    assert wait_for_state(lab, "new", "queued")["problem"] == (
        "no host can start it: r1-h1 lacks machine-type pc-q35-99.0")


def test_vm_check_names_missing_processors_pages_devices_and_directories(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=1, hypervisor="libvirt"))
    cases = {  # The text before which an element is inserted, that element, and what hosts lack.
        "usable": ("<devices>", "<cpu check='partial'><model>486</model></cpu>", None),
        "unknown": ("<devices>", "<cpu><model>Z80</model></cpu>",
                    "cpu-model Z80 for qemu unchecked"),
        "feature": ("<devices>", "<cpu check='partial'><model>486</model>"
                    "<feature policy='require' name='avx512f'/></cpu>",
                    "cpu-model 486 for qemu +avx512f"),
        "pages": ("<devices>", "<memoryBacking><hugepages><page size='8' unit='M'/></hugepages>"
                  "</memoryBacking>", "16 MiB in huge pages of 8192 KiB"),
        "pci": ("</devices>", "<hostdev mode='subsystem' type='pci'><source><address "
                "domain='0xabc' bus='0x3' slot='0x1f' function='0x7'/></source></hostdev>",
                "device /sys/bus/pci/devices/0abc:03:1f.7"),
        "usb": ("</devices>", "<hostdev mode='subsystem' type='usb'><source><vendor id='0xfffe'/>"
                "<product id='0x1'/></source></hostdev>", "usb-device fffe:0001"),
        "disk": ("</devices>", "<disk type='file'><source file='/absent/disk.img'/>"
                 "<target dev='vdb'/></disk>", "directory /absent")}
    expected = {"vm-1": [], "hvf": ["r1-h1, r2-h1, r3-h1: lacks domain-type hvf"]}
    xml = create_file_guest(lab, "hvf")[0].replace("<domain type='qemu'", "<domain type='hvf'")
    add_vm(lab, "hvf", xml, enabled=False)
    for name, (successor, element, offer) in cases.items():
        xml = create_file_guest(lab, name)[0].replace(successor, element + successor)
        add_vm(lab, name, xml, enabled=False)
        expected[name] = [f"r1-h1, r2-h1, r3-h1: lacks {offer}"] if offer else []

    def get_obstacles():
        return {vm["name"]: vm["obstacles"] for vm in lab.get_json("/v1/readiness")["vms"]}

    wait_until(lambda: get_obstacles()["disk"] == expected["disk"], 120)
    assert get_obstacles() == expected
    assert lab.get_json("/v1/readiness")["migration_obstacles"] == []


def test_other_hosts_report_an_unreachable_migration_uri(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=1, hypervisor="libvirt"))
    config_path = next(lab.hosts["r2-h1"].directory.rglob("qfenced.toml"))
    config_path.write_text(re.sub(r"(libvirt_migration_uri.*)libvirt-sock", r"\1absent",
                                  config_path.read_text()))
    lab.inject("crash", hosts=["r2-h1"], target="daemon")
    lab.inject("restart", hosts=["r2-h1"])
    obstacle = "no live migration to r2-h1: r1-h1, r3-h1 cannot connect to qemu"
    wait_until(lambda: obstacle in lab.run_cli("vm", "check").stdout, 120)
    assert obstacle in lab.run_cli("doctor").stdout
    assert "r2-h1: no live migration from r" in lab.run_cli("vm", "check", "vm-1").stdout
    assert any(obstacle in warning for warning in lab.get_json("/v1/status")["warnings"])
    with open_lab_dashboard(lab, "r1-h1") as page:
        for button in ("Eligible hosts", "Migrate"):
            page.click_button("#dashboard", button)
            page.wait_for_text("#dialog .banner.warning", obstacle)
            page.click_button("#dialog", "Close")
