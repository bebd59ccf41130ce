"""Founds a scenario's cluster for several machines, and starts one machine's programs."""

import itertools
import json
import subprocess
import tarfile
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..errors import LabError
from ..host import list_watchdog_arguments
from ..limits import count_cores, raise_soft_limits
from ..processes import get_program_path
from ..scenario import HostSpec, Scenario
from ..schema import Table
from ..toml_files import format_toml

FIRST_HOST_PORT = 7400  # Each host takes a peer port and an API port.
FIRST_SHARD_PORT = 10809
CLIENT_FILES = ("client.toml", "ca.pem", "admin.token")


def write_archives(scenario: Scenario, host_ips: list[str], storage_ips: list[str],
                   output_directory: Path) -> None:
    """Writes machine-INDEX.tar.xz for each address, counting from the first of `host_ips`.

    The first storage machine is also witness and client.
    """
    shards = [f"{storage_ips[index % len(storage_ips)]}:{FIRST_SHARD_PORT + index}"
              for index in range(scenario.shard_count)]
    shard_arguments = ["--directory", ".", "--mode", scenario.storage["mode"], "--disk-size-mib", 1,
                       "--log-max-mib", 0, "--slots-in-audit-mode",
                       *(argument for ip in host_ips for argument in ("--allow", ip))]
    names_by_ip: dict[str, list[str]] = defaultdict(list)
    hosts = []
    for index, spec in enumerate(scenario.voters):
        ip = (storage_ips[0] if spec.is_witness
              else host_ips[index * len(host_ips) // len(scenario.hosts)])
        hosts.append(_describe_host(spec, ip, FIRST_HOST_PORT + 2 * len(names_by_ip[ip]), shards))
        names_by_ip[ip].append(spec.name)
    output_directory.mkdir(mode=0o700, parents=True)  # The archives hold keys.
    with tempfile.TemporaryDirectory() as name:
        root = Path(name)
        (root / "scenario.toml").write_text(format_toml(scenario.document))
        (root / "cluster.toml").write_text(
            format_toml({"name": "lab", "settings": scenario.settings, "hosts": hosts}))
        if subprocess.call([get_program_path("qfence"), "cluster", "init", root / "cluster.toml",
                            "--output", root / "cluster"], stdout=subprocess.DEVNULL):
            raise LabError("qfence cluster init refused the scenario")

        def write_archive(machine_index: int, ip: str) -> None:
            (root / f"{ip}.json").write_text(json.dumps({
                index: ["--listen", address, *shard_arguments]
                for index, address in enumerate(shards) if address.startswith(f"{ip}:")}))
            paths = [f"cluster/hosts/{host}" for host in names_by_ip[ip]]
            if ip == storage_ips[0]:
                paths += ["scenario.toml", *(f"cluster/{file}" for file in CLIENT_FILES)]
            with tarfile.TarFile.xzopen(output_directory / f"machine-{machine_index}.tar.xz", "w",
                                        preset=2) as archive:
                archive.add(root / f"{ip}.json", "shards.json")
                for path in paths:
                    archive.add(root / path, path)

        with ThreadPoolExecutor(count_cores()) as pool:
            list(pool.map(write_archive, itertools.count(),
                          dict.fromkeys([*host_ips, *storage_ips])))


def start_programs(directory: Path) -> None:
    """Starts the programs of an extracted archive. One that already runs keeps its lock."""
    raise_soft_limits()
    for index, arguments in json.loads((directory / "shards.json").read_text()).items():
        shard_directory = directory / "storage" / f"shard-{index}"
        shard_directory.mkdir(parents=True, exist_ok=True)
        _start_detached("qfence-blockd", shard_directory, arguments)
    for host_directory in sorted(directory.glob("cluster/hosts/*")):
        _start_detached("qfence-lab-watchdog", host_directory,
                        ["--stand-in", *list_watchdog_arguments(host_directory)])
        _start_detached("qfenced", host_directory, ["--config", host_directory / "qfenced.toml"])


def _describe_host(spec: HostSpec, ip: str, port: int, shards: list[str]) -> Table:
    options: Table = {"event_log": "qfenced-events.jsonl", "watchdog_directory": "run"}
    if not spec.is_witness:
        options |= {"hypervisor": "simvm", "storage": shards}
    return {**spec.describe_role(), "addresses": [f"{ip}:{port}"],
            "api_address": f"{ip}:{port + 1}", "daemon": options}


def _start_detached(program: str, directory: Path, arguments: list[object]) -> None:
    with (directory / f"{program}.log").open("ab") as log:
        process = subprocess.Popen([get_program_path(program), *map(str, arguments)], cwd=directory,
                                   stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                   start_new_session=True)
    (directory / f"{program}.pid").write_text(f"{process.pid}\n")
