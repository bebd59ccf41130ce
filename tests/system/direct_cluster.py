"""Daemons set up as an operator would: without the lab's proxy, and without watchdogs or VMs."""

import json
import subprocess
import time
from contextlib import contextmanager

from qfence_lab.addresses import API_PORT, PEER_PORT, Subnet
from qfence_lab.live import wait_until
from qfence_lab.processes import get_program_path
from qfence_lab.toml_files import format_toml


def run_program(name, *arguments):
    return subprocess.run([get_program_path(name), *map(str, arguments)], capture_output=True,
                          text=True, timeout=180)


class DirectCluster:
    """Hosts are identified by number: host 1 is named h1."""

    def __init__(self, directory, subnet):
        self.directory = directory
        self.subnet = subnet
        self.daemons = {}

    def get_ip(self, number):
        return self.subnet.get_host_ip(number)

    def get_host_directory(self, number):
        return self.directory / "hosts" / f"h{number}"

    def describe_host(self, number):
        return {"name": f"h{number}", "rack": f"r{number}",
                "addresses": [f"{self.get_ip(number)}:{PEER_PORT}"],
                "api_address": f"{self.get_ip(number)}:{API_PORT}"}

    def write_description(self, host_count):
        path = self.directory.with_suffix(".toml")
        path.write_text(format_toml({
            "name": "test", "settings": {"lease_ms": 8000},
            "daemon": {"hypervisor": "none", "watchdog_directory": "absent"},
            "hosts": [self.describe_host(number) for number in range(1, host_count + 1)]}))
        return path

    def initialize_hosts(self, host_count):
        self.get_json("cluster", "init", self.write_description(host_count),
                      "--output", self.directory)

    def start_new_cluster(self, host_count):
        self.initialize_hosts(host_count)
        self.start_hosts(*range(1, host_count + 1))
        self.wait_for_hosts(*range(1, host_count + 1))

    def start_hosts(self, *numbers, arguments=()):
        for number in numbers:
            directory = self.get_host_directory(number)
            with open(directory / "qfenced.log", "ab") as log:
                self.daemons[number] = subprocess.Popen(
                    ["setpriv", "--pdeathsig", "KILL", get_program_path("qfenced"),
                     "--config", directory / "qfenced.toml", *arguments], stderr=log)

    def stop_hosts(self, *numbers):
        for number in numbers:
            self.daemons[number].terminate()
        assert [self.daemons.pop(number).wait(60) for number in numbers] == [0] * len(numbers)

    def run_cli(self, *arguments, via=None):
        endpoint = ["--endpoint", self.describe_host(via)["api_address"]] if via else []
        return run_program("qfence", *arguments, "--config", self.directory / "client.toml",
                           *endpoint)

    def get_json(self, *arguments, via=None):
        result = self.run_cli(*arguments, "--json", via=via)
        assert result.returncode == 0, result.stderr
        return json.loads(result.stdout)

    def list_names(self, noun, via=None):
        return [entry["name"] for entry in self.get_json(noun, "list", via=via)[f"{noun}s"]]

    def wait_for_hosts(self, *numbers):
        """Waits until each host answers a linearizable read and reaches all of `numbers`."""
        def is_ready(number):
            return (self.run_cli("vm", "list", via=number).returncode == 0
                    and self.get_json("status", via=number)["quorum"]["reached"] >= len(numbers))
        wait_until(lambda: all(map(is_ready, numbers)), description=f"the readiness of {numbers}")

    def assert_isolation(self, number, duration_s=3):
        wait_until(lambda: "quorum" in self.run_cli("status", "--json", via=number).stdout)
        time.sleep(duration_s)
        quorum = json.loads(self.run_cli("status", "--json", via=number).stdout)["quorum"]
        assert (quorum["reached"], quorum["leader"]) == (1, None)

    def invite_host(self, number, *arguments):
        host = self.describe_host(number)
        return self.get_json("host", "add", host["name"], "--rack", host["rack"],
                             "--address", *host["addresses"],
                             "--api-address", host["api_address"], *arguments)["token"]

    def join_host(self, number, token, *arguments):
        return run_program("qfence", "host", "join", token, "--set", 'hypervisor="none"',
                           "--directory", self.get_host_directory(number), *arguments)

    def add_host(self, number):
        result = self.join_host(number, self.invite_host(number))
        assert result.returncode == 0, result.stderr
        self.start_hosts(number)
        self.wait_for_hosts(*self.daemons)


@contextmanager
def open_direct_cluster(directory):
    subnet = Subnet()
    cluster = DirectCluster(directory, subnet)
    try:
        yield cluster
    finally:
        cluster.stop_hosts(*cluster.daemons)
        subnet.release()
