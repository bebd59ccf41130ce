"""Reads like a running VM, and prints the Unix time and the milliseconds of each read as JSON."""

import argparse
import json
import time
from concurrent.futures import Future, ThreadPoolExecutor

import rados  # type: ignore[import]

from .domain import POOL

READ_INTERVAL_S = 0.02
READ_BYTES = 4096
OBJECT_COUNT = 64  # They are spread over the OSDs.


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration-s", type=float, required=True)
    options = parser.parse_args()
    with (rados.Rados(conffile="") as client, client.open_ioctx(POOL) as pool,
          ThreadPoolExecutor(256) as executor):
        def time_read(index: int) -> tuple[float, float]:
            start_time = time.time()
            pool.read(f"probe{index % OBJECT_COUNT}", READ_BYTES)
            return start_time, (time.time() - start_time) * 1000

        for index in range(OBJECT_COUNT):
            pool.write_full(f"probe{index}", b"\xa5" * READ_BYTES)
        reads: list[Future[tuple[float, float]]] = []
        end_time = time.time() + options.duration_s
        while time.time() < end_time:
            reads.append(executor.submit(time_read, len(reads)))
            time.sleep(READ_INTERVAL_S)
        print(json.dumps([read.result() for read in reads]))


if __name__ == "__main__":
    main()
