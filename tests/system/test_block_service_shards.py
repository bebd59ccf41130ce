"""A QEMU guest whose image is not on its hashed shard, as after the addition of a shard."""

from libvirt_guests import add_vm, wait_for_state
from qfence_lab.fleet import make_small_fleet
from qfence_lab.libvirt_hypervisor import make_domain_xml, write_guest_image
from qfence_lab.live import wait_until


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
