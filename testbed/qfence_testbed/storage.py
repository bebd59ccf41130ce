"""The three kinds of shared storage. docs/deployment.md has the same steps for the hosts."""

import os
import threading
import time
import uuid
from abc import ABC, abstractmethod
from pathlib import Path

import rados  # type: ignore[import]

from .machine import Machine
from .network import BRIDGE_INDEX, STORAGE_NETWORKS, get_address
from .options import Options
from .records import RING_END, RecordLog
from .system import RUNTIME_DIRECTORY, SOURCE_DIRECTORY, run_command

SERVER = Machine("storage", 9)
DISK_SIZE = 16 << 20
SPARE_DISK = "spare"  # No VM has it at first.
_PROBE_DISK = "probe"
_SLOT_VOLUME = "slots"


class Storage(ABC):
    # The `storage_probe_paths` of each host, if no datastore is declared.
    probe_paths: list[str] = []

    def __init__(self, options: Options, disk_names: list[str], hosts: list[Machine]) -> None:
        self.options = options
        self.disk_names = disk_names
        self.hosts = hosts

    @abstractmethod
    def start_server(self, disk_directory: Path, image_directory: Path,
                     work_directory: Path) -> None:
        """Serves the files of `disk_directory`, and logs writes to work_directory/records.csv."""

    @abstractmethod
    def attach_host(self, host: Machine) -> None:
        pass

    @abstractmethod
    def list_datastores(self) -> list[str]:
        """Returns the arguments of each `qfence datastore add`."""

    @abstractmethod
    def get_disk_source(self, name: str) -> tuple[str, str]:
        """Returns the `type` attribute of a libvirt <disk>, and its <source> element."""


def _boot_server(disk_directory: Path, image_directory: Path, work_directory: Path) -> None:
    """Boots the storage server, with the files of `disk_directory` in /srv/vms."""
    image_path, socket_path = RUNTIME_DIRECTORY / "data.raw", RUNTIME_DIRECTORY / "data.nbd"
    (disk_directory / _PROBE_DISK).write_bytes(bytes(1 << 20))
    run_command("mke2fs", "-q", "-t", "ext4", "-E", "lazy_itable_init=0", "-d", disk_directory,
                image_path, "1G")
    run_command("nbdkit", "--unix", socket_path, "--log=null", "python",
                SOURCE_DIRECTORY / "qfence_testbed/recording_disk.py", f"image={image_path}",
                f"log={work_directory / 'records.csv'}")
    SERVER.boot(image_directory, work_directory,
                ["-m", "1024",
                 "-drive", f"file=nbd:unix:{socket_path},format=raw,if=virtio"],
                "systemd.mask=libvirtd.service systemd.mask=libvirt-guests.service "
                "systemd.mask=apparmor.service systemd.mask=multipathd.service")
    SERVER.wait_for_boot()
    SERVER.run_script("mkdir /srv/vms; mount -o noatime /dev/vdb /srv/vms")


class NfsStorage(Storage):
    probe_paths = [f"/srv/vms/{_PROBE_DISK}"]

    def start_server(self, disk_directory: Path, image_directory: Path,
                     work_directory: Path) -> None:
        _boot_server(disk_directory, image_directory, work_directory)
        SERVER.run_script(f"""
            nfsconf --set nfsd lease-time {self.options.nfs_lease_s}
            echo '/srv/vms 10.1.0.0/24(rw,sync,no_root_squash,no_subtree_check)' >/etc/exports
            systemctl start nfs-server
            # Otherwise the server refuses every lock during lockd's grace period.
            echo Y >/proc/fs/lockd/nlm_end_grace""")

    def attach_host(self, host: Machine) -> None:
        host.run_script(f"""
            mkdir /srv/vms
            echo '{get_address("storage", SERVER.index)}:/srv/vms /srv/vms nfs4 hard,_netdev 0 0' \\
              >>/etc/fstab
            mount /srv/vms""")

    def list_datastores(self) -> list[str]:
        return ["vms --type nfs --path /srv/vms"]

    def get_disk_source(self, name: str) -> tuple[str, str]:
        return "file", f"<source file='/srv/vms/{name}'/>"


class IscsiStorage(Storage):
    """One LIO target, and two paths from each host. Each disk has a LUN, and so have the slots.

    With has_one_unit, they are LVM volumes on one LUN, and each portal has its own group.
    """

    probe_paths = [f"/dev/mapper/{_PROBE_DISK}"]
    _NAME_PREFIX = "iqn.2027-01.test.example"
    TARGET = f"{_NAME_PREFIX}:vms"
    PORTALS = [get_address(network, SERVER.index) for network in STORAGE_NETWORKS]
    CHAP_PATH = "/etc/qfence/iscsi-chap.toml"
    _LVM_HEADER_SIZE = 1 << 20

    @classmethod
    def get_initiator_name(cls, host: Machine) -> str:
        return f"{cls._NAME_PREFIX}:{host.name}"

    def start_server(self, disk_directory: Path, image_directory: Path,
                     work_directory: Path) -> None:
        if self.options.has_one_unit:
            contents = [(disk_directory / name).read_bytes() for name in self.disk_names]
            (disk_directory / "vms").write_bytes(
                b"".join([bytes(self._LVM_HEADER_SIZE), *contents, bytes(DISK_SIZE)]))
            for name in self.disk_names:
                (disk_directory / name).unlink()
        _boot_server(disk_directory, image_directory, work_directory)
        acls = {self.get_initiator_name(host): self._get_secrets(host) for host in self.hosts}
        groups = ([[portal] for portal in self.PORTALS] if self.options.has_one_unit
                  else [self.PORTALS])
        # LIO stores persistent reservations in the subdirectory pr of its dbroot. The slots' own
        # unit is on another file system, so that a scenario can hold the writes of the others.
        SERVER.run_script("mkdir -p /var/target/pr /etc/rtslib-fb-target/pr; "
                          f"truncate -s {DISK_SIZE} /srv/{_SLOT_VOLUME}; python3", f"""
import os
from rtslib_fb import FabricModule, FileIOStorageObject, TPG, Target
target = Target(FabricModule("iscsi"), "{self.TARGET}")
units = []
for name, serial in {self._get_serial_numbers()}.items():
    path = ("/srv/" if name == "{_SLOT_VOLUME}" else "/srv/vms/") + name
    units.append(FileIOStorageObject(name, path, os.path.getsize(path), serial))
    with open(units[-1].path + "/wwn/company_id", "w") as file:
        file.write("0x{self._get_company_id()}")
for tag, addresses in enumerate({groups}, 1):
    group = TPG(target, tag)
    group.set_attribute("authentication", "{int(self.options.uses_chap)}")
    for index, unit in enumerate(units):
        group.lun(index, unit)
    for name, secrets in {acls}.items():
        acl = group.node_acl(name)
        if secrets:
            acl.chap_userid, acl.chap_password = secrets[:2]
            acl.chap_mutual_userid, acl.chap_mutual_password = secrets[2:]
        for index in range(len(units)):
            acl.mapped_lun(index, index)
    for address in addresses:
        group.network_portal(address, 3260)
    group.enable = True
""".encode())

    def attach_host(self, host: Machine) -> None:
        prefix = f"36{self._get_company_id()}"
        aliases = "".join(f"  multipath {{\n    wwid {prefix}{serial}\n    alias {name}\n  }}\n"
                          for name, serial in self._get_serial_numbers().items())
        host.write_file("/etc/multipath.conf", f"""defaults {{
  find_multipaths no
  polling_interval 1
}}
overrides {{
  no_path_retry queue
}}
multipaths {{
{aliases}}}
""")
        if self.options.uses_chap:
            self._install_secrets(host)
        host.run_script(f"""
            echo InitiatorName={self.get_initiator_name(host)} >/etc/iscsi/initiatorname.iscsi
            sed -i 's/^node.startup = manual/node.startup = automatic/' /etc/iscsi/iscsid.conf
            systemctl restart iscsid multipathd
            iscsiadm --mode discovery --type sendtargets --portal {self.PORTALS[0]} --login
            until [ $(multipathd show paths raw format %t | grep -c active) = \\
                    {len(self.PORTALS) * len(self._get_serial_numbers())} ]; do sleep 1; done
            udevadm settle""")
        if self.options.has_one_unit:
            self._activate_volumes(host)

    def _activate_volumes(self, host: Machine) -> None:
        """The first host lays the volumes over the disks that the unit already holds."""
        if host == self.hosts[0]:
            host.run_script(f"""
                vgcreate --dataalignment {self._LVM_HEADER_SIZE}b vms /dev/mapper/vms
                for name in {" ".join(self.disk_names)} {_SLOT_VOLUME}; do
                  lvcreate --activate n --zero n --size {DISK_SIZE}b --name $name vms
                done""")
        host.run_script(f"""
            until lvs vms/{_SLOT_VOLUME}; do sleep 2; done
            vgchange --activate y vms""")

    def list_datastores(self) -> list[str]:
        options = " --trust-abort true" if self.options.trusts_abort else ""
        if not self.options.starts_with_previous_package:
            options += f" --slot-volume {self._get_device(_SLOT_VOLUME)}"
        if self.options.has_one_unit:
            return [f"vms --type scsi --path /dev/mapper/vms --volume-group vms{options}"]
        return [f"{name} --type scsi --path /dev/mapper/{name}{options}"
                for name in self.disk_names]

    def get_disk_source(self, name: str) -> tuple[str, str]:
        return "block", f"<source dev='{self._get_device(name)}'/>"

    def _get_device(self, name: str) -> str:
        return f"/dev/{'vms' if self.options.has_one_unit else 'mapper'}/{name}"

    def _get_secrets(self, host: Machine) -> list[str]:
        """Returns the user and password of `host`, and then those of the target toward it."""
        kinds = ("user", "own-password", "target", "target-password")
        return [f"{host.name}-{kind}" for kind in kinds if self.options.uses_chap]

    def _install_secrets(self, host: Machine) -> None:
        keys = ("username", "password", "username_in", "password_in")
        host.run_script("cat >>/etc/iscsi/iscsid.conf; mkdir -p /etc/qfence", "".join(
            f"node.session.auth.{key} = {value}\n" for key, value in
            [("authmethod", "CHAP"), *zip(keys, self._get_secrets(host))]).encode())
        template = ('[[initiators]]\nname = "{}"\nuser = "{}"\npassword = "{}"\n'
                    'target_user = "{}"\ntarget_password = "{}"\n')
        host.write_file(self.CHAP_PATH, "".join(
            template.format(self.get_initiator_name(other), *self._get_secrets(other))
            for other in self.hosts if other != host), mode="600")

    def _get_company_id(self) -> str:
        """Returns a locally administered id, or LIO's."""
        return "020000" if self.options.trusts_abort else "001405"

    def _get_serial_numbers(self) -> dict[str, str]:
        names = (["vms", _PROBE_DISK] if self.options.has_one_unit
                 else [*self.disk_names, _PROBE_DISK, _SLOT_VOLUME])
        return {name: f"{index:025x}" for index, name in enumerate(names)}


class CephStorage(Storage):
    """A monitor and an OSD, which run natively in the testbed's namespace."""

    CONFIG_PATH = RUNTIME_DIRECTORY / "ceph/ceph.conf"
    _MONITOR_ADDRESS = get_address("storage", BRIDGE_INDEX)
    _SECRET_UUID = "11111111-2222-4333-8444-555555555555"
    _POLL_INTERVAL_S = 0.02

    def start_server(self, disk_directory: Path, image_directory: Path,
                     work_directory: Path) -> None:
        if self.options.has_nvram_on_nfs:
            (nvram_directory := RUNTIME_DIRECTORY / "nvram").mkdir()
            for path in disk_directory.glob("*-nvram"):
                path.rename(nvram_directory / path.name)
            self._get_nfs_storage().start_server(nvram_directory, image_directory, work_directory)
        directory, fsid, osd_uuid = self.CONFIG_PATH.parent, uuid.uuid4(), uuid.uuid4()
        for name in ("mon", "osd"):
            (directory / name).mkdir(parents=True)
        self.CONFIG_PATH.write_text(f"""[global]
fsid = {fsid}
mon_host = [v2:{self._MONITOR_ADDRESS}:3300]
public_network = 10.1.0.0/24
keyring = {directory}/keyring
run_dir = {directory}
crash_dir = {directory}
log_file = {directory}/$name.log
mon_cluster_log_file = "{work_directory}/ceph.log"
mon_data = {directory}/mon
osd_data = {directory}/osd
osd_objectstore = memstore
osd_pool_default_size = 1
auth_allow_insecure_global_id_reclaim = false
""")
        run_command("bash", "-e", input_data=f"""
            cd {directory}
            export CEPH_CONF={self.CONFIG_PATH}
            ceph-authtool -C keyring -g -n mon. --cap mon 'allow *'
            ceph-authtool keyring -g -n client.admin --cap mon 'allow *' --cap osd 'allow *'
            for user in qemu qfence; do
              ceph-authtool -C $user.keyring -g -n client.$user --cap mon 'profile rbd' \\
                --cap osd 'profile rbd pool=vms'
              ceph-authtool keyring --import-keyring $user.keyring
            done
            ceph-authtool keyring -g -n osd.0 --cap mon 'allow profile osd' --cap osd 'allow *'
            monmaptool --create --fsid {fsid} --addv a '[v2:{self._MONITOR_ADDRESS}:3300]' monmap
            ceph-mon -i a --mkfs --monmap monmap
            ceph-mon -i a &>mon.log
            ceph osd new {osd_uuid}
            ceph-osd -i 0 --mkfs --osd-uuid {osd_uuid}
            ceph-osd -i 0 &>osd.log
            ceph osd pool create vms 8
            rbd pool init vms
            shopt -s nullglob
            for path in {disk_directory}/*; do rbd import --no-progress --dest-pool vms $path; done
            """.encode())
        threading.Thread(target=self._poll_disks, args=[work_directory], daemon=True).start()

    def attach_host(self, host: Machine) -> None:
        key = run_command("ceph-authtool", "-p", "-n", "client.qemu",
                          self.CONFIG_PATH.parent / "keyring")
        host.write_file("/etc/ceph/ceph.conf",
                        f"[global]\nmon_host = [v2:{self._MONITOR_ADDRESS}:3300]\n")
        host.write_file("/etc/ceph/ceph.client.qfence.keyring",
                        (self.CONFIG_PATH.parent / "qfence.keyring").read_text(), mode="600")
        host.write_file("/root/secret.xml", f"""<secret><uuid>{self._SECRET_UUID}</uuid>
            <usage type='ceph'><name>client.qemu</name></usage></secret>""")
        host.write_file("/root/secret.key", key.strip())
        host.run_script(f"virsh 'secret-define /root/secret.xml; "
                        f"secret-set-value {self._SECRET_UUID} --file /root/secret.key'")
        if self.options.has_nvram_on_nfs:
            self._get_nfs_storage().attach_host(host)

    def list_datastores(self) -> list[str]:
        return ["vms --type rbd --pool vms",
                *["nvram --type nfs --path /srv/vms"] * self.options.has_nvram_on_nfs]

    def get_disk_source(self, name: str) -> tuple[str, str]:
        if self.options.has_nvram_on_nfs and name.endswith("-nvram"):
            return self._get_nfs_storage().get_disk_source(name)
        return "network", f"""<source protocol='rbd' name='vms/{name}'>
            <host name='{self._MONITOR_ADDRESS}' port='3300'/>
            <auth username='qemu'><secret type='ceph' uuid='{self._SECRET_UUID}'/></auth>
            </source>"""

    def _get_nfs_storage(self) -> NfsStorage:
        return NfsStorage(self.options, [], self.hosts)

    def _poll_disks(self, work_directory: Path) -> None:
        """Reads each disk's first object. A record stays in its ring for 16 s."""
        log = RecordLog(work_directory / "records.csv")
        cluster = rados.Rados(conffile=os.fspath(self.CONFIG_PATH))
        cluster.connect()
        pool = cluster.open_ioctx("vms")
        image_ids = [pool.read(f"rbd_id.{name}")[4:].decode() for name in self.disk_names]
        contents = {f"rbd_data.{image_id}.{0:016x}": b"" for image_id in image_ids}
        while True:
            for name, old_data in contents.items():
                contents[name] = pool.read(name, RING_END)
                log.log_change(old_data, contents[name])
            time.sleep(self._POLL_INTERVAL_S)


STORAGE_TYPES: dict[str, type[NfsStorage | IscsiStorage | CephStorage]] = {
    "nfs": NfsStorage, "iscsi": IscsiStorage, "ceph": CephStorage}
