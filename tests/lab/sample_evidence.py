"""Writes small, synthetic evidence directories for the checker's tests."""

import json

from qfence_lab.runner import check_evidence

START_NS = 1_000_000_000_000
HOSTS = ("h1", "h2", "h3")


def to_ns(at_s):
    return START_NS + round(at_s * 1e9)


class Sample:
    """Three hosts with capacity for two VMs each, and a lease of 8 s. Times are in at_s."""

    def __init__(self, directory, end_s=20):
        self.directory = directory
        self.end_s = end_s
        self.hosts = list(HOSTS)
        self.vms = {}
        self.final_vms = {}
        self.final_revision = 1000
        self.writes, self.leases, self.placements = [], [], []
        self.faults, self.host_events, self.requests = [], [], []

    def add_vm(self, name, state="running", memory_mib=1024, priority=500):
        self.vms[name] = {"name": name, "memory_mib": memory_mib, "vcpus": 1, "priority": priority,
                          "boot_ms": 0, "write_interval_ms": 250}
        self.final_vms[name] = {"name": name, "enabled": True, "state": state,
                                "reason": "no capacity"}

    def add_leases(self, host, last_s, first_s=-2, incarnation=1):
        self.leases += [(to_ns(at_s), host, incarnation, to_ns(at_s + 7.999))
                        for at_s in range(first_s, last_s + 1)]

    def add_instance(self, disk, host, epoch, first_s, last_s):
        self.add_write(first_s, disk, host, epoch, operation="open")
        self.add_write(first_s + 0.001, disk, host, epoch)
        self.add_write(last_s, disk, host, epoch)
        self.add_write(last_s + 0.001, disk, host, epoch, operation="close")

    def add_write(self, at_s, disk, host, epoch, operation="write", result="accepted", marker=0):
        self.writes.append((to_ns(at_s), operation, disk, host, f"{host}.{epoch}", epoch, result,
                            0, 0, 0, marker))

    def add_placement(self, at_s, vm, host, state, epoch=1):
        self.placements.append((to_ns(at_s), len(self.placements) + 1, vm, host, state, epoch))

    def add_fault(self, at_s, action, **keys):
        self.faults.append({"event_index": len(self.faults), "action": action,
                            "begin_ns": to_ns(at_s), "applied_ns": to_ns(at_s + 0.01), **keys})

    def add_host_event(self, at_s, host, event, reason=""):
        self.host_events.append(
            {"time_ns": to_ns(at_s), "host": host, "event": event, "reason": reason})

    def add_request(self, at_s, op, vm, result="ok", revision=None, via="h2", latency_s=0.01):
        self.requests.append({"invoke_ns": to_ns(at_s), "complete_ns": to_ns(at_s + latency_s),
                              "via": via, "op": op, "vm": vm, "to": None, "result": result,
                              "revision": revision})

    def write_files(self):
        self._write_json("inventory.json", [{
            "lease_ms": 8000, "start_ns": START_NS, "end_ns": to_ns(self.end_s), "witness": False,
            "hosts": [{"name": name, "rack": name, "memory_mib": 2048, "vcpus": 8}
                      for name in self.hosts],
            "vms": list(self.vms.values())}])
        self._write_json("final.json", [{
            "time_ns": to_ns(self.end_s - 0.1), "revision": self.final_revision,
            "vms": list(self.final_vms.values())}])
        self._write_json("faults.jsonl", self.faults)
        self._write_json("hosts.jsonl", self.host_events)
        self._write_json("requests.jsonl", self.requests)
        self._write_csv("writes.csv", "time_ns,op,disk,host,instance,epoch,result,standby,offset,"
                        "length,marker", self.writes)
        self._write_csv("leases.csv", "time_ns,host,incarnation,deadline_ns", self.leases)
        self._write_csv("placements.csv", "time_ns,revision,vm,host,state,epoch", self.placements)

    def compute_summary(self):
        self.write_files()
        return check_evidence(self.directory).summary

    def list_violations(self):
        return [f"{name}: {text}" for name, promise in self.compute_summary()["promises"].items()
                for text in promise["violations"]]

    def _write_json(self, name, rows):
        (self.directory / name).write_text("".join(json.dumps(row) + "\n" for row in rows))

    def _write_csv(self, name, header, rows):
        lines = [header, *(",".join(map(str, row)) for row in sorted(rows))]
        (self.directory / name).write_text("\n".join(lines) + "\n")


def make_healthy_sample(directory, end_s=20):
    """vm-1 runs on h1 throughout."""
    sample = Sample(directory, end_s)
    for host in HOSTS:
        sample.add_leases(host, end_s)
    sample.add_vm("vm-1")
    sample.add_placement(-1.1, "vm-1", "h1", "starting")
    sample.add_instance("vm-1", "h1", 1, -1, end_s)
    return sample


def make_failover_sample(directory, action="partition", last_write_s=9.9, restart_s=11.6,
                         new_epoch=2, end_s=20):
    """h1 fails at 3.1 s, with a deadline of 10.999 s, and vm-1 starts again on h2."""
    sample = Sample(directory, end_s)
    for host in HOSTS:
        sample.add_leases(host, 3 if host == "h1" else end_s)
    sample.add_vm("vm-1")
    sample.add_fault(3.1, action, hosts=["h1"])
    sample.add_instance("vm-1", "h1", 1, -1, last_write_s)
    if restart_s:
        sample.add_instance("vm-1", "h2", new_epoch, restart_s, end_s)
    return sample
