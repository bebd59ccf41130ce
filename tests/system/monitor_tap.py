"""Observes and delays the QMP messages that reach a guest's QEMU, as synchronization points."""

import json
import os
import shutil
import socket
import tempfile
import threading
from contextlib import contextmanager, suppress
from pathlib import Path

from qfence_lab.live import wait_until

# libvirtd passes QEMU the monitor's listening socket. This exchanges it for one of the tap.
EMULATOR_SCRIPT = """#!/usr/bin/python3 -IS
import os, re, socket, sys
if match := re.search(r"guest=([^,]+),.*id=charmonitor,fd=(\\d+)", " ".join(sys.argv)):
    with socket.socket(socket.AF_UNIX) as tap:
        if tap.connect_ex(os.path.join(os.path.dirname(sys.argv[0]), match[1])) == 0:
            socket.send_fds(tap, [b"."], [int(match[2])])
            os.dup2(socket.recv_fds(tap, 1, 1)[1][0], int(match[2]))
os.execv("{0}", ["{0}", *sys.argv[1:]])
"""


@contextmanager
def create_tap_directory():
    """Yields a directory whose `emulator` serves the MonitorTap objects in it."""
    # Not below pytest's directory, which the unprivileged libvirtd cannot read.
    with tempfile.TemporaryDirectory(prefix="qfence-tap-", dir="/tmp") as directory:
        os.chmod(directory, 0o755)
        emulator = Path(directory, "emulator")
        emulator.write_text(EMULATOR_SCRIPT.format(shutil.which("qemu-system-x86_64")))
        emulator.chmod(0o755)
        yield Path(directory)


class MonitorTap:
    """Lies in front of the monitor of the next QEMU of the guest `name`."""

    def __init__(self, directory, name):
        self._path = directory / name
        self.emulator_xml = f"<emulator>{directory}/emulator</emulator>"
        self.messages = []  # Each is ("command", name), or ("reply", the command's name).
        self.commands = []
        self._breakpoint = None
        self._is_waiting = False
        self._continuation = threading.Event()
        server = socket.socket(socket.AF_UNIX)
        server.bind(str(self._path))
        self._path.chmod(0o666)
        server.listen()
        threading.Thread(target=self._serve_guest, args=[server], daemon=True).start()

    def set_breakpoint(self, *messages):
        """Withholds the last of `messages`, once they have occurred in this order."""
        self._continuation.clear()
        self._is_waiting, self._breakpoint = False, list(messages)

    def wait_for_breakpoint(self):
        wait_until(lambda: self._is_waiting, 120, f"the breakpoint of {self._path.name}")

    def continue_messages(self):
        self._continuation.set()

    def _pass_message(self, message):
        self.messages.append(message)
        if self._breakpoint and self._breakpoint[0] == message:
            self._breakpoint.pop(0)
            if not self._breakpoint:
                self._is_waiting = True
                self._continuation.wait()

    def _serve_guest(self, server):
        with server, server.accept()[0] as emulator, socket.socket(socket.AF_UNIX) as listener:
            self._path.unlink()
            monitor = socket.socket(fileno=socket.recv_fds(emulator, 1, 1)[1][0])
            listener.bind("")
            listener.listen()
            socket.send_fds(emulator, [b"."], [listener.fileno()])
            (qemu := socket.socket(socket.AF_UNIX)).connect(listener.getsockname())
        monitor.setblocking(True)
        with monitor, qemu, monitor.accept()[0] as client:
            threading.Thread(target=self._relay_commands, args=[client, qemu], daemon=True).start()
            with suppress(OSError):
                self._relay_replies(qemu, client)
            with suppress(OSError):
                client.shutdown(socket.SHUT_RDWR)

    def _relay_commands(self, client, qemu):
        data = b""
        with suppress(OSError):
            while (packet := socket.recv_fds(client, 1 << 16, 1))[0]:
                *lines, data = (data + packet[0]).split(b"\n")
                for line in lines:
                    self.commands.append(json.loads(line))
                    self._pass_message(("command", self.commands[-1]["execute"]))
                    socket.send_fds(qemu, [line + b"\n"], packet[1])
                for descriptor in packet[1]:
                    os.close(descriptor)

    def _relay_replies(self, qemu, client):
        reply_count = 0
        for line in qemu.makefile("rb"):
            if {"return", "error"} & json.loads(line).keys():
                self._pass_message(("reply", self.commands[reply_count]["execute"]))
                reply_count += 1
            client.sendall(line)
