"""Founds a cluster with one rack on each machine, and writes each machine's archive."""

import argparse
import math
from pathlib import Path

from qfence_lab.fleet import make_event, make_fleet
from qfence_lab.machines.deployment import write_archives
from qfence_lab.scenario_parser import parse_scenario

# The fleet's write intervals of 20 to 1,000 ms would saturate the storage machines.
WRITE_INTERVAL_FACTOR = 25
# A shard needs two file descriptors for each VM and for each host, and may have only 20,000.
# Each further shard costs a connection and a probe from every host.
VMS_PER_SHARD = 5600


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive_directory", type=Path)
    parser.add_argument("--hosts", nargs="+", required=True, metavar="IP")
    parser.add_argument("--storage", nargs="+", required=True, metavar="IP")
    parser.add_argument("--hosts-per-machine", type=int, default=40)
    parser.add_argument("--vms-per-host", type=int, default=50)
    parser.add_argument("--requests-per-s", type=int, default=500)
    options = parser.parse_args()
    document = make_fleet(options.hosts_per_machine, len(options.hosts), options.vms_per_host,
                          witness=False, lease_ms=None)
    for group in document["vms"]:
        group["write_interval_ms"] *= WRITE_INTERVAL_FACTOR
    document["storage"]["shard_count"] = len(options.storage) * math.ceil(
        sum(group["count"] for group in document["vms"]) / VMS_PER_SHARD / len(options.storage))
    document["events"] = [make_event(0, "load", rate_per_s=options.requests_per_s, vms=["dev"])]
    write_archives(parse_scenario(document), options.hosts, options.storage,
                   options.archive_directory)


if __name__ == "__main__":
    main()
