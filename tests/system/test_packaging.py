"""The Debian packages and `cmake --install`, used outside the checkout."""

import fcntl
import gzip
import os
import subprocess
from pathlib import Path

import pytest

from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until

BUILD_DIRECTORY = Path(os.environ["QFENCE_BIN_DIRECTORY"]).parent
pytestmark = pytest.mark.xdist_group("package")


def run_command(*arguments, **options):
    result = subprocess.run(arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
                            **options)
    assert result.returncode == 0, result.stdout
    return result.stdout


@pytest.fixture(scope="module")
def package_path(shared_directory):
    """Builds the packages once for all parallel test processes."""
    with open(shared_directory / "package.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not any(shared_directory.glob("*.deb")):
            run_command("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake",
                        "-B", shared_directory,
                        env=os.environ | {"DEBFULLNAME": "Test", "DEBEMAIL": "test@example.org"})
    (path,) = shared_directory.glob("qfence_*.deb")
    return path


@pytest.fixture
def package_prefix(package_path, tmp_path):
    run_command("dpkg-deb", "--raw-extract", package_path, tmp_path / "root")
    return tmp_path / "root" / "usr"


@pytest.fixture
def lab_prefix(package_path, package_prefix):
    (path,) = package_path.parent.glob("qfence-lab_*.deb")
    run_command("dpkg-deb", "--extract", path, package_prefix.parent)
    return package_prefix


@pytest.fixture
def cmake_prefix(tmp_path):
    run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", tmp_path / "with space")
    return tmp_path / "with space"


@pytest.mark.parametrize("prefix_fixture", ["lab_prefix", "cmake_prefix"])
def test_demo_runs_from_an_installation(request, prefix_fixture, tmp_path):
    prefix = request.getfixturevalue(prefix_fixture)
    # On two cores, the demo chooses a small cluster.
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
    output = run_command("taskset", "--cpu-list", cores, "qfence", "demo", "--output", "evidence",
                         cwd=tmp_path, env={"PATH": f"{prefix}/bin:/usr/bin:/bin"})
    assert all(f"P{number}" in output for number in range(1, 6))
    assert (tmp_path / "evidence" / "report.html").exists()


def test_upgrade_of_a_running_cluster_stops_no_vm(package_path, lab_prefix, start_lab, monkeypatch):
    monkeypatch.setenv("QFENCE_BIN_DIRECTORY", str(lab_prefix / "bin"))
    lab = start_lab(make_small_fleet(rack_count=3))
    run_command("dpkg-deb", "--extract", package_path, lab_prefix.parent)
    lab.inject("crash", hosts=["all"], target="daemon")
    lab.inject("restart", hosts=["all"])

    # The old watchdogs, whose executable has been replaced, launch a VM for the new daemons.
    lab.get_vms()
    assert lab.send_request("POST", "/v1/vms", {"name": "new", "memory_mib": 1, "vcpus": 1}).is_ok
    wait_until(lambda: lab.get_vms()["new"]["state"] == "running")
    evidence = lab.stop()
    assert not evidence.get_interrupted_vms()
    assert not evidence.get_fenced_hosts()


@pytest.mark.parametrize("script, argument, expected_calls", [
    ("prerm", "upgrade", []),
    ("postinst", "configure", ["reload libvirtd.service", "reload virtqemud.service",
                               "try-restart qfenced.service"]),
    ("prerm", "remove", ["stop qfence-handover.service",
                         "stop qfenced.service qfence-watchdog.service qfence-blockd.service"]),
])
def test_maintainer_scripts_stop_the_watchdog_only_on_removal(package_prefix, tmp_path, script,
                                                              argument, expected_calls):
    for name, mock in [("systemctl", "true"), ("qfenced", "true"), ("sysctl", "true"),
                       ("deb-systemd-invoke", "echo")]:
        (tmp_path / name).symlink_to(f"/bin/{mock}")
    output = run_command(package_prefix.parent / "DEBIAN" / script, argument,
                         env={"PATH": str(tmp_path)})
    assert output.splitlines() == expected_calls


def test_package_names_its_builder_and_has_a_copyright_file(package_path, package_prefix):
    maintainer = run_command("dpkg-deb", "--field", package_path, "Maintainer")
    assert maintainer == "Test <test@example.org>\n"
    assert (package_prefix / "share/doc/qfence/copyright").read_text()


def test_package_has_its_conffiles_and_excludes_the_watchdog_from_needrestart(package_prefix):
    root = package_prefix.parent
    files = {f"/{path.relative_to(root)}" for path in root.glob("etc/**/*") if path.is_file()}
    assert files == set((root / "DEBIAN/conffiles").read_text().split())
    script = """our %nrconf; do shift; my $rules = $nrconf{override_rc};
        print join " ", grep { my $unit = $_; grep { $unit =~ $_ && !$rules->{$_} } keys %$rules }
                             @ARGV"""
    assert run_command("perl", "-e", script, root / "etc/needrestart/conf.d/qfence.conf",
                       "qfenced.service", "qfence-watchdog.service", "qfence-blockd.service"
                       ) == "qfence-watchdog.service qfence-blockd.service"


def test_production_package_has_no_part_of_the_lab(package_path, package_prefix):
    assert "python" not in run_command("dpkg-deb", "--field", package_path, "Depends")
    assert not [path for pattern in ("*.py", "*simvm*", "*preload*", "qfence*-lab*")
                for path in package_prefix.rglob(pattern)]
    result = subprocess.run([package_prefix / "bin/qfence", "demo"], capture_output=True, text=True)
    assert result.returncode != 0 and "needs the package qfence-lab" in result.stderr


def test_lintian_accepts_the_packages(package_path):
    run_command("lintian", "--fail-on", "error,warning", *package_path.parent.glob("*.deb"))


def test_systemd_accepts_the_units(package_prefix):
    unit_directory = package_prefix / "lib" / "systemd" / "system"
    names = [path.name for path in unit_directory.iterdir()]
    (unit_directory / "sysinit.target").write_text("[Unit]\n")
    for program in ("kill", "sh", "systemctl"):
        (package_prefix / "bin" / program).touch(0o755)
    assert run_command("systemd-analyze", "verify", "--man=no", f"--root={package_prefix.parent}",
                       *names) == ""


def test_example_founds_a_cluster(package_prefix, tmp_path):
    run_command(package_prefix / "bin/qfence", "cluster", "init",
                package_prefix / "share/qfence/examples/cluster.toml", "--output", tmp_path / "new")
    run_command(package_prefix / "bin/qfenced", "--check",
                "--config", tmp_path / "new/hosts/witness/qfenced.toml")


@pytest.mark.parametrize("path, expected_text", [
    ("man/man1/qfence.1.gz", "relocate"), ("man/man8/qfenced.8.gz", r"api\-listen"),
    ("man/man8/qfence-watchdog.8.gz", r"device\-timeout"), ("man/man8/qfence-blockd.8.gz", "allow"),
    ("bash-completion/completions/qfence", "relocate")])
def test_documentation_is_generated_from_the_programs(package_prefix, path, expected_text):
    open_file = gzip.open if path.endswith(".gz") else open
    with open_file(package_prefix / "share" / path, "rt") as file:
        assert expected_text in file.read()
