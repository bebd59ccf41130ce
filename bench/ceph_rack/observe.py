"""Records the writes of every QEMU process under operator load, and prints them as JSON."""

import argparse
import json
import random
import selectors
import socket
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import asdict, dataclass

from .domain import FIRST_REPORT_PORT

ZIPF_EXPONENT = 1.1


@dataclass
class Writer:
    vm: str
    address: str  # Of its host.
    first_time: float
    last_time: float
    max_gap_s: float = 0
    max_gap_end_time: float = 0
    ready_time: float = 0  # Of a guest that replays a boot.


def record_writers(address: str, image_count: int, end_time: float) -> list[Writer]:
    """A QEMU process is identified by the source address and port of its reports."""
    selector = selectors.DefaultSelector()
    for index in range(image_count):
        receiver = socket.socket(type=socket.SOCK_DGRAM)
        receiver.bind((address, FIRST_REPORT_PORT + index))
        selector.register(receiver, selectors.EVENT_READ, (f"vm{index}", receiver))
    writers: dict[tuple[str, object], Writer] = {}
    while time.time() < end_time:
        for key, _ in selector.select(0.1):
            name, receiver = key.data
            (report, source), now = receiver.recvfrom(1), time.time()
            writer = writers.setdefault((name, source), Writer(name, source[0], now, now))
            if now - writer.last_time > writer.max_gap_s:
                writer.max_gap_s, writer.max_gap_end_time = now - writer.last_time, now
            writer.last_time = now
            writer.ready_time = writer.ready_time or (now if report == b"R" else 0)
    return list(writers.values())


def time_command(arguments: list[str]) -> tuple[float, int]:
    start_time = time.monotonic()
    exit_status = subprocess.run(["qfence", "vm", *arguments], capture_output=True).returncode
    return time.monotonic() - start_time, exit_status


def run_load(vm_names: list[str], rate: float, end_time: float) -> list[tuple[float, int]]:
    """Returns the latency in seconds and the exit status of each command."""
    generator = random.Random(1)
    weights = [(rank + 1) ** -ZIPF_EXPONENT for rank in range(len(vm_names))]
    results = []
    with ThreadPoolExecutor(256) as executor:
        while vm_names and time.time() < end_time:
            name = generator.choices(vm_names, weights)[0]
            # A change of the priority would reorder the boots that the run measures.
            restart_count = generator.choice(["4", "5", "6"])
            results.append(executor.submit(time_command, generator.choice(
                [["show", name], ["set", name, "--max-restart", restart_count]])))
            time.sleep(1 / rate)
    return [result.result() for result in results]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--monitor", required=True)
    parser.add_argument("--image-count", type=int, default=4000)
    parser.add_argument("--duration-s", type=float, required=True)
    parser.add_argument("--rate", type=float, default=20,
                        help="CLI commands per second; 0 if no cluster runs")
    options = parser.parse_args()
    status, listing = (
        json.loads(subprocess.run(["qfence", "--json", *command], stdout=subprocess.PIPE).stdout)
        if options.rate else {} for command in (["status"], ["vm", "list"]))
    placement = {vm["name"]: vm["host"] for vm in listing.get("vms", [])}
    end_time = time.time() + options.duration_s
    with ProcessPoolExecutor(1) as executor:
        commands = executor.submit(run_load, list(placement), options.rate, end_time)
        writers = record_writers(options.monitor, options.image_count, end_time)
    print(json.dumps({"leader": status and status["quorum"]["leader"], "placement": placement,
                      "end_time": end_time, "commands": commands.result(),
                      "writers": list(map(asdict, writers))}))


if __name__ == "__main__":
    main()
