"""What a test may assume once its lab is ready."""

from qfence_lab.fleet import make_small_fleet


def test_each_libvirt_host_has_reported_its_boot_id(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=0, hypervisor="libvirt"))
    assert all("boot-id" in lab.get_json(f"/v1/hosts/{host}")["offers"] for host in lab.hosts)
