"""Founds the lab's cluster with `qfence cluster init`, as an operator would."""

from .addresses import PEER_PORT, PEER_PROXY_PORT
from .cluster import Cluster
from .errors import LabError
from .host import Host
from .network import get_storage_proxy_address
from .schema import Table
from .toml_files import format_toml


async def found_cluster(cluster: Cluster) -> None:
    path = cluster.work_directory / "cluster.toml"
    path.write_text(format_toml({
        "name": "lab", "settings": cluster.scenario.settings,
        "hosts": [describe_host(cluster, host) for host in cluster.list_members()]}))
    status, output = await cluster.run_cli("cluster", "init", path,
                                           "--output", cluster.cluster_directory)
    if status:
        raise LabError(f"the scenario's [cluster], [daemon] or [[hosts]] was refused: {output}")


def describe_host(cluster: Cluster, host: Host) -> Table:
    """Returns the host's table of cluster.toml."""
    spec = host.spec
    options: Table = {
        "listen": [f"{ip}:{PEER_PORT}" for ip in host.link_ips],
        "event_log": host.event_log_path,
        "watchdog_directory": host.runtime_directory,
    }
    if not spec.is_witness:
        options |= cluster.hypervisor.get_daemon_options(host)
        options["storage"] = [
            get_storage_proxy_address(host, index) if "storage_proxy" in cluster.features
            else address for index, address in enumerate(cluster.block_service.addresses)]
    return {**spec.describe_role(), "api_address": host.api_address,
            "addresses": [f"{ip}:{PEER_PROXY_PORT}" for ip in host.link_ips],
            "daemon": options | cluster.scenario.daemon_options}
