"""Launches guests on this host without qfence, with the same concurrency."""

import argparse
import os
import time
from concurrent.futures import ThreadPoolExecutor

import libvirt  # type: ignore[import]

from .domain import DOMAIN_KINDS, make_domain_xml


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--uri", required=True)
    parser.add_argument("--monitor", required=True)
    parser.add_argument("--domain-kind", choices=DOMAIN_KINDS, required=True)
    parser.add_argument("--begin-time", type=float, default=0, help="Unix time; default: now")
    parser.add_argument("--end-time", type=float, help="destroy the guests at this Unix time")
    parser.add_argument("vm_indexes", type=int, nargs="+")
    options = parser.parse_args()

    def launch_domain(vm_index: int) -> None:
        # libvirtd serves only five calls of one connection at a time.
        libvirt.open(options.uri).createXML(make_domain_xml(
            vm_index, options.monitor, os.environ["CEPH_CONF"], options.domain_kind))

    def destroy_domain(vm_index: int) -> None:
        libvirt.open(options.uri).lookupByName(f"vm{vm_index}").destroy()

    with ThreadPoolExecutor(max(8, len(os.sched_getaffinity(0)))) as executor:
        time.sleep(max(0, options.begin_time - time.time()))
        list(executor.map(launch_domain, options.vm_indexes))
        if options.end_time:
            time.sleep(max(0, options.end_time - time.time()))
            list(executor.map(destroy_domain, options.vm_indexes))


if __name__ == "__main__":
    main()
