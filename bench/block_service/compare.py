"""Compares qfence-blockd with an nbdkit plugin under the load of stand-in VMs.

Each run starts all VMs, samples the server's steady cost, kills a quarter of the VMs, starts them
again at a higher epoch, and reads the time of each first write from the server's log.
"""

import argparse
import csv
import json
import os
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

BIN_DIRECTORY = Path(os.environ.get("QFENCE_BIN_DIRECTORY", "build/bin")).resolve()
STEADY_SECONDS = 4
LAUNCHER_COUNT = 16


def start_server(server: str, directory: Path, port: int) -> subprocess.Popen[bytes]:
    if server == "nbdkit":
        source = Path(__file__).resolve().with_name("nbdkit_plugin.c")
        compile_command = ["cc", "-O2", "-fPIC", "-shared", str(source), "-o", "plugin.so"]
        subprocess.run(compile_command, cwd=directory, check=True)
        command = ["nbdkit", "--exit-with-parent", "-i127.0.0.1", f"-p{port}", "./plugin.so"]
    else:
        command = [f"{BIN_DIRECTORY}/qfence-blockd", "--directory=.", f"--listen=127.0.0.1:{port}",
                   "--log-max-mib=0"]
    return subprocess.Popen(command, cwd=directory, stdout=subprocess.DEVNULL,
                            stderr=subprocess.DEVNULL)


def start_vms(port: int, disk_indexes: range, epoch: int, groups: list[int]) -> int:
    """Waits until each VM has opened its disk, and returns the time at which the launches began.

    Appends the id of each process group that it creates to `groups`.
    """
    notify_reader, notify_writer = os.pipe()
    start_reader, start_writer = os.pipe()
    # A VM exits at the end of its input, so the launchers inherit both ends of that pipe.
    input_reader, input_writer = os.pipe()
    script = (f'read -u {start_reader}; for index; do "$0" --server 127.0.0.1:{port} --host host '
              f"--disk disk-$index --epoch {epoch} --write-interval-ms 333 <&{input_reader} & "
              "done; wait")
    inherited = (start_reader, input_reader, input_writer)
    for launcher_index in range(LAUNCHER_COUNT):
        indexes = map(str, disk_indexes[launcher_index::LAUNCHER_COUNT])
        command = ["bash", "-c", script, f"{BIN_DIRECTORY}/qfence-simvm", *indexes]
        groups.append(subprocess.Popen(command, pass_fds=inherited, stdout=notify_writer,
                                       process_group=0).pid)
    time.sleep(0.3)
    begin_ns = time.monotonic_ns()
    for descriptor in (start_writer, notify_writer, *inherited):
        os.close(descriptor)
    with open(notify_reader, "rb") as notifications:
        if any(notifications.readline() != b"running\n" for _ in disk_indexes):
            raise RuntimeError("a VM exited before it opened its disk")
    return begin_ns


def kill_groups(groups: list[int]) -> None:
    while groups:
        os.killpg(groups.pop(), signal.SIGKILL)


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def measure_steady_cost(process_id: int) -> dict[str, float]:
    initial_seconds = read_cpu_seconds(process_id)
    time.sleep(STEADY_SECONDS)
    cpu_seconds = read_cpu_seconds(process_id) - initial_seconds
    lines = Path(f"/proc/{process_id}/status").read_text().splitlines()
    status = dict(line.split(":", 1) for line in lines)
    return {"cpu_percent": round(100 * cpu_seconds / STEADY_SECONDS),
            "rss_mib": int(status["VmRSS"].split()[0]) // 1024,
            "thread_count": int(status["Threads"])}


def read_first_write_times(log_path: Path, epoch: int) -> list[int]:
    times_ns: dict[str, int] = {}
    with log_path.open() as log:
        for row in csv.DictReader(log):
            if row["op"] == "write" and row["epoch"] == str(epoch):
                times_ns.setdefault(row["disk"], int(row["time_ns"]))
    return sorted(times_ns.values())


def measure_server(server: str, vm_count: int, directory: Path) -> dict[str, float]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    process = start_server(server, directory, port)
    failed_disks = range(vm_count // 4)
    failed_groups: list[int] = []
    groups: list[int] = []
    try:
        start_vms(port, failed_disks, 1, failed_groups)
        start_vms(port, range(len(failed_disks), vm_count), 1, groups)
        result = measure_steady_cost(process.pid)
        kill_groups(failed_groups)
        begin_ns = start_vms(port, failed_disks, 2, groups)
        time.sleep(1)
    finally:
        kill_groups(failed_groups + groups)
        process.kill()
        process.wait()
    times_ns = read_first_write_times(directory / "writes.csv", 2)
    if len(times_ns) != len(failed_disks):
        raise RuntimeError(f"{len(times_ns)} of {len(failed_disks)} restarted VMs wrote")
    for percentile in (50, 99):
        time_ns = times_ns[len(times_ns) * percentile // 100]
        result[f"restart_p{percentile}_ms"] = round((time_ns - begin_ns) / 1e6)
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vm-count", type=int, default=3200)
    parser.add_argument("--repeat-count", type=int, default=3)
    servers = ["nbdkit", "blockd"]
    parser.add_argument("--servers", nargs="+", choices=servers, default=servers)
    options = parser.parse_args()
    for server in options.servers * options.repeat_count:
        with tempfile.TemporaryDirectory() as directory:
            result = measure_server(server, options.vm_count, Path(directory))
        print(server, json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
