"""./run testbed. Exit status: 0 every promise held, 1 one was violated, 2 a failed start."""

import argparse
import dataclasses
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from qfence_lab.errors import LabError

from . import deployment, image
from .machine import SSH_CONFIG_PATH, WATCHDOG_DEVICES
from .network import DATA_NETWORKS
from .options import Options
from .scenarios import SCENARIOS, run_scenarios
from .storage import STORAGE_TYPES, CephStorage
from .suite import SUITES, run_suite
from .system import RUNTIME_DIRECTORY, log_progress, map_concurrently, run_command
from .testbed import CLUSTER_DIRECTORY, PROGRAM_DIRECTORY, Testbed

# Set in a process that runs in the testbed's namespaces.
_NAMESPACE_VARIABLE = "QFENCE_TESTBED_NAMESPACE"
_SELF_COMMAND = [sys.executable, "-m", "qfence_testbed"]


def main() -> int:
    arguments = _parse_arguments(sys.argv[1:])
    try:
        if os.geteuid():
            raise LabError("the testbed needs root for its namespaces and tap devices")
        return int(arguments.function(arguments))
    except LabError as error:
        print(f"testbed: {error}", file=sys.stderr)
        return 2
    except KeyboardInterrupt:
        return 128 + signal.SIGINT


def _parse_arguments(words: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="./run testbed", description=__doc__)
    commands = parser.add_subparsers(required=True, metavar="COMMAND")
    run = commands.add_parser("run", help="run one scenario and check it (the default command)",
                              formatter_class=argparse.RawDescriptionHelpFormatter,
                              epilog="scenarios:\n" + "\n".join(
                                  f"  {name:24}{scenario.function.__doc__}"
                                  for name, scenario in SCENARIOS.items()))
    run.add_argument("--scenario", dest="scenarios", nargs="+", choices=SCENARIOS, metavar="NAME",
                     default=["power-loss"], help="several run in turn, on one cluster")
    run.add_argument("--seed", type=int, default=1)
    run.add_argument("--rounds", dest="round_count", type=int, default=Options.round_count,
                     help="of the random scenarios; default 4")
    run.add_argument("--stall-s", type=int, default=90, help="the length of a stall; default 90")
    run.add_argument("--previous-package", default="", metavar="DEB",
                     help="the package of 0.6.0, from which the upgrade scenarios start")
    run.add_argument("--control-launch", dest="has_control_launch", action="store_true",
                     help="after the checks, time a launch with and without the cluster")
    up = commands.add_parser("up", help="deploy a cluster, and keep it until `down` or a signal")
    up.add_argument("--duration-s", type=int, default=3600, help="then it stops by itself")
    up.set_defaults(scenarios=[])
    for command in (run, up):
        command.set_defaults(function=_start_testbed)
        command.add_argument("--storage", choices=STORAGE_TYPES, default="nfs")
        command.add_argument("--output", type=Path, metavar="DIR", help="absent or empty")
        command.add_argument("--hosts", dest="host_count", type=int, choices=range(1, 6), default=3)
        command.add_argument("--vms", dest="vm_count", type=int, choices=range(31), default=3,
                             metavar="N", help="default 3; a host holds about 12")
        command.add_argument("--busy", dest="are_guests_busy", action="store_true",
                             help="the guests write without a pause, and so use a core each")
        command.add_argument("--vcpus", dest="vcpu_count", type=int, choices=range(1, 9),
                             default=Options.vcpu_count, help="of each host")
        command.add_argument("--links", dest="link_count", type=int, choices=(1, 2), default=1,
                             help="the second link is on the storage network")
        command.add_argument("--watchdog", choices=WATCHDOG_DEVICES, default="i6300esb")
        command.add_argument("--device-timeout-s", type=int, default=Options.device_timeout_s,
                             help="of the watchdog device; default: that of qfence-watchdog")
        command.add_argument("--no-apparmor", dest="has_apparmor", action="store_false",
                             help="start the guests unconfined, which is several times faster")
        command.add_argument("--no-datastores", dest="has_datastores", action="store_false",
                             help="declare no datastore, so that self-fencing is the only barrier")
        command.add_argument("--one-unit", dest="has_one_unit", action="store_true",
                             help="iscsi: the disks and the slots are LVM volumes on one unit")
        command.add_argument("--chap", dest="uses_chap", action="store_true",
                             help="iscsi: mutual CHAP, with other secrets for each host")
        command.add_argument("--nfs-lease-s", type=int, default=Options.nfs_lease_s,
                             help="the NFS server's lease; default 90, as in Linux")
        command.add_argument("--profile", choices=("default", "fast"), default="default",
                             help="fast: two links, an 8 s lease and a device timeout of 1 s")
        command.add_argument("--set", dest="settings", action="append", default=[],
                             metavar="KEY=VALUE", help="a cluster setting, in TOML")
        command.add_argument("--package", default="", metavar="DEB",
                             help="install this package instead of the checkout's")

    suite = commands.add_parser("suite", help="run the scenarios of CI, or all of them")
    suite.set_defaults(function=_run_suite)
    suite.add_argument("name", choices=SUITES)
    suite.add_argument("--previous-package", metavar="DEB", help="adds the upgrade from 0.6.0")
    suite.add_argument("--output", type=Path, metavar="DIR", help="absent or empty")

    def add_command(name: str, function: object, description: str) -> argparse.ArgumentParser:
        command = commands.add_parser(name, help=description)
        command.add_argument("directory", type=Path, metavar="DIR", help="the --output of `up`")
        command.set_defaults(function=_enter_testbed, inner_function=function)
        return command

    add_command("ssh", _run_ssh, "run a command on a machine: ssh DIR h1|storage [COMMAND]"
                ).add_argument("command", nargs=argparse.REMAINDER)
    add_command("exec", _run_program, "run a command, such as qfence or ceph, as the operator"
                ).add_argument("command", nargs=argparse.REMAINDER)
    add_command("install", _install_build, "upgrade every host to the checkout's package")
    fault = add_command("fault", _inject_fault, "inject a fault, or end one")
    fault.add_argument("action", choices=("power-off", "power-on", "partition", "blackout", "heal"))
    fault.add_argument("hosts", nargs="+")
    fault.add_argument("--networks", nargs="+", choices=DATA_NETWORKS, default=["cluster"])
    add_command("down", None, "stop the testbed").set_defaults(function=_stop_testbed)
    is_command_omitted = not words or words[0] not in (*commands.choices, "-h", "--help")
    return parser.parse_args(["run"] * is_command_omitted + words)


def _build_package(output_directory: Path) -> Path:
    return image.build_package(Path(os.environ["QFENCE_BIN_DIRECTORY"]).parent, output_directory)


def _create_output_directory(directory: Path | None) -> Path:
    directory = (directory or Path(tempfile.mkdtemp(prefix="qfence-testbed-"))).resolve()
    if directory.exists() and (not directory.is_dir() or any(directory.iterdir())):
        raise LabError(f"--output {directory} must be absent or an empty directory")
    directory.mkdir(parents=True, exist_ok=True)
    return directory


def _run_suite(arguments: argparse.Namespace) -> int:
    directory = _create_output_directory(arguments.output)
    package_path = _build_package(directory)
    image.get_image([package_path])
    log_progress(f"the evidence will be in {directory}")
    command = [*_SELF_COMMAND, "--package", str(package_path)]
    cases = SUITES[arguments.name]
    if arguments.previous_package:
        command += ["--previous-package", arguments.previous_package]
        cases = [*cases, "ceph upgrade"]
    return 0 if run_suite(cases, command, directory, arguments.name == "full") else 1


def _load_testbed(directory: Path) -> Testbed:
    return Testbed(Options(**json.loads((directory / "work/options.json").read_text())), directory)


def _start_testbed(arguments: argparse.Namespace) -> int:
    if directory_name := os.environ.get(_NAMESPACE_VARIABLE):
        return _run_testbed(_load_testbed(Path(directory_name)), arguments)
    options = Options(**{field.name: getattr(arguments, field.name)
                         for field in dataclasses.fields(Options) if field.name in arguments})
    if arguments.profile == "fast":
        options.link_count, options.device_timeout_s = 2, 1
        options.settings.append("lease_ms = 8000")
    for name in arguments.scenarios:
        options = SCENARIOS[name].adjust_options(options)
    if len(arguments.scenarios) > 1 and any(
            name.startswith("random") for name in arguments.scenarios):
        raise LabError("a random --scenario cannot be combined with another")
    if options.starts_with_previous_package and not options.previous_package:
        raise LabError("a --scenario with an upgrade needs --previous-package")
    directory = _create_output_directory(arguments.output)
    (directory / "work").mkdir()
    options.package = options.package or str(_build_package(directory / "work"))
    options.image_directory = str(image.get_image(
        [Path(name) for name in (options.package, options.previous_package) if name]))
    (directory / "work/options.json").write_text(json.dumps(dataclasses.asdict(options)))
    # The kernel ends every process of the namespaces with this one, also after a SIGKILL.
    process = subprocess.Popen(
        ["setpriv", "--pdeathsig=KILL", "unshare", "--net", "--pid", "--mount-proc", "--kill-child",
         *_SELF_COMMAND, *sys.argv[1:]], env=os.environ | {_NAMESPACE_VARIABLE: str(directory)})
    (directory / "work/pid").write_text(str(process.pid))
    try:
        status = process.wait()
        return status if status >= 0 else 2
    finally:
        (directory / "work/pid").unlink()


def _run_testbed(testbed: Testbed, arguments: argparse.Namespace) -> int:
    run_command("mount", "-t", "tmpfs", "tmpfs", RUNTIME_DIRECTORY.parent)
    RUNTIME_DIRECTORY.mkdir()
    deployment.deploy_cluster(testbed)
    if arguments.scenarios:
        return 0 if run_scenarios(testbed, arguments.scenarios) else 1
    log_progress(f"ready; try ./run testbed exec {testbed.output_directory} qfence status")
    time.sleep(arguments.duration_s)
    return 0


def _read_pid(directory: Path) -> int:
    """Returns the id of the process that holds the namespaces of the testbed in `directory`."""
    try:
        pid = int((directory / "work/pid").read_text())
        variables = Path(f"/proc/{pid}/environ").read_text().split("\0")
    except OSError:
        variables = []
    if f"{_NAMESPACE_VARIABLE}={directory.resolve()}" not in variables:
        raise LabError(f"no testbed is running in {directory}")
    return pid


def _stop_testbed(arguments: argparse.Namespace) -> int:
    os.kill(_read_pid(arguments.directory), signal.SIGKILL)
    return 0


def _enter_testbed(arguments: argparse.Namespace) -> int:
    if directory_name := os.environ.get(_NAMESPACE_VARIABLE):
        arguments.inner_function(_load_testbed(Path(directory_name)), arguments)
        return 0
    pid = _read_pid(arguments.directory)
    return subprocess.call(
        ["nsenter", f"--target={pid}", "--net", "--mount", f"--pid=/proc/{pid}/ns/pid_for_children",
         f"--wdns={Path.cwd()}", *_SELF_COMMAND, *sys.argv[1:]],
        env=os.environ | {_NAMESPACE_VARIABLE: str(arguments.directory.resolve())})


def _run_ssh(testbed: Testbed, arguments: argparse.Namespace) -> None:
    os.execvp("ssh", ["ssh", "-F", str(SSH_CONFIG_PATH), *arguments.command])


def _run_program(testbed: Testbed, arguments: argparse.Namespace) -> None:
    os.execvp("env", ["env", f"PATH={PROGRAM_DIRECTORY}:{os.environ['PATH']}",
                      f"QFENCE_CONFIG={CLUSTER_DIRECTORY / 'client.toml'}",
                      f"CEPH_CONF={CephStorage.CONFIG_PATH}", *arguments.command])


def _install_build(testbed: Testbed, arguments: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory(dir=RUNTIME_DIRECTORY) as directory:
        package_path = _build_package(Path(directory))
        deployment.install_cli(package_path)
        map_concurrently(lambda host: deployment.install_package(host, package_path), testbed.hosts)


def _inject_fault(testbed: Testbed, arguments: argparse.Namespace) -> None:
    hosts = [testbed.get_host(name) for name in arguments.hosts]
    if arguments.action in ("partition", "blackout"):
        {"partition": testbed.partition_hosts,
         "blackout": testbed.black_out_hosts}[arguments.action](hosts, arguments.networks)
    else:
        {"power-off": testbed.cut_power, "power-on": testbed.restore_power,
         "heal": testbed.heal_hosts}[arguments.action](hosts)
