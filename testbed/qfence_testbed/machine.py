"""One emulated machine: a QEMU process under software emulation."""

import json
import re
import socket
import subprocess
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

from qfence_lab.schema import Table

from .network import NETWORKS, get_address, get_mac_address, get_tap_name
from .system import RUNTIME_DIRECTORY, CommandError, log_progress, run_command, wait_until

SSH_CONFIG_PATH = RUNTIME_DIRECTORY / "ssh_config"
# QEMU options and kernel parameters.
WATCHDOG_DEVICES = {
    "i6300esb": (["-device", "i6300esb"], "modprobe.blacklist=iTCO_wdt"),
    "itco": (["-global", "ICH9-LPC.noreboot=false"], ""),
    "ipmi": (["-device", "ipmi-bmc-sim,id=bmc", "-device", "isa-ipmi-kcs,bmc=bmc"],
             "modprobe.blacklist=iTCO_wdt modules_load=ipmi_si,ipmi_watchdog"),
}


class Machine:
    """Holds no state of the machine, so any process in the testbed's namespaces can make one."""

    def __init__(self, name: str, index: int) -> None:
        self.name = name
        self.index = index
        self._prefix = RUNTIME_DIRECTORY / name

    def boot(self, image_directory: Path, log_directory: Path, options: list[str],
             kernel_parameters: str = "") -> None:
        run_command("qemu-img", "create", "-f", "qcow2", "-F", "raw",
                    "-b", image_directory / "root.raw", f"{self._prefix}.qcow2")
        log_prefix = str(log_directory / self.name).replace(",", ",,")
        network_options = [
            option for network in NETWORKS for option in (
                "-netdev", f"tap,id={network},ifname={get_tap_name(network, self.index)},"
                           "script=no,downscript=no",
                "-device", f"virtio-net-pci,netdev={network},romfile=,"
                           f"mac={get_mac_address(network, self.index)}")]
        run_command(
            "qemu-system-x86_64", "-accel", "tcg,thread=multi", "-cpu", "Nehalem",
            "-machine", "q35", "-nodefaults", "-display", "none", "-daemonize",
            "-uuid", f"00000000-0000-4000-8000-12345678900{self.index}",
            "-kernel", image_directory / "vmlinux", "-initrd", image_directory / "initrd.img",
            "-append", "root=/dev/vda rw console=ttyS0 quiet mitigations=off tsc=reliable "
                       "no_timer_check cryptomgr.notests systemd.mask=user@0.service "
                       f"systemd.hostname={self.name} {kernel_parameters}",
            "-drive", f"file={self._prefix}.qcow2,if=virtio,cache=unsafe",
            "-device", "virtio-rng-pci", "-device", "virtio-serial-pci",
            "-chardev", f"file,id=console,path={log_prefix}-console.log,append=on",
            "-serial", "chardev:console",
            "-chardev", f"file,id=journal,path={log_prefix}-journal.log,append=on",
            "-device", "virtserialport,chardev=journal,name=journal",
            "-chardev", f"socket,id=events,path={self._prefix}.events,server=on,wait=off",
            "-device", "virtserialport,chardev=events,name=events",
            "-gdb", f"unix:{self._prefix}.gdb,server=on,wait=off",
            "-qmp", f"unix:{self._prefix}.commands,server=on,wait=off",
            "-qmp", f"unix:{self._prefix}.monitor,server=on,wait=off", *network_options, *options)
        with SSH_CONFIG_PATH.open("a") as file:
            file.write(f"""Host {self.name}
  HostName {get_address("management", self.index)}
  User root
  IdentityFile "{image_directory / "key"}"
  StrictHostKeyChecking no
  UserKnownHostsFile /dev/null
  LogLevel ERROR
  ConnectTimeout 20
  ServerAliveInterval 10
  ControlMaster auto
  ControlPersist yes
  ControlPath {self._prefix}.ssh
""")

    def wait_for_boot(self) -> None:
        self.wait_for_script("echo booted", 600)

    @contextmanager
    def expect_reboot(self) -> Iterator[None]:
        """After the `with` block, waits until the machine has booted again."""
        path = "/proc/sys/kernel/random/boot_id"
        boot_id = self.run_script(f"cat {path}").strip()
        yield
        self.wait_for_script(f"grep -vx {boot_id} {path}")

    def wait_for_script(self, script: str, timeout_s: float = 300) -> None:
        """Repeats `script` until it succeeds with output. Precondition: the machine has power."""
        def try_script() -> str:
            try:
                return self.run_script(script, timeout_s=30)
            except CommandError:
                self._retranslate_current_instructions()
                raise

        wait_until(try_script, f"`{script}` succeeds on {self.name}", timeout_s)

    def run_script(self, script: str, input_data: bytes = b"", timeout_s: float = 300) -> str:
        """Runs `script` in bash as root, and returns its output. A failed command raises."""
        return run_command("ssh", "-F", SSH_CONFIG_PATH, self.name, f"set -e\n{script}",
                           input_data=input_data, timeout_s=timeout_s)

    def write_file(self, path: str, content: str, mode: str = "644") -> None:
        self.run_script(f"install -D -m {mode} /dev/stdin {path}", content.encode())

    def copy_files(self, source_directory: Path, destination: str) -> None:
        """Copies the content of `source_directory` into the directory `destination`."""
        archive = subprocess.check_output(["tar", "-c", "-C", source_directory, "."])
        self.run_script(f"mkdir -p {destination}; tar -x -C {destination}", archive)

    def close_ssh_connection(self) -> None:
        subprocess.run(["ssh", "-F", SSH_CONFIG_PATH, "-O", "exit", self.name], capture_output=True)

    def cut_power(self) -> None:
        self.send_command("stop")

    def restore_power(self) -> None:
        log_progress(f"{self.name}: power on")
        self.close_ssh_connection()
        self.send_command("system_reset")
        self.send_command("cont")

    def hold_frames(self, networks: Iterable[str]) -> None:
        """Queues the frames that the machine sends, until release_frames delivers them."""
        for name in networks:
            self.send_command("object-add", {
                "qom-type": "filter-buffer", "id": f"hold-{name}", "netdev": name, "queue": "rx",
                "interval": 4_000_000_000})

    def release_frames(self, networks: Iterable[str]) -> None:
        for name in networks:
            self.send_command("object-del", {"id": f"hold-{name}"})

    def read_registers(self) -> str:
        return str(self.send_command("human-monitor-command",
                                     {"command-line": "info registers -a"}))

    def send_command(self, command: str, arguments: Table | None = None) -> object:
        request = json.dumps({"execute": command, "arguments": arguments or {}, "id": 1})
        for line in self._read_lines("commands", '{"execute": "qmp_capabilities"}' + request):
            if "error" in (message := json.loads(line)):
                raise CommandError(f"QMP command {command} on {self.name}: {message['error']}")
            if "id" in message:
                return message["return"]
        raise CommandError(f"QEMU of {self.name} exited during QMP command {command}")

    def follow_monitor(self) -> Iterator[Table]:
        """Yields QEMU's QMP messages."""
        return map(json.loads, self._read_lines("monitor", '{"execute": "qmp_capabilities"}'))

    def follow_event_log(self) -> Iterator[bytes]:
        """Yields the lines of qfenced's event_log."""
        return self._read_lines("events")

    def _find_stuck_instructions(self) -> set[str]:
        """Returns the kernel addresses at which a vCPU spends most of 5 s. The debugger must touch
        no other machine: QEMU 7.2 has crashed while it was attached during a healthy boot."""
        sample_counts: Counter[str] = Counter()
        for _ in range(20):
            registers = self.read_registers()
            addresses = set(re.findall(r"RIP=(ffffffff\w+) .*HLT=0", registers))
            # A translation becomes stale only if another vCPU patches its code.
            if not addresses or registers.count("CPU#") < 2:
                return set()
            sample_counts.update(addresses)
            time.sleep(0.25)
        return {address for address, count in sample_counts.items() if count > 10}

    def _retranslate_current_instructions(self) -> None:
        """QEMU 7.2 can loop on a stale translation of code that a booting kernel has patched
        (journal/testbed.md). Rewriting a byte through the debugger discards its translations."""
        if not (addresses := self._find_stuck_instructions()):
            return
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(30)
            connection.connect(f"{self._prefix}.gdb")  # This pauses the machine.

            def send_packet(packet: str) -> str:
                connection.sendall(f"+${packet}#{sum(packet.encode()) % 256:02x}".encode())
                received = ""
                # A packet that begins with T reports the pause.
                while not (reply := re.search(r"\$(?!T)(\w*)#..", received)):
                    if not (data := connection.recv(4096)):
                        raise CommandError(f"QEMU of {self.name} exited during packet {packet}")
                    received += data.decode()
                return reply[1]

            for address in addresses:
                if len(value := send_packet(f"m{address},1")) == 2:
                    send_packet(f"M{address},1:{value}")
        self.send_command("cont")

    def _read_lines(self, socket_suffix: str, request: str = "") -> Iterator[bytes]:
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(f"{self._prefix}.{socket_suffix}")
            connection.sendall(request.encode())
            with connection.makefile("rb") as file:
                yield from file
