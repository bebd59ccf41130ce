"""Boots the machines, and follows docs/deployment.md."""

import itertools
import json
import re
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from qfence_lab.json_lines import append_row, parse_rows

from . import guests
from .machine import WATCHDOG_DEVICES, Machine
from .network import create_networks, get_address
from .storage import SERVER
from .system import RUNTIME_DIRECTORY, log_progress, map_concurrently, run_command
from .testbed import CLUSTER_DIRECTORY, PROGRAM_DIRECTORY, Testbed

# The image forwards this file. The daemon's events, the watchdog's, and its lease log share it.
_EVENT_LOG_PATH = "/run/qfence-events.jsonl"


def deploy_cluster(testbed: Testbed) -> None:
    """Returns once every VM writes."""
    image_directory = Path(testbed.options.image_directory)
    package_path = Path(testbed.options.get_initial_package())
    disk_directory = RUNTIME_DIRECTORY / "disks"
    disk_directory.mkdir()
    for name in testbed.storage.disk_names:
        guests.create_disk(disk_directory / name, testbed.options.are_guests_busy)
        if testbed.options.guest == "further-images":
            guests.create_further_images(disk_directory / name)
    (testbed.work_directory / "records.csv").touch()
    create_networks([machine.index for machine in (*testbed.hosts, SERVER)])

    log_progress(f"booting {len(testbed.hosts)} hosts and the {testbed.options.storage} server")
    with ThreadPoolExecutor() as executor:
        server = executor.submit(testbed.storage.start_server, disk_directory, image_directory,
                                 testbed.work_directory)

        def prepare_host(host: Machine) -> None:
            # Before the boot, because the host's clock can lag behind the certificate's notBefore.
            _create_host_certificate(host)
            _boot_host(testbed, host, image_directory)
            install_package(host, package_path)
            _install_libvirt_certificates(host)
            server.result()
            testbed.storage.attach_host(host)

        _create_certificate("ca", "-addext", "keyUsage=keyCertSign")
        map_concurrently(prepare_host, testbed.hosts)

    log_progress("founding the cluster")
    install_cli(package_path)
    _found_cluster(testbed)
    if testbed.options.has_datastores:
        add_datastores(testbed)
    if testbed.vm_names:
        log_progress("adding the VMs")
        _add_vms(testbed)


def install_package(host: Machine, package_path: Path) -> None:
    host.run_script("cat >/root/qfence.deb; dpkg --install /root/qfence.deb; sync",
                    package_path.read_bytes())


def install_cli(package_path: Path) -> None:
    run_command("dpkg-deb", "--extract", package_path, PROGRAM_DIRECTORY.parents[1])


def _boot_host(testbed: Testbed, host: Machine, image_directory: Path) -> None:
    device_options, kernel_parameters = WATCHDOG_DEVICES[testbed.options.watchdog]
    host.boot(image_directory, testbed.work_directory,
              ["-smp", str(testbed.options.vcpu_count), "-m", "3072", *device_options],
              kernel_parameters)
    for function in (_record_events, _record_resets):
        threading.Thread(target=function, args=[testbed, host], daemon=True).start()
    host.wait_for_boot()


def _record_events(testbed: Testbed, host: Machine) -> None:
    """Each host has its own clock, so a row gets the time of its arrival."""
    for line in host.follow_event_log():
        if re.fullmatch(rb"\d+,[^,]*,\d+,\d+\s*", line):
            with (testbed.work_directory / f"{host.name}-leases.csv").open("a") as file:
                print(time.monotonic_ns(), line.decode().strip(), sep=",", file=file)
            continue
        for row in parse_rows(line):
            row = {"type": "watchdog"} | row | {"time_ns": time.monotonic_ns()}
            append_row(testbed.work_directory / f"{host.name}-events.jsonl", row)
            if row["type"] != "stage" and row.get("vm") in (None, "", *testbed.vm_names):
                log_progress("  " + " ".join(
                    str(row[key]) for key in ("vm", "state", "host", "event", "reason")
                    if row.get(key)))


def _record_resets(testbed: Testbed, host: Machine) -> None:
    """The firmware follows each reset, also that of a power-on, with several of its own."""
    firmware_end_s = 0.0
    for message in host.follow_monitor():
        if message.get("event") != "RESET" or time.monotonic() < firmware_end_s:
            continue
        firmware_end_s = time.monotonic() + 15
        if message["data"]["reason"] != "host-qmp-system-reset":
            append_row(testbed.work_directory / f"{host.name}-events.jsonl", {
                "time_ns": time.monotonic_ns(), "type": "host", "host": host.name,
                "event": "reset", "reason": "the machine was reset or rebooted"})
            log_progress(f"  {host.name} reset")
            host.close_ssh_connection()


def _create_certificate(name: str, *options: object) -> None:
    run_command("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", f"/CN={name}",
                "-keyout", RUNTIME_DIRECTORY / f"{name}.key",
                "-out", RUNTIME_DIRECTORY / f"{name}.pem", *options)


def _create_host_certificate(host: Machine) -> None:
    _create_certificate(
        host.name, "-CA", RUNTIME_DIRECTORY / "ca.pem", "-CAkey", RUNTIME_DIRECTORY / "ca.key",
        "-addext", "basicConstraints=CA:FALSE",
        "-addext", f"subjectAltName=IP:{get_address('cluster', host.index)},DNS:{host.name}")


def _install_libvirt_certificates(host: Machine) -> None:
    directory = RUNTIME_DIRECTORY / f"{host.name}-pki"
    copies = {"CA/cacert.pem": "ca.pem"}
    for role in ("client", "server"):
        copies[f"libvirt/{role}cert.pem"] = f"{host.name}.pem"
        copies[f"libvirt/private/{role}key.pem"] = f"{host.name}.key"
    for destination, source in copies.items():
        (directory / destination).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(RUNTIME_DIRECTORY / source, directory / destination)
    host.copy_files(directory, "/etc/pki")
    host.run_script("systemctl stop libvirtd; systemctl --no-reload enable libvirtd-tls.socket; "
                    "systemctl start libvirtd-tls.socket libvirtd")


def _found_cluster(testbed: Testbed) -> None:
    service_links = ["service_links = [0]"] if testbed.options.link_count > 1 else []
    lines = ['name = "production"', "[settings]", *service_links, *testbed.options.settings,
             "[daemon]", f'event_log = "{_EVENT_LOG_PATH}"']
    if not testbed.options.has_datastores:
        lines.append(f"storage_probe_paths = {json.dumps(testbed.storage.probe_paths)}")
    for host in testbed.hosts:
        addresses = [f"{get_address(network, host.index)}:7400"
                     for network in testbed.link_networks]
        lines += ["[[hosts]]", f'name = "{host.name}"', f'rack = "r{host.index}"',
                  "memory_mib = 2048", f"vcpus = {max(9, testbed.options.vm_count)}",
                  f"addresses = {json.dumps(addresses)}",
                  f'api_address = "{get_address("management", host.index)}:7401"']
    path = testbed.work_directory / "cluster.toml"
    path.write_text("\n".join(lines) + "\n")
    run_command(PROGRAM_DIRECTORY / "qfence", "cluster", "init", path,
                "--output", CLUSTER_DIRECTORY)

    def start_host(host: Machine) -> None:
        options = (f"--device /dev/watchdog --host {host.name} --event-log {_EVENT_LOG_PATH} "
                   f"--lease-log {_EVENT_LOG_PATH}")
        if timeout_s := testbed.options.device_timeout_s:
            options += f" --device-timeout-s {timeout_s}"
        host.write_file("/etc/default/qfence", f'QFENCE_WATCHDOG_OPTIONS="{options}"\n')
        host.copy_files(CLUSTER_DIRECTORY / "hosts" / host.name, "/etc/qfence")
        host.run_script("mv /etc/qfence/state /var/lib/qfence; sync; "
                        "systemctl enable --now qfenced; sync")

    map_concurrently(start_host, testbed.hosts)
    testbed.wait_for_hosts()

    viewer_directory = RUNTIME_DIRECTORY / "viewer"
    viewer_directory.mkdir()
    shutil.copy(CLUSTER_DIRECTORY / "ca.pem", viewer_directory)
    (viewer_directory / "client.toml").write_text(run_command(
        "sed", "/^ca_key_file/d; s/admin.token/viewer.token/", CLUSTER_DIRECTORY / "client.toml"))
    (viewer_directory / "viewer.token").touch(0o600)
    (viewer_directory / "viewer.token").write_text(testbed.run_qfence("token", "add", "viewer"))
    map_concurrently(lambda host: host.copy_files(viewer_directory, "/etc/qfence"), testbed.hosts)


def add_datastores(testbed: Testbed) -> None:
    for arguments in testbed.storage.list_datastores():
        testbed.run_qfence("datastore", "add", *arguments.split())
    testbed.options.has_datastores = True
    testbed.wait_for_hosts()


def _add_vms(testbed: Testbed) -> None:
    guests.prepare_hosts(testbed)
    path = testbed.work_directory / "vms.toml"
    path.write_text("\n".join(
        guests.format_definition(testbed, name, host.name)
        for name, host in zip(testbed.vm_names, itertools.cycle(testbed.hosts))))
    testbed.run_qfence("vm", "apply", path)
    begin_s = time.monotonic()
    if testbed.options.guest in guests.LINUX_GUESTS:
        testbed.wait_for_writes(timeout_s=600)  # The first boot precedes every fault and check.
        testbed.boot_ms = round(1000 * (time.monotonic() - begin_s))
    testbed.wait_for_vms()
