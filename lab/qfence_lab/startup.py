"""Takes a lab from nothing to the instant at which every VM is running, stopped or queued."""

import asyncio
import time
import uuid
from collections.abc import Callable

from .boot_load import BOOT_LOAD_DIRECTORY_NAME
from .cluster import Cluster
from .errors import LabError
from .founding import found_cluster
from .http_client import Exchange
from .initial_placement import assign_initial_hosts
from .limits import is_oversubscribed
from .preload import install_preload
from .processes import Process
from .schema import Table

STAGE_TIMEOUT_S = 120
SHORT_LEASE_TIMEOUT_S = 10
POLL_INTERVAL_S = 0.05
# A new VM is queued until the planner has run, so a queue counts only once it is this stable.
QUEUE_STABILITY_S = 1.0
REGISTRATION_BATCH_SIZE = 40_000


async def start_cluster(cluster: Cluster, report: Callable[[str], None]) -> None:
    scenario, members = cluster.scenario, cluster.list_members()
    report(f"starting {len(members)} voters")
    Process.shares_session = is_oversubscribed(len(members))
    await found_cluster(cluster)
    await cluster.block_service.start_shards(range(scenario.shard_count))
    await cluster.network.start(
        list(cluster.hosts.values()),
        cluster.block_service.addresses if "storage_proxy" in cluster.features else [])
    if "preload" in cluster.features:
        install_preload(cluster)
    await cluster.power_on(members)
    await _wait_for_status(cluster, lambda status: _describe_missing_hosts(cluster, status))
    await _wait_for_lease_reports(cluster)
    if scenario.hypervisor == "libvirt":
        await _wait_for_boot_ids(cluster)
    report(f"all hosts are online; registering {len(scenario.vms)} VMs")
    await _register_vms(cluster)
    for host in members:
        await _send_until_ok(cluster, "GET", "/readyz", address=host.api_address)
    await _wait_for_short_leases(cluster)
    if "stale_state" in cluster.features:
        for host in members:
            await host.save_state()


def check_processes(cluster: Cluster, includes_hosts: bool) -> None:
    """Raises LabError if a process has ended that the lab did not end."""
    hosts = cluster.hosts.values() if includes_hosts else []
    for process in [*cluster.list_services(), *(host.watchdog for host in hosts),
                    *(host.daemon for host in hosts)]:
        if process and not process.is_running and not process.is_exit_expected:
            raise LabError(process.describe_exit())


async def _register_vms(cluster: Cluster) -> None:
    scenario = cluster.scenario
    initial_hosts = assign_initial_hosts(scenario, cluster.resolve_selectors)
    specs = [cluster.hypervisor.prepare_vm(vm, cluster.block_service.get_image_path(vm.name),
                                           cluster.cluster_directory / BOOT_LOAD_DIRECTORY_NAME)
             for vm in scenario.vms]
    pinned = [{**spec, "initial_hosts": [initial_hosts[spec["name"]]]}
              for spec in specs if spec["name"] in initial_hosts]
    unpinned = [spec for spec in specs if spec["name"] not in initial_hosts]
    if scenario.rules:  # A rule names existing VMs, and must hold for their first placement.
        await _apply_specs(cluster, [{**spec, "enabled": False} for spec in pinned + unpinned])
        for rule in scenario.rules:
            await _send_until_ok(cluster, "PUT", f"/v1/rules/{rule['name']}", rule)
    # The other VMs must not take the capacity that assign_initial_hosts counted on.
    for group in (pinned, unpinned):
        await _apply_specs(cluster, [{"enabled": True, **spec} for spec in group])


async def _apply_specs(cluster: Cluster, specs: list[Table]) -> None:
    specs = sorted(specs, key=lambda spec: -int(spec["priority"]))
    for offset in range(0, len(specs), REGISTRATION_BATCH_SIZE):
        await _send_until_ok(cluster, "POST", "/v1/vms/apply",
                             {"vms": specs[offset:offset + REGISTRATION_BATCH_SIZE]})
    first_seen_s: dict[str, float] = {}

    def describe_unsettled_vms(status: Table) -> str | None:
        counts = status["vm_counts"]
        age_s = time.monotonic() - first_seen_s.setdefault(str(counts), time.monotonic())
        is_settled = (counts["running"] + counts["stopped"] + counts["queued"] == counts["total"]
                      and (not counts["queued"] or age_s >= QUEUE_STABILITY_S))
        return None if is_settled else f"the VMs have not settled: {counts}"
    await _wait_for_status(cluster, describe_unsettled_vms)


def _describe_missing_hosts(cluster: Cluster, status: Table) -> str | None:
    leader = cluster.hosts.get(status["quorum"]["leader"])
    if not leader or leader.spec.is_witness:
        return "no host is the leader"
    missing = [host.name for host in cluster.list_members() if not host.spec.is_witness
               and not (host.lease_log_path.exists() and host.lease_log_path.stat().st_size)]
    if missing:
        return f"{len(missing)} hosts have no lease, among them {missing[0]}"
    counts = status["host_counts"]
    is_complete = counts["online"] == counts["total"] and not counts["silent"]
    return None if is_complete else f"not every host is online: {counts}"


async def _wait_for_lease_reports(cluster: Cluster) -> None:
    """The leader's view of its peers lags by up to one renewal interval."""
    deadline_s = time.monotonic() + STAGE_TIMEOUT_S
    while True:
        exchange = await _send_until_ok(cluster, "GET", "/v1/hosts?stale=true")
        if all(host["witness"] or host["lease_slack_ms"] is not None
               for host in exchange.parse_body()["hosts"]):
            return
        await _wait_before_retry(cluster, deadline_s, "not every host has reported its lease")


def has_pending_short_leases(status: Table) -> bool:
    groups = status.get("failover", {}).get("long_lease_hosts", [])
    return any(group["cause"] in ("starting", "late_renewals") for group in groups)


async def _wait_for_short_leases(cluster: Cluster) -> None:
    """A host begins its short lease a few seconds after its join, if it is eligible at all."""
    deadline_s = time.monotonic() + SHORT_LEASE_TIMEOUT_S

    def describe_pending_hosts(status: Table) -> str | None:
        is_pending = has_pending_short_leases(status) and time.monotonic() < deadline_s
        return "short leases are pending" if is_pending else None
    await _wait_for_status(cluster, describe_pending_hosts)


async def _wait_for_boot_ids(cluster: Cluster) -> None:
    """Only equal boot ids show that the hosts share this machine's local directories. A guest whose
    host failed before its first listing of offers would wait for that host."""
    deadline_s = time.monotonic() + STAGE_TIMEOUT_S
    for host in (host for host in cluster.list_members() if not host.spec.is_witness):
        while True:
            body = (await _send_until_ok(cluster, "GET", f"/v1/hosts/{host.name}")).parse_body()
            if "boot-id" in body["offers"]:
                break
            await _wait_before_retry(cluster, deadline_s, f"{host.name} has not listed its offers")


async def _wait_for_status(cluster: Cluster,
                           describe_problem: Callable[[Table], str | None]) -> None:
    deadline_s = time.monotonic() + STAGE_TIMEOUT_S
    while True:
        status = (await _send_until_ok(cluster, "GET", "/v1/status")).parse_body()
        problem = f"no quorum: {status['quorum']}" if status["stale"] else describe_problem(status)
        if problem is None:
            return
        await _wait_before_retry(cluster, deadline_s, problem)


async def _send_until_ok(cluster: Cluster, method: str, path: str, body: Table | None = None,
                         address: str | None = None) -> Exchange:
    deadline_s = time.monotonic() + STAGE_TIMEOUT_S
    headers = None if method == "GET" else {"Idempotency-Key": uuid.uuid4().hex}
    while True:
        exchange = await cluster.client.send_request(
            address or cluster.leader_tracker.find_leader().api_address,
            Exchange(method, path, body, headers))
        if exchange.is_ok:
            return exchange
        problem = f"{method} {path}: {exchange.content.decode()[:500] or exchange.failure}"
        if 400 <= exchange.status < 429:
            raise LabError(f"the cluster refused {problem}")
        await _wait_before_retry(cluster, deadline_s, problem)


async def _wait_before_retry(cluster: Cluster, deadline_s: float, problem: str) -> None:
    check_processes(cluster, includes_hosts=True)
    if time.monotonic() > deadline_s:
        raise LabError(f"the cluster was not ready after {STAGE_TIMEOUT_S} s: {problem}; "
                       f"the logs are in {cluster.cluster_directory / 'hosts'}")
    await asyncio.sleep(POLL_INTERVAL_S * (1 + len(cluster.hosts) // 200))
