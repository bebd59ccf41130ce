"""The guests' disks and definitions."""

from pathlib import Path

from .storage import DISK_SIZE, Storage
from .system import SOURCE_DIRECTORY, run_command

MEMORY_MIB = 32
_NAME_OFFSET = 400


def create_disk(path: Path) -> None:
    """Writes a boot sector that puts the file's name into its records."""
    run_command("nasm", "-o", path, SOURCE_DIRECTORY / "guest/boot_sector.asm")
    with path.open("r+b") as file:
        file.seek(_NAME_OFFSET)
        file.write(path.name.encode())
        file.truncate(DISK_SIZE)


def format_definition(name: str, host_name: str, storage: Storage, has_apparmor: bool) -> str:
    """Returns a [[vms]] table for `qfence vm apply`."""
    disk_type, source = storage.get_disk_source(name)
    return f'''[[vms]]
name = "{name}"
memory_mib = {MEMORY_MIB}
vcpus = 1
initial_hosts = ["{host_name}"]
libvirt_xml = """
<domain type='qemu'>
  <memory unit='MiB'>{MEMORY_MIB}</memory>
  <vcpu>1</vcpu>
  <os><type machine='pc'>hvm</type></os>
  <features><acpi/></features>
  <devices>
    <disk type='{disk_type}'>
      <driver name='qemu' type='raw'/>
      {source}
      <target dev='vda' bus='virtio'/>
    </disk>
    <controller type='usb' model='none'/>
    <memballoon model='none'/>
  </devices>
  {"" if has_apparmor else "<seclabel type='none' model='apparmor'/>"}
</domain>
"""
'''
