"""The files of one cluster of each release, in released_clusters/RELEASE.tar.xz.

An archive has the keys and state directories of five hosts after a power loss, a backup, and what
the release's API reported last. Each state directory has a snapshot and thousands of entries after
it. FENCED_HOST stopped earlier than the others.

As a script, records the release in $QFENCE_BIN_DIRECTORY. Never record a release again.
"""

import json
import shutil
import tarfile
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from unittest import mock

from direct_cluster import run_program
from qfence_lab.addresses import Subnet
from qfence_lab.errors import LabError
from qfence_lab.fleet import make_small_fleet
from qfence_lab.libvirt_hypervisor import make_domain_xml
from qfence_lab.live import LiveLab, wait_until
from test_datastores import run_checked

ARCHIVE_DIRECTORY = Path(__file__).with_suffix("")
RELEASES = sorted(path.name.removesuffix(".tar.xz") for path in ARCHIVE_DIRECTORY.glob("*.tar.xz"))
FENCED_HOST = "r5-h1"


def use_subnet_of(release):
    """A state directory has its hosts' addresses, so each release has a network of its own."""
    def reserve_subnet():
        with suppress(LabError):
            return Subnet([int(release.split(".")[1])])
    return mock.patch("qfence_lab.cluster.Subnet", lambda: wait_until(reserve_subnet, 300))


def extract_archive(release, directory):
    """Returns the recorded report."""
    shutil.unpack_archive(ARCHIVE_DIRECTORY / f"{release}.tar.xz", directory)
    return json.loads((directory / "report.json").read_text())


def get_report(lab, via="leader"):
    return {"vms": {name: lab.get_json(f"/v1/vms/{name}", via) for name in lab.get_vms(via)},
            "hosts": lab.get_hosts(via),
            "rules": lab.get_json("/v1/rules", via)["rules"],
            "settings": lab.get_json("/v1/settings", via)["settings"],
            "audit": lab.get_json("/v1/audit", via)["records"]}


def run_load_until(lab, revision):
    while (missing_count := revision - lab.get_json("/v1/status")["revision"]) > 0:
        lab.inject("load", rate_per_s=min(missing_count, 150), vms=["busy"], for_s=1,
                   via=["r1", "r2", "r3", "r4"])
        time.sleep(1)


def run_history(lab, release):
    run_checked(lab, "rule", "add", "host-anti-affinity", "apart", "--vms", "vm-1,vm-2")
    run_checked(lab, "token", "add", "monitoring", "--role", "read-only")
    if release != "0.4.0":
        run_checked(lab, "datastore", "add", "images", "--type", "shared", "--path", "/images")
    run_load_until(lab, 7000)
    for name in ("manual-1", "failed-1"):
        if lab.get_vms()[name]["host"] == FENCED_HOST:
            run_checked(lab, "vm", "relocate", name, "--wait")
    lab.inject("crash", hosts=[FENCED_HOST])
    wait_until(lambda: lab.get_hosts()[FENCED_HOST]["state"] == "fenced")
    run_load_until(lab, 9600)
    lab.inject("kill_vm", vms=["manual", "failed"])
    assert lab.send_request("POST", "/v1/vms", {
        "name": "domain", "memory_mib": 16, "vcpus": 1, "enabled": False,
        "libvirt_xml": make_domain_xml("domain", """<disk type='file'>
            <driver name='qemu' type='raw' cache='none'/>
            <source file='/images/domain'/><target dev='vda'/></disk>""")}).is_ok
    run_checked(lab, "vm", "disable", "vm-3", "--wait")
    run_checked(lab, "host", "drain", "r4-h1", "--wait")
    wait_until(lambda: {vm["state"] for vm in lab.get_vms().values()}
               == {"running", "stopped", "error"})


def record_cluster(directory):
    release = run_program("qfenced", "--version").stdout.strip()
    document = make_small_fleet(vm_count=6)
    document["vms"] += [{"memory_mib": 16, "vcpus": 1, **group} for group in (
        {"name": "busy", "count": 12}, {"name": "manual", "ha": False},
        {"name": "failed", "max_restart": 0, "max_relocate": 0})]
    with use_subnet_of(release):
        lab = LiveLab(document, directory)
    try:
        run_history(lab, release)
        cluster_directory = lab.cluster.cluster_directory
        run_checked(lab, "cluster", "backup", directory / "backup")
        (directory / "report.json").write_text(json.dumps(get_report(lab)))
        lab.inject("crash", hosts=["all"])
        with tarfile.open(ARCHIVE_DIRECTORY / f"{release}.tar.xz", "x:xz") as archive:
            for name in ("backup", "report.json"):
                archive.add(directory / name, name)
            for pattern in ("admin.token", "ca.*", "hosts/*/keys", "hosts/*/state"):
                for path in sorted(cluster_directory.glob(pattern)):
                    archive.add(path, path.relative_to(cluster_directory.parent))
    finally:
        lab.stop()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        record_cluster(Path(temporary_directory))
