"""Observes the VMs of a LiveLab from outside the cluster."""

from qfence_lab.live import wait_until
from qfence_lab.writer_log import read_writer_log


def list_vm_processes(lab):
    """Returns a set of (VM, host, process id)."""
    return {(vm, host.name, pid) for host in lab.hosts.values()
            for vm, pid in lab.cluster.hypervisor.list_vms(host)}


def read_instances(lab, vm):
    """Returns the instances that have opened the VM's disk so far."""
    log_path = lab.cluster.block_service.get_image_path(vm).parents[1] / "writes.csv"
    return read_writer_log(iter(log_path.read_text().split("\n")[:-1])).instances[vm]


def wait_for_writer(lab, vm, host=None, min_epoch=0):
    """Returns the instance that the cluster reports as running, once it is seen to write."""
    write_counts = {}

    def find_writer():
        state = lab.get_vms()[vm]
        if state["state"] != "running" or host not in (None, state["host"]):
            return None
        for instance in read_instances(lab, vm):
            count = len(instance.write_times_ns)
            if (instance.epoch == state["epoch"] >= min_epoch
                    and count > write_counts.setdefault(instance.epoch, count)):
                return instance
        return None

    return wait_until(find_writer, 120, f"a write of {vm} on {host or 'any host'}")
