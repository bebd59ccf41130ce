"""A Ceph cluster of one monitor and OSDs in memory, on loopback, with cephx."""

import json
import os
import socket
import subprocess
import tempfile
import uuid
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import rados
import rbd

from qfence_lab.libvirt_hypervisor import make_domain_xml, write_guest_image
from qfence_lab.processes import get_program_path

POOL = "vms"


class CephCluster:
    def __init__(self, directory, stack, osd_count):
        self.directory, self._stack = directory, stack
        self.config_path = directory / "ceph.conf"
        self.keyring_path = directory / "qfence.keyring"
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.monitor_address = f"127.0.0.1:{listener.getsockname()[1]}"
        self._start_monitor()
        self.osds = [self._start_osd(index) for index in range(osd_count)]
        client = stack.enter_context(rados.Rados(conffile=str(self.config_path)))
        client.create_pool(POOL)
        self._pool = stack.enter_context(client.open_ioctx(POOL))
        rbd.RBD().pool_init(self._pool, False)

    def run_command(self, *arguments):
        return subprocess.run(list(map(str, arguments)), cwd=self.directory, check=True, text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, timeout=120,
                              env=os.environ | {"CEPH_CONF": str(self.config_path)}).stdout

    def get_datastore_options(self):
        return ["--type", "rbd", "--pool", POOL, "--monitors", self.monitor_address,
                "--keyring", self.keyring_path]

    def import_image(self, name, path):
        rbd.RBD().create(self._pool, name, path.stat().st_size)
        with rbd.Image(self._pool, name) as image:
            image.write(path.read_bytes().rstrip(b"\0"), 0)

    def create_guest(self, name):
        """Returns the XML of a guest that writes a counter, which starts at 0 at each boot."""
        write_guest_image(path := self.directory / "guest.img")
        self.import_image(name, path)
        return make_domain_xml(name, f"""<disk type='network' device='disk'>
            <driver name='qemu' type='raw' cache='none'/><target dev='vda' bus='virtio'/>
            <source protocol='rbd' name='{POOL}/{name}'><config file='{self.config_path}'/></source>
            </disk>""")

    def read_image_id(self, name):
        return self._pool.read(f"rbd_id.{name}")[4:].decode()

    @contextmanager
    def hold_lock_without_watch(self, name):
        lock = (f"rbd_header.{self.read_image_id(name)}", "rbd_lock", "test")
        self._pool.lock_exclusive(*lock)
        yield
        self._pool.unlock(*lock)

    def read_counter(self, name):
        image_id = self.read_image_id(name)
        return int.from_bytes(self._pool.read(f"rbd_data.{image_id}.{0:016x}", 8, 512), "big")

    def remove_claim(self):
        with suppress(rados.ObjectNotFound):
            self._pool.remove_object("qfence_claim")

    def list_objects(self, prefix):
        return [entry.key for entry in self._pool.list_objects() if entry.key.startswith(prefix)]

    def list_images(self):
        return rbd.RBD().list(self._pool)

    def list_clients(self, name):
        status = json.loads(self.run_command("rbd", "status", "--format=json", f"{POOL}/{name}"))
        return [watcher["address"] for watcher in status["watchers"]]

    def get_blocklist(self):
        """Returns the year in which the entry of each client expires."""
        rows = map(str.split, self.run_command("ceph", "osd", "blocklist", "ls").splitlines())
        return {client: int(expiry[:4]) for client, expiry in rows}

    def find_primary_osd(self, object_name):
        placement = self.run_command("ceph", "osd", "map", "--format=json", POOL, object_name)
        return self.osds[json.loads(placement)["acting_primary"]]

    def _start_monitor(self):
        cluster_id = uuid.uuid4()
        self.config_path.write_text(f"""[global]
fsid = {cluster_id}
mon_host = [v2:{self.monitor_address}]
keyring = {self.directory}/keyring
run_dir = {self.directory}
crash_dir = {self.directory}
log_file =
admin_socket =
ms_bind_msgr1 = false
osd_pool_default_size = 1
osd_pool_default_pg_num = 8
osd_crush_chooseleaf_type = 0
auth_allow_insecure_global_id_reclaim = false
[mon]
mon_data = {self.directory}/mon
mon_cluster_log_to_file = false
mon_data_avail_crit = 0
[osd]
osd_data = {self.directory}/osd$id
keyring = {self.directory}/osd$id.keyring
osd_objectstore = memstore
osd_class_dir = {next(Path("/usr/lib").glob("*/rados-classes"))}
public_addr = 127.0.0.1
cluster_addr = 127.0.0.1
""")
        # client.qfence has the capabilities that the manual asks for.
        self.run_command("bash", "-ec", f"""
            ceph-authtool -C {self.keyring_path} -g -n client.qfence --cap mon 'profile rbd' \\
              --cap osd 'profile rbd pool={POOL}'
            ceph-authtool -C keyring --import-keyring {self.keyring_path}
            ceph-authtool keyring -g -n mon. --cap mon 'allow *'
            ceph-authtool keyring -g -n client.admin --cap mon 'allow *' --cap osd 'allow *'
            chmod a+r keyring
            monmaptool --create --fsid {cluster_id} --addv a '[v2:{self.monitor_address}]' monmap
            ceph-mon -i a --mkfs --monmap monmap""")
        self.monitor = self._start_daemon("ceph-mon", "a")

    def _start_osd(self, index):
        osd_id = uuid.uuid4()
        self.run_command("bash", "-ec", f"""
            mkdir osd{index}
            ceph osd new {osd_id}
            ceph auth get-or-create osd.{index} mon 'allow profile osd' osd 'allow *' \\
              -o osd{index}.keyring
            ceph-osd -i {index} --mkfs --osd-uuid {osd_id}""")
        return self._start_daemon("ceph-osd", str(index))

    def _start_daemon(self, program, name):
        process = self._stack.enter_context(subprocess.Popen(
            [get_program_path("qfence-lab-exec"), str(os.getpid()), f"/usr/bin/{program}", "-f",
             "-i", name, "-c", self.config_path], stderr=subprocess.DEVNULL))
        self._stack.callback(process.kill)
        return process


@contextmanager
def start_ceph_cluster(osd_count=1):
    # Not below pytest's directory, which the unprivileged QEMU cannot read.
    with tempfile.TemporaryDirectory(prefix="qfence-ceph-", dir="/tmp") as directory:
        os.chmod(directory, 0o755)
        with ExitStack() as stack:
            yield CephCluster(Path(directory), stack, osd_count)
