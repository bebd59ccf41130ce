"""The guests' disks and definitions."""

import shutil
from pathlib import Path

from .storage import DISK_SIZE
from .system import RUNTIME_DIRECTORY, SOURCE_DIRECTORY, map_concurrently, run_command
from .testbed import Testbed

# Under nested emulation, a boot sector writes after 3 s, and Linux after minutes.
MEMORY_MIB = {"boot-sector": 32, "further-images": 32, "linux": 256, "uefi": 512}
# "further-images" is a boot sector with a flash image of UEFI variables, and on NFS an overlay.
LINUX_GUESTS = ("linux", "uefi")
_NAME_OFFSET = 400
_KERNEL_DIRECTORY = "/var/lib/libvirt/images/linux"


def create_disk(path: Path, is_busy: bool = False) -> None:
    """Writes a boot sector that puts the file's name into its records."""
    run_command("nasm", *["-DIS_BUSY"] * is_busy, "-o", path,
                SOURCE_DIRECTORY / "guest/boot_sector.asm")
    with path.open("r+b") as file:
        file.seek(_NAME_OFFSET)
        file.write(path.name.encode())
        file.truncate(DISK_SIZE)


def create_further_images(path: Path) -> None:
    """Creates the images that a "further-images" guest has beside its disk `path`."""
    for suffix in ("nvram", "base"):
        Path(f"{path}-{suffix}").write_bytes(bytes(128 << 10))
    run_command("qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", f"{path.name}-base",
                f"{path}-overlay")


def _format_further_images(testbed: Testbed, name: str) -> tuple[str, str]:
    """Returns the elements for <os> and for <devices>."""
    nvram_type, nvram_source = testbed.storage.get_disk_source(f"{name}-nvram")
    firmware = f"""<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader>
    <nvram type='{nvram_type}'>{nvram_source}</nvram>"""
    return firmware, "" if testbed.options.storage != "nfs" else f"""<disk type='file'>
      <driver name='qemu' type='qcow2'/><target dev='vdb' bus='virtio'/>
      {testbed.storage.get_disk_source(f"{name}-overlay")[1]}
      <backingStore type='file'>
        <format type='raw'/>{testbed.storage.get_disk_source(f"{name}-base")[1]}<backingStore/>
      </backingStore>
    </disk>"""


def prepare_hosts(testbed: Testbed) -> None:
    """Gives each host what the guests need besides their disks."""
    if testbed.options.guest not in LINUX_GUESTS:
        return
    directory = RUNTIME_DIRECTORY / "linux"
    directory.mkdir()
    run_command("gcc", "-O2", "-static", "-o", directory / "writer",
                SOURCE_DIRECTORY / "guest/linux_init.c")
    for name in ("build_initramfs.sh", "agent.sh"):
        shutil.copy(SOURCE_DIRECTORY / "guest" / name, directory)
    script = f"{_KERNEL_DIRECTORY}/build_initramfs.sh"
    if testbed.options.guest == "uefi":
        script += """
            mkdir -p /srv/vms/swtpm /var/lib/libvirt/swtpm
            echo '/srv/vms/swtpm /var/lib/libvirt/swtpm none bind,_netdev 0 0' >>/etc/fstab
            mount /var/lib/libvirt/swtpm"""
    else:
        shutil.copy(Path(testbed.options.image_directory, "vmlinux"), directory)
    map_concurrently(lambda host: host.copy_files(directory, _KERNEL_DIRECTORY), testbed.hosts)
    map_concurrently(lambda host: host.run_script(script), testbed.hosts)


def format_definition(testbed: Testbed, name: str, host_name: str) -> str:
    """Returns a [[vms]] table for `qfence vm apply`."""
    guest = testbed.options.guest
    disk_type, source = testbed.storage.get_disk_source(name)
    boot = devices = ""
    if guest == "further-images":
        boot, devices = _format_further_images(testbed, name)
    if guest in LINUX_GUESTS:
        boot = f"""<kernel>{_KERNEL_DIRECTORY}/vmlinu{"z" if guest == "uefi" else "x"}</kernel>
    <initrd>{_KERNEL_DIRECTORY}/initramfs</initrd>
    <cmdline>console=ttyS0 mitigations=off cryptomgr.notests no_timer_check tsc=reliable \
i8042.nokbd i8042.noaux initcall_blacklist=tracer_init_tracefs,trace_eval_init \
vm_name={name} guest={guest}</cmdline>"""
        devices = f"<serial type='null'><log file='/var/log/libvirt/{name}-console.log'/></serial>"
        devices += """
    <channel type='unix'><target type='virtio' name='org.qemu.guest_agent.0'/></channel>"""
    if guest == "uefi":
        boot += f"""
    <loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>
    <nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'>/srv/vms/{name}.fd</nvram>"""
        devices += "<tpm model='tpm-crb'><backend type='emulator' version='2.0'/></tpm>"
    return f'''[[vms]]
name = "{name}"
memory_mib = {MEMORY_MIB[guest]}
vcpus = 1
initial_hosts = ["{host_name}"]
libvirt_xml = """
<domain type='qemu'>
  <memory unit='MiB'>{MEMORY_MIB[guest]}</memory>
  <vcpu>1</vcpu>
  <os>
    <type machine='{"q35" if guest == "uefi" else "pc"}'>hvm</type>
    {boot}
  </os>
  <features><acpi/></features>
  <devices>
    <disk type='{disk_type}'>
      <driver name='qemu' type='raw'/>
      {source}
      <target dev='vda' bus='virtio'/>
    </disk>
    <controller type='usb' model='none'/>
    <memballoon model='none'/>
    {devices}
  </devices>
  {"" if testbed.options.has_apparmor else "<seclabel type='none' model='apparmor'/>"}
</domain>
"""
'''
