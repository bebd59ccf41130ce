"""A QEMU guest whose image is not on its hashed shard, as after the addition of a shard."""

import json
import re

from libvirt_guests import add_vm, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.libvirt_hypervisor import make_domain_xml, write_guest_image
from qfence_lab.live import wait_until
from test_datastore_takeover import restore_backup


def set_storage_addresses(lab, host, addresses):
    path = next(lab.hosts[host].directory.rglob("qfenced.toml"))
    text, match_count = re.subn(r'(?m)^"?storage"? = .*$', f"storage = {json.dumps(addresses)}",
                                path.read_text())
    assert match_count == 1
    path.write_text(text)
    lab.inject("crash", hosts=[host], target="daemon")
    lab.inject("restart", hosts=[host])
    wait_until(lambda: lab.send_request("GET", "/readyz", via=host).is_ok)


def find_follower(lab):
    return next(host for host in lab.hosts if host != lab.get_leader())


def test_guest_starts_on_the_shard_that_has_its_image(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt")
                    | {"storage": {"shard_count": 2}})
    service = lab.cluster.block_service
    hashed_path = service.get_image_path("db")
    path = hashed_path.parents[2] / f"shard-{1 - service.get_shard_index('db')}/disks/db.img"
    write_guest_image(path)
    original_content = path.read_bytes()
    add_vm(lab, "db", make_domain_xml("db"), storage_enforces_epochs=True)
    wait_for_state(lab, "db", "running")
    assert not hashed_path.exists()
    wait_until(lambda: path.read_bytes() != original_content)


def test_removal_of_a_shard_creates_no_blank_disk(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt", lease_ms=None)
                    | {"storage": {"shard_count": 2}})
    service, host = lab.cluster.block_service, find_follower(lab)
    write_guest_image(path := service.get_image_path("db"))
    add_vm(lab, "db", make_domain_xml("db"), storage_enforces_epochs=True, initial_hosts=[host],
           shutdown_timeout_ms=0, max_restart=0, max_relocate=0)
    wait_for_state(lab, "db", "running")
    other_index = 1 - service.get_shard_index("db")
    set_storage_addresses(lab, host, [service.addresses[other_index]])
    assert lab.run_cli("vm", "restart", "db").returncode == 0
    new_path = path.parents[2] / f"shard-{other_index}/disks/db.img"
    wait_until(lambda: new_path.exists() or lab.get_vms()["db"]["state"] == "error")
    assert not new_path.exists()
    assert "disks/db.img is missing" in lab.get_vms()["db"]["reason"]
    path.rename(new_path)
    assert lab.run_cli("vm", "enable", "db", "--wait").returncode == 0


def test_stand_in_finds_its_image_on_another_shard(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=1) | {"storage": {"shard_count": 2}})
    service, (name,) = lab.cluster.block_service, lab.get_vms()
    assert lab.run_cli("vm", "disable", name, "--wait").returncode == 0
    path = service.get_image_path(name)
    path.rename(path.parents[2] / f"shard-{1 - service.get_shard_index(name)}/disks" / path.name)
    assert lab.run_cli("vm", "enable", name, "--wait").returncode == 0
    assert not path.exists()


def test_restore_creates_no_blank_disk(start_lab, tmp_path):
    document = make_small_fleet(3, vm_count=1)
    document["vms"][0] |= {"max_restart": 0, "max_relocate": 0}
    lab = start_lab(document)
    assert lab.run_cli("vm", "disable", "vm-1", "--wait").returncode == 0
    assert lab.run_cli("cluster", "backup", tmp_path / "backup").returncode == 0
    (path := lab.cluster.block_service.get_image_path("vm-1")).unlink()
    restore_backup(lab, tmp_path / "restored")
    wait_until(lambda: lab.run_cli("vm", "enable", "vm-1").returncode == 0)
    wait_until(lambda: path.exists() or lab.get_vms("r1")["vm-1"]["state"] == "error")
    assert not path.exists()
