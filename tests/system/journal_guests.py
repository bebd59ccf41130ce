"""Guests that print each write that their disk has confirmed, so that a test can detect a loss."""

import os
import socket
import subprocess
from contextlib import contextmanager
from pathlib import Path

from qfence_lab.libvirt_hypervisor import make_domain_xml
from qfence_lab.live import wait_until

IMAGE_BYTES = 8 << 20
SECTOR_BYTES = 512


class JournalGuest:
    """Writes the number N to sector N. After a boot it continues at the first missing number."""

    def __init__(self, lab, name):
        self.lab, self.name = lab, name
        self.directory = lab.cluster.hypervisor.get_home(lab.hosts["r3-h1"]) / name
        self.image = self.create_path("base")
        source = Path(__file__).parent / "data/journal_guest.asm"
        subprocess.run(["nasm", "-o", self.image, source], check=True)
        os.truncate(self.image, IMAGE_BYTES)
        self.image.chmod(0o666)
        self.serial_path = self.create_path("serial")

    def create_path(self, name):
        """Each file has a directory of its own, where no search for overlays finds it."""
        (directory := self.directory / name).mkdir(parents=True)
        directory.chmod(0o777)
        return directory / "image"

    def make_xml(self, port=None, devices=""):
        """With `port`, the disk is that NBD export. libvirt migrates no local file."""
        source = make_nbd_source(port) if port else f"<source file='{self.image}'/>"
        return make_domain_xml(self.name, f"""<disk type='{"network" if port else "file"}'>
            <driver name='qemu' type='raw' cache='none'/>{source}<target dev='vda' bus='virtio'/>
            <boot order='1'/></disk>{devices}
            <serial type='file'><source path='{self.serial_path}' append='on'/></serial>""")

    def read_confirmed_numbers(self):
        lines = self.serial_path.read_text().split() if self.serial_path.exists() else []
        return [int("".join(f"{ord(letter) - ord('A'):x}" for letter in line), 16)
                for line in lines if len(line) == 8]

    def wait_for_writes(self):
        count = len(self.read_confirmed_numbers())
        wait_until(lambda: len(self.read_confirmed_numbers()) > count + 2, 120,
                   f"a write of {self.name}")

    def assert_no_lost_write(self):
        """Boots the guest from its stored definition, which makes it read its whole journal."""
        epoch = self.lab.get_vms()[self.name]["epoch"]
        result = self.lab.run_cli("vm", "restart", self.name, "--wait")
        assert result.returncode == 0, result.stdout + result.stderr
        assert self.lab.get_vms()[self.name]["epoch"] > epoch
        self.wait_for_writes()
        self.assert_increasing_numbers()

    def assert_increasing_numbers(self):
        numbers = self.read_confirmed_numbers()
        assert not [pair for pair in zip(numbers, numbers[1:]) if pair[0] >= pair[1]], self.name


def make_nbd_source(port):
    return f"<source protocol='nbd' name='unit'><host name='127.0.0.1' port='{port}'/></source>"


@contextmanager
def serve_nbd_export(path):
    """Yields the server's process and its port. Like a SAN unit, the export has no lock."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        # Socket activation leaves no time in which another test could take the port.
        with subprocess.Popen(
                ["sh", "-c", 'LISTEN_FDS=1 LISTEN_PID=$$ exec qemu-nbd --persistent --shared=64 '
                 '--format=raw --export-name=unit "$0" 3<&0', path],
                stdin=listener, stderr=subprocess.DEVNULL) as server:
            try:
                yield server, listener.getsockname()[1]
            finally:
                server.kill()


def create_nbd_overlay(path, base_port):
    subprocess.run(["qemu-img", "create", "-qu", "-fqcow2", "-Fraw", "-b",
                    f"nbd://127.0.0.1:{base_port}/unit", path, str(IMAGE_BYTES)], check=True)
    os.truncate(path, 2 * IMAGE_BYTES)
    return path


def make_nbd_snapshot_xml(port):
    return f"""<domainsnapshot><disks><disk name='vda' snapshot='external' type='network'>
        <driver type='qcow2'/>{make_nbd_source(port)}</disk></disks></domainsnapshot>"""


def make_snapshot_command(name):
    return f"snapshot-create {name} /dev/stdin --no-metadata --reuse-external --disk-only"
