"""The bridges between the machines, in the testbed's network namespace."""

from collections.abc import Iterable

from .system import run_command

# "storage2" carries the second iSCSI path. "management" carries ssh and the API, and never fails.
NETWORKS = ("cluster", "storage", "storage2", "management")
STORAGE_NETWORKS = ("storage", "storage2")
DATA_NETWORKS = ("cluster", *STORAGE_NETWORKS)
# The namespace itself, where the operator's CLI and Ceph run.
BRIDGE_INDEX = 254


def get_address(network: str, machine_index: int) -> str:
    return f"10.{NETWORKS.index(network)}.0.{machine_index}"


def get_mac_address(network: str, machine_index: int) -> str:
    return f"52:54:00:00:{NETWORKS.index(network):02x}:{machine_index:02x}"


def get_tap_name(network: str, machine_index: int) -> str:
    return f"{network}-{machine_index}"


def create_networks(machine_indexes: list[int]) -> None:
    # Otherwise the namespace would answer on a tap that has left its bridge.
    run_command("sysctl", "net.ipv4.conf.all.arp_ignore=1", "net.ipv4.conf.all.rp_filter=1",
                "net.ipv6.conf.default.disable_ipv6=1")
    commands = ["link set lo up"]
    for network in NETWORKS:
        commands += [
            f"link add name {network} address {get_mac_address(network, BRIDGE_INDEX)} type bridge",
            f"address add {get_address(network, BRIDGE_INDEX)}/24 dev {network}",
            f"link set dev {network} up",
            f"link add name {network}-cut up type bridge"]
        for index in machine_indexes:
            commands += [f"tuntap add dev {get_tap_name(network, index)} mode tap",
                         f"link set dev {get_tap_name(network, index)} master {network} up"]
    _run_ip_commands(commands)


def connect_links(networks: Iterable[str], machine_indexes: list[int]) -> None:
    _move_taps(networks, machine_indexes, "master {}")


def partition_links(networks: Iterable[str], machine_indexes: list[int]) -> None:
    """The machines still reach each other."""
    _move_taps(networks, machine_indexes, "master {}-cut")


def disconnect_links(networks: Iterable[str], machine_indexes: list[int]) -> None:
    """Frames are dropped silently; the carrier stays up."""
    _move_taps(networks, machine_indexes, "nomaster")


def _move_taps(networks: Iterable[str], machine_indexes: list[int], setting: str) -> None:
    _run_ip_commands([f"link set dev {get_tap_name(network, index)} {setting.format(network)}"
                      for network in networks for index in machine_indexes])


def _run_ip_commands(commands: list[str]) -> None:
    run_command("ip", "-batch", "-", input_data="\n".join(commands).encode())
