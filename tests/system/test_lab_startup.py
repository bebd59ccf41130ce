"""What a test may assume once its lab is ready."""

from qfence_lab.fleet import make_small_fleet


def test_each_libvirt_host_has_reported_its_boot_id(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt"))
    assert all("boot-id" in lab.get_json(f"/v1/hosts/{host}")["offers"] for host in lab.hosts)


def test_libvirt_host_offers_the_address_of_each_shard(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt")
                    | {"storage": {"shard_count": 2}})
    offers = lab.get_json("/v1/hosts/r1-h1")["offers"]
    assert len({offer for offer in offers if offer.startswith("shard ")}) == 2
