"""Live migration with both drivers: one writer throughout, and the VM ends up running."""

import os
import select
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from libvirt_guests import add_vm, find_pids, run_virsh
from qfence_lab.evidence import NS_PER_S
from qfence_lab.fleet import make_small_fleet
from qfence_lab.libvirt_hypervisor import make_domain_xml, write_guest_image
from qfence_lab.limits import count_cores
from qfence_lab.live import wait_until
from qfence_lab.processes import send_signal
from vm_processes import list_vm_processes, wait_for_writer

STEPS = ["requested", "target_ready", "transferring", "source_stopped", "stop_committed"]
COMMIT_WAIT_S = 0.7
# A daemon stays frozen until the slowest migration has reached its step, and must keep its lease.
LEASE_S = {"simvm": 8, "libvirt": 16}


def make_document(hypervisor, host_count, **settings):
    document = make_small_fleet(host_count, vm_count=0, hypervisor=hypervisor, **settings)
    document["vms"] = [{"name": "vm", "count": 1, "memory_mib": 16, "vcpus": 1,
                        "write_interval_ms": 20, "live_migration": True, "initial_hosts": ["r1"]}]
    return document


@pytest.mark.parametrize("hypervisor", ["simvm", "libvirt"])
def test_migrate_and_drain_hand_over_epoch_and_memory(start_lab, hypervisor):
    lab = start_lab(make_document(hypervisor, 3) | {"storage": {"mode": "enforce"}})
    wait_for_writer(lab, "vm-1", "r1-h1")
    result = lab.run_cli("vm", "migrate", "vm-1", "r2-h1", "--wait")
    assert result.returncode == 0, result.stderr
    epoch = wait_for_writer(lab, "vm-1", "r2-h1").epoch
    lab.inject("drain", hosts=["r2-h1"])
    wait_for_writer(lab, "vm-1", min_epoch=epoch + 1)

    instances = lab.stop().instances["vm-1"]
    assert [instance.is_standby for instance in instances] == [False, True, True]
    for source, target in zip(instances, instances[1:]):
        print(f"downtime: {(target.write_times_ns[0] - source.write_times_ns[-1]) / 1e6:.0f} ms")
        assert target.first_marker == source.last_marker + 1
        assert not source.rejected_times_ns


def test_migration_succeeds_if_libvirtd_answers_long_after_the_source_exits(start_lab):
    lab = start_lab(make_document("libvirt", 3))
    epoch = wait_for_writer(lab, "vm-1", "r1-h1").epoch
    libvirtd_pid = lab.cluster.hypervisor.get_libvirtd_pid(lab.hosts["r1-h1"])
    (source_pid,) = find_pids(lab, "vm-1")
    with open(os.pidfd_open(source_pid)) as source:
        assert lab.send_request("POST", "/v1/vms/vm-1/migrate", {"to": "r2-h1"}).is_ok
        assert select.select([source], [], [], 120)[0]
    send_signal(libvirtd_pid, signal.SIGSTOP)
    time.sleep(8)
    send_signal(libvirtd_pid, signal.SIGCONT)
    wait_for_writer(lab, "vm-1", min_epoch=epoch + 1)
    source_instance, target_instance = lab.stop().instances["vm-1"]
    assert target_instance.first_marker == source_instance.last_marker + 1


def test_source_that_dies_in_a_drain_fails_the_wait(start_lab):
    lab = start_lab(make_document("libvirt", 3) | {"vms": []})
    assert lab.run_cli("cluster", "set", "migration_bandwidth_mib_s=1").returncode == 0
    write_guest_image(lab.cluster.block_service.get_image_path("vm-1"))
    add_vm(lab, "vm-1", make_domain_xml("vm-1").replace(">16<", ">8192<"), memory_mib=8192,
           initial_hosts=["r1"], live_migration=True)
    wait_for_writer(lab, "vm-1")
    (source_pid,) = find_pids(lab, "vm-1")
    with ThreadPoolExecutor() as executor:
        drain = executor.submit(lab.run_cli, "host", "drain", "r1-h1", "--wait", timeout_s=200)
        wait_until(lambda: lab.get_vms()["vm-1"].get("migration", {}).get("transferred_mib"), 120)
        send_signal(source_pid, signal.SIGKILL)
    assert drain.result().returncode != 0
    assert "the live migration of 1 VM ended in a restart" in drain.result().stderr


@pytest.mark.parametrize("victim", ["r1-h1", "r2-h1"])
def test_guest_keeps_running_if_libvirtd_dies_during_capped_transfer(start_lab, victim):
    lab = start_lab(make_document("libvirt", 3) | {"vms": []})
    write_guest_image(lab.cluster.block_service.get_image_path("vm-1"))
    # Even the empty pages of this guest take several seconds at 1 MiB/s.
    assert lab.send_request("POST", "/v1/vms", {
        "name": "vm-1", "memory_mib": 2048, "vcpus": 1, "initial_hosts": ["r1"],
        "libvirt_xml": make_domain_xml("vm-1").replace(">16<", ">2048<")}).is_ok
    epoch = wait_for_writer(lab, "vm-1").epoch
    assert lab.send_request("POST", "/v1/vms/vm-1/migrate",
                            {"to": "r2-h1", "bandwidth_mib_s": 1}).is_ok
    wait_until(lambda: len(list_vm_processes(lab)) == 2)

    def query_active_transfer():
        # One process for all queries: on a loaded machine, three can outlast the transfer.
        replies = "".join(run_virsh(lab, "r1-h1", ";".join(
            f"qemu-monitor-command vm-1 query-migrate{suffix}"
            for suffix in ("", "-parameters", "-capabilities"))))
        return '"status":"active"' in replies and replies

    replies = wait_until(query_active_transfer, description="the start of the transfer")
    assert lab.get_vms()["vm-1"]["state"] == "migrating"
    assert '"max-bandwidth":1048576,' in replies
    assert '{"state":true,"capability":"auto-converge"}' in replies
    send_signal(lab.cluster.hypervisor.get_libvirtd_pid(lab.hosts[victim]), signal.SIGKILL)
    assert wait_for_writer(lab, "vm-1", "r1-h1").epoch == epoch
    wait_until(lambda: len(list_vm_processes(lab)) == 1)

    assert lab.send_request("POST", "/v1/vms/vm-1/migrate", {"to": "r2-h1"}).is_ok
    assert wait_for_writer(lab, "vm-1", "r2-h1").is_standby


class HeldMigration:
    """Brings one migration to a step, and holds it there by freezing the process that acts next."""

    def __init__(self, lab, vm, source, target):
        self.lab, self.vm, self.source, self.target = lab, vm, source, target
        self.frozen_pids = []
        self.held_host = None

    def advance_to(self, step):
        self._freeze_daemon(self.target if step == "requested" else self.source)
        assert self.lab.inject("request", op="migrate", vm=self.vm, to=self.target,
                               via="leader")["result"] == "ok"
        if step != "requested":
            wait_until(self.lab.hosts[self.target].watchdog.list_children)
        time.sleep(COMMIT_WAIT_S)
        if step in ("requested", "target_ready"):
            return
        # The source's driver finds its "send" line when it is released.
        source_daemon = self.frozen_pids.pop()
        self._freeze(*self.lab.hosts[self.source].watchdog.list_children())
        send_signal(source_daemon, signal.SIGCONT)
        time.sleep(COMMIT_WAIT_S)
        source_driver = self.frozen_pids.pop()
        if step == "transferring":
            self.held_host = self.target
            target = self.lab.hosts[self.target]
            self._freeze(*self.lab.cluster.hypervisor.list_detached_pids(target),
                         *target.watchdog.list_children())
        else:
            self._freeze_daemon(self.source if step == "source_stopped" else self.target)
        send_signal(source_driver, signal.SIGCONT)
        if step != "transferring":
            wait_until(lambda: not self.lab.hosts[self.source].watchdog.list_children())
        time.sleep(COMMIT_WAIT_S)

    def release_processes(self):
        for pid in self.frozen_pids:
            send_signal(pid, signal.SIGCONT)

    def _freeze_daemon(self, host):
        self.held_host = host
        self._freeze(self.lab.hosts[host].daemon.pid)

    def _freeze(self, *pids):
        self.frozen_pids += pids
        for pid in pids:
            send_signal(pid, signal.SIGSTOP)


def list_successors(evidence, migration):
    """Returns how each writer after the source started: "migrated" or "restarted"."""
    writers = [instance for instance in evidence.instances[migration.vm] if instance.write_times_ns]
    writers = writers[[instance.host for instance in writers].index(migration.source):]
    for predecessor, writer in zip(writers, writers[1:]):
        assert not writer.is_standby or writer.first_marker == predecessor.last_marker + 1
    return ["migrated" if writer.is_standby else "restarted" for writer in writers[1:]]


def list_expected_successors(step, victim, action):
    """Returns the permitted results of list_successors()."""
    if victim == "leader":
        return [[], ["migrated"]] if step in STEPS[:3] else [["migrated"]]
    if victim == "source":
        # Only the source's committed report proves that the target has the final state.
        return [["migrated"]] if step == "stop_committed" else [["restarted"]]
    if step in STEPS[3:]:
        return [["restarted"], ["migrated", "restarted"]]
    # A partition does not stop migration traffic, so the transfer may complete before the fence.
    return [[], ["restarted"]] if action == "partition" and step != "requested" else [[]]


def assert_stops_within_shortest_budget(evidence, hosts, lease_s):
    """The stop budget is an eighth of the lease, so P2 alone is weaker at a longer lease."""
    extra_budget_ns = (lease_s - min(LEASE_S.values())) * NS_PER_S // 8
    for instances in evidence.instances.values():
        for instance in instances:
            if instance.host in hosts:
                deadline_ns = evidence.leases[instance.host][-1].deadline_ns
                assert instance.last_activity_ns < deadline_ns - extra_budget_ns


def run_migrations_with_fault(start_lab, hypervisor, steps, victim, action, freezes=False):
    """Each step has its own source and target, and the fault hits all of them at once."""
    document = make_document(hypervisor, 2 * len(steps) + 3, lease_ms=1000 * LEASE_S[hypervisor])
    document["vms"][0]["count"] = len(steps)
    kills_isolated_vms = action == "partition" and not freezes
    if kills_isolated_vms:
        document["cluster"]["on_lease_loss"] = "kill"
    lab = start_lab(document)
    followers = [host for host in lab.hosts if host not in (lab.get_leader(), "r1-h1")]
    migrations = [HeldMigration(lab, f"vm-{index + 1}", *followers[2 * index:2 * index + 2])
                  for index in range(len(steps))]
    for migration in migrations:
        lab.inject("request", op="relocate", vm=migration.vm, to=migration.source)
    for migration in migrations:
        wait_for_writer(lab, migration.vm, migration.source)
    with ThreadPoolExecutor(len(steps)) as pool:
        list(pool.map(HeldMigration.advance_to, migrations, steps))

    victims = ([lab.get_leader()] if victim == "leader"
               else [getattr(migration, victim) for migration in migrations])
    pause_s = 1.5 * LEASE_S[hypervisor]
    lab.inject(action, hosts=victims, **({"for_s": pause_s} if action == "pause" else {}))
    for migration in migrations:
        if action != "pause" or migration.held_host not in victims:
            migration.release_processes()
    time.sleep(pause_s + 1)

    for migration in migrations:
        wait_for_writer(lab, migration.vm)
    if freezes:  # A frozen host kills its VMs only once it learns of its revocation.
        wait_until(lambda: all(lab.get_hosts(via="r1-h1")[host]["state"] == "fenced"
                               for host in victims))
        lab.inject("heal")
    wait_until(lambda: len(list_vm_processes(lab)) == len(migrations),
               description="the end of every abandoned source and target")
    evidence = lab.stop()
    assert evidence.get_fenced_hosts() == set(victims)
    if kills_isolated_vms:
        assert_stops_within_shortest_budget(evidence, victims, LEASE_S[hypervisor])
    for migration, step in zip(migrations, steps):
        expected_successors = list_expected_successors(step, victim, action)
        assert list_successors(evidence, migration) in expected_successors, step


@pytest.mark.parametrize("action", ["crash", "pause", "partition"])
@pytest.mark.parametrize("victim", ["source", "target", "leader"])
def test_fault_at_each_step_of_stand_in_migration(start_lab, victim, action):
    run_migrations_with_fault(start_lab, "simvm", STEPS, victim, action)


@pytest.mark.parametrize("victim", ["source", "target"])
def test_freeze_at_each_step_of_stand_in_migration(start_lab, victim):
    run_migrations_with_fault(start_lab, "simvm", STEPS, victim, "partition", freezes=True)


@pytest.mark.parametrize("action", ["crash", "pause", "partition"])
@pytest.mark.parametrize("victim", ["source", "target", "leader"])
def test_fault_at_each_step_of_libvirt_migration(start_lab, victim, action):
    steps = STEPS if count_cores() >= 16 else ["transferring"]
    run_migrations_with_fault(start_lab, "libvirt", steps, victim, action)
