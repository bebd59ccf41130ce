"""What differs between kinds of VM. This base class runs stand-in VMs."""

from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING

from .boot_load import encode_boot_load
from .processes import read_proc_file
from .scenario import VmSpec
from .schema import Table

if TYPE_CHECKING:
    from .host import Host


class Hypervisor:
    def get_watchdog_arguments(self) -> list[str]:
        return ["--stand-in"]

    def get_daemon_options(self, host: "Host") -> Table:
        return {"hypervisor": "simvm"}

    def prepare_vm(self, vm: VmSpec, image_path: Path, boot_load_directory: Path) -> Table:
        """Provisions the VM's disk if necessary, and returns its specification for the API."""
        if vm.boot_load:
            boot_load_directory.mkdir(exist_ok=True)
            (boot_load_directory / vm.name).write_bytes(encode_boot_load(vm.boot_load))
            # A stand-in without boot_ms is ready as soon as it runs.
            return {"name": vm.name, **vm.fields, "boot_ms": max(1, vm.fields["boot_ms"])}
        return {"name": vm.name, **vm.fields}

    async def start_host(self, host: "Host") -> None:
        """Called at each power-on. A process appended to host.services ends with the host."""

    def list_vms(self, host: "Host") -> Iterator[tuple[str, int]]:
        """Yields the name and the process id of each VM on `host`."""
        for pid in host.watchdog.list_children() if host.watchdog else []:
            arguments = read_proc_file(pid, "cmdline").split("\0")
            if "--disk" in arguments:
                yield arguments[arguments.index("--disk") + 1], pid

    def list_detached_pids(self, host: "Host") -> list[int]:
        """Returns the host's processes that have left the process groups that the lab created."""
        return []
