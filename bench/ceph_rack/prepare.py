"""Writes Ceph's keys and configuration, the cluster's description and the inventory."""

import argparse
import json
import random
import subprocess
import uuid
from pathlib import Path

from qfence_lab.boot_load import BOOT_LOADS, BootLoad, build_replay_image

from .domain import DOMAIN_KINDS, POOL, REALISTIC_VCPUS, make_domain_xml

RACK_COUNT = 4


def write_ceph_files(directory: Path, monitor_address: str) -> None:
    (directory / "ceph.conf").write_text(f"""[global]
fsid = {uuid.uuid4()}
mon_host = v2:{monitor_address}:3300
keyring = {directory}/keyring
log_file =
admin_socket =
mon_cluster_log_to_file = false
ms_bind_msgr1 = false
osd_pool_default_pg_autoscale_mode = off
auth_allow_insecure_global_id_reclaim = false
bluestore_block_size = 4294967296
[osd]
keyring = $osd_data/keyring
""")
    subprocess.run(["bash", "-ec", f"""
        ceph-authtool -C qfence.keyring -g -n client.qfence --cap mon 'profile rbd' \\
          --cap osd 'profile rbd pool={POOL}'
        ceph-authtool -C keyring --import-keyring qfence.keyring
        ceph-authtool keyring -g -n mon. --cap mon 'allow *'
        ceph-authtool keyring -g -n client.admin --cap mon 'allow *' --cap osd 'allow *'
        chmod a+r keyring"""], cwd=directory, check=True, stdout=subprocess.DEVNULL)


def format_cluster(host_addresses: list[str]) -> str:
    return 'name = "ceph-rack"\n' + "".join(f"""[[hosts]]
name = "h{index}"
rack = "r{index * RACK_COUNT // len(host_addresses) + 1}"
addresses = ["{address}:7400"]
api_address = "{address}:7401"
memory_mib = 524288
vcpus = 256
""" for index, address in enumerate(host_addresses))


def format_vm(index: int, domain_xml: str, min_vcpus: int, generator: random.Random) -> str:
    memory_gib = generator.choices([2, 4, 8, 16, 32], [25, 35, 22, 13, 5])[0]
    return f"""[[vms]]
name = "vm{index}"
memory_mib = {memory_gib * 1024}
vcpus = {max(min_vcpus, memory_gib // 4)}
priority = {generator.choice([100, 500, 500, 900])}
shutdown_timeout_ms = 0
libvirt_xml = {json.dumps(domain_xml)}
"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="must have the same path on every machine")
    parser.add_argument("--monitor", required=True, help="IP address")
    parser.add_argument("--hosts", nargs="+", required=True, help="IP addresses, rack by rack")
    parser.add_argument("--vm-count", type=int, default=3200)
    parser.add_argument("--domain-kind", choices=DOMAIN_KINDS, default="minimal",
                        help="realistic: q35, 2 vCPUs, 2 GiB, and a server's usual devices")
    parser.add_argument("--boot-load", choices=BOOT_LOADS,
                        help="each restart of a minimal guest replays this boot")
    parser.add_argument("--boot-load-stride", type=int, default=1, choices=range(1, 101),
                        metavar="N", help="replay only every N-th request")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    if options.boot_load and options.domain_kind != "minimal":
        parser.error(f"--boot-load needs --domain-kind minimal, not {options.domain_kind}")
    directory = options.directory.resolve()
    directory.mkdir(parents=True)
    write_ceph_files(directory, options.monitor)
    subprocess.run(["nasm", "-o", directory / "guest.bin", Path(__file__).with_name("guest.asm")],
                   check=True)
    if options.boot_load:
        (directory / "guest.bin").write_bytes(
            build_replay_image(BootLoad(options.boot_load, options.boot_load_stride)))
    (directory / "monitor_address").write_text(options.monitor)
    (directory / "domain_kind").write_text(options.domain_kind)
    (directory / "cluster.toml").write_text(format_cluster(options.hosts))
    generator = random.Random(options.seed)
    min_vcpus = REALISTIC_VCPUS if options.domain_kind == "realistic" else 1
    with (directory / "vms.toml").open("w") as inventory:
        for index in range(options.vm_count):
            domain_xml = make_domain_xml(index, options.monitor, f"{directory}/ceph.conf",
                                         options.domain_kind)
            inventory.write(format_vm(index, domain_xml, min_vcpus, generator))


if __name__ == "__main__":
    main()
