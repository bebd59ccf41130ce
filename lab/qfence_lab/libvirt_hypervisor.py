"""Real QEMU guests under software emulation, with one unprivileged libvirtd for each host."""

import asyncio
import shutil
import subprocess
import sys
import tempfile
import uuid
from collections import defaultdict
from collections.abc import Iterator
from functools import cache
from pathlib import Path

from .boot_load import build_replay_image
from .errors import LabError
from .host import Host
from .hypervisor import Hypervisor
from .libvirt_service import LIBVIRTD, assign_to_libvirtd
from .processes import Process, read_proc_file
from .scenario import VmSpec
from .schema import Table

BLOCK_SERVICE_DISK = """<disk type='network' device='disk'>
      <source protocol='nbd'/>
      <target dev='vda' bus='virtio'/>
    </disk>"""


def make_domain_xml(name: str, disk: str = BLOCK_SERVICE_DISK) -> str:
    return f"""<domain type='qemu'>
  <name>{name}</name>
  <memory unit='MiB'>16</memory>
  <os><type arch='x86_64' machine='pc'>hvm</type></os>
  <devices>
    {disk}
    <controller type='usb' model='none'/>
    <memballoon model='none'/>
  </devices>
</domain>"""


def write_guest_image(path: Path, filled_memory_mib: int = 0) -> None:
    """A guest with filled_memory_mib fills that much memory, and rewrites 1 MiB of it a second."""
    path.parent.mkdir(parents=True, exist_ok=True)
    subprocess.run(["nasm", f"-DFILLED_MIB={filled_memory_mib}", "-o", path,
                    Path(__file__).with_name("guest.asm")], check=True)
    with path.open("ab") as image:
        image.truncate(1 << 20)


@cache
def _get_capability_cache() -> "tempfile.TemporaryDirectory[str]":
    """Without a shared cache, each libvirtd starts each emulator once to probe it."""
    directory = tempfile.TemporaryDirectory(prefix="qfence-capabilities-", dir="/tmp")
    assign_to_libvirtd(Path(directory.name))
    return directory


class LibvirtHypervisor(Hypervisor):
    def __init__(self) -> None:
        drivers = list(Path("/usr/lib").glob("*/libvirt/connection-driver/libvirt_driver_qemu.so"))
        if not drivers or not all(map(shutil.which, [LIBVIRTD, "nasm", "qemu-system-x86_64"])):
            raise LabError('hypervisor = "libvirt" needs the packages libvirt-daemon, '
                           "libvirt-daemon-driver-qemu, nasm and qemu-system-x86")
        self._driver_path = drivers[0]
        # Not below the output directory: libvirt's socket paths are limited to 108 bytes.
        self._homes: dict[str, tempfile.TemporaryDirectory[str]] = defaultdict(
            lambda: tempfile.TemporaryDirectory(prefix="qfence-", dir="/tmp"))

    def get_home(self, host: Host) -> Path:
        return Path(self._homes[host.name].name)

    def get_uri(self, host: Host) -> str:
        return f"qemu+unix:///session?socket={self._get_run_directory(host)}/libvirt-sock"

    def get_libvirtd_pid(self, host: Host) -> int:
        return int((self._get_run_directory(host) / "libvirtd.pid").read_text())

    def get_watchdog_arguments(self) -> list[str]:
        return [*super().get_watchdog_arguments(), "--lab-guests"]

    def get_daemon_options(self, host: Host) -> Table:
        return {"hypervisor": "libvirt", "libvirt_uri": self.get_uri(host),
                "libvirt_migration_uri": self.get_uri(host),
                "libvirt_pid_directory": self._get_run_directory(host) / "qemu" / "run"}

    def prepare_vm(self, vm: VmSpec, image_path: Path, boot_load_directory: Path) -> Table:
        write_guest_image(image_path)
        if vm.boot_load:
            image_path.write_bytes(build_replay_image(vm.boot_load))
        return {"libvirt_xml": make_domain_xml(vm.name), "storage_enforces_epochs": True,
                "shutdown_timeout_ms": 0, "name": vm.name, **vm.fields}

    async def start_host(self, host: Host) -> None:
        if host.spec.is_witness:
            return
        home = self.get_home(host)
        for name in ("run", "libvirt", "drivers"):
            shutil.rmtree(home / name, ignore_errors=True)
            (home / name).mkdir()
        (home / "drivers" / self._driver_path.name).symlink_to(self._driver_path)
        if not (cache_link := home / ".cache/libvirt/qemu/cache/capabilities").is_symlink():
            cache_link.parent.mkdir(parents=True)
            cache_link.symlink_to(_get_capability_cache().name)
        (home / "libvirt" / "libvirtd.conf").write_text(f'host_uuid = "{uuid.uuid4()}"\n')
        (home / "libvirt" / "qemu.conf").write_text(
            'stdio_handler = "file"\nsecurity_driver = "none"\n')
        # Otherwise a client would start a libvirtd of its own while this host's is down.
        host.environment["LIBVIRT_AUTOSTART"] = "0"
        service = Process([sys.executable, "-P", "-m", "qfence_lab.libvirt_service", home],
                          host.directory / "libvirtd.log")
        host.services.append(service)
        while not (self._get_run_directory(host) / "libvirt-sock").exists():
            if not service.is_running:
                raise LabError(service.describe_exit())
            await asyncio.sleep(0.02)

    def list_vms(self, host: Host) -> Iterator[tuple[str, int]]:
        for pid in self.list_detached_pids(host):
            for argument in read_proc_file(pid, "cmdline").split("\0"):
                if argument.startswith("guest="):
                    yield argument.removeprefix("guest=").split(",")[0], pid

    def list_detached_pids(self, host: Host) -> list[int]:
        return [pid for service in host.services for pid in service.list_children()]

    def _get_run_directory(self, host: Host) -> Path:
        return self.get_home(host) / "run" / "libvirt"
