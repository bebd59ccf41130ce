"""Creates and observes QEMU guests in a LiveLab."""

import subprocess

from qfence_lab.libvirt_hypervisor import make_domain_xml, write_guest_image
from qfence_lab.live import wait_until
from qfence_lab.processes import read_proc_file
from vm_processes import list_vm_processes


def run_virsh(lab, host, *arguments, xml=""):
    return subprocess.run(
        ["virsh", "-q", "-c", lab.cluster.hypervisor.get_uri(lab.hosts[host]), *arguments],
        input=xml, check=True, stdout=subprocess.PIPE, text=True).stdout.split()


def read_libvirt_version():
    version = subprocess.run(["virsh", "--version"], check=True, stdout=subprocess.PIPE).stdout
    return tuple(map(int, version.split(b".")))


def create_file_guest(lab, name, cache="none"):
    """Returns the XML of a guest on a file that all hosts share, and that file."""
    path = lab.cluster.hypervisor.get_home(lab.hosts["r3-h1"]) / f"{name}.img"
    write_guest_image(path)
    path.chmod(0o666)
    return make_domain_xml(name, f"""<disk type='file'><driver name='qemu' cache='{cache}'/>
        <source file='{path}'/><target dev='vda' bus='virtio'/></disk>"""), path


def add_vm(lab, name, xml, **fields):
    exchange = lab.send_request("POST", "/v1/vms", {
        "name": name, "memory_mib": 16, "vcpus": 1, "libvirt_xml": xml, **fields})
    assert exchange.is_ok, exchange.get_outcome()


def wait_for_state(lab, name, state):
    return wait_until(lambda: (vm := lab.get_vms()[name])["state"] == state and vm, 120,
                      f"state {state} of {name}")


def find_pids(lab, name):
    return [pid for vm, _, pid in list_vm_processes(lab) if vm == name]


def find_supervisor_pid(lab, host):
    """The host must have one guest."""
    (pid,) = (pid for process in lab.hosts[host].get_processes() for pid in process.list_children()
              if "qfence-libvirt\0run\0" in read_proc_file(pid, "cmdline"))
    return pid
