"""What a testbed consists of. `./run testbed run --help` describes the options."""

from dataclasses import dataclass, field


@dataclass
class Options:
    storage: str = "nfs"
    host_count: int = 3
    vm_count: int = 3
    # With several, QEMU 7.2 can hang a kernel that patches its own code, rarely and mostly under
    # load. One takes twice as long to boot, and is used by CI (journal/testbed.md).
    vcpu_count: int = 4
    link_count: int = 1
    watchdog: str = "i6300esb"
    device_timeout_s: int = 0  # 0 selects the watchdog's default.
    has_apparmor: bool = True
    settings: list[str] = field(default_factory=list)  # TOML lines for [settings].
    has_datastores: bool = True
    has_one_unit: bool = False  # iSCSI: the disks and the slots are LVM volumes on one unit.
    uses_chap: bool = False  # iSCSI: mutual CHAP, with other secrets for each host.
    # iSCSI: the units get another vendor's id, and trust_abort. LIO still aborts nothing.
    trusts_abort: bool = False
    has_nvram_on_nfs: bool = False  # Ceph: an NFS server holds the guests' UEFI variables.
    nfs_lease_s: int = 90
    guest: str = "boot-sector"
    are_guests_busy: bool = False  # A boot sector writes without a pause.
    has_spare_disk: bool = False
    has_control_launch: bool = False
    seed: int = 1
    round_count: int = 4
    stall_s: int = 90
    starts_with_previous_package: bool = False
    package: str = ""
    previous_package: str = ""
    image_directory: str = ""

    def get_initial_package(self) -> str:
        return self.previous_package if self.starts_with_previous_package else self.package
