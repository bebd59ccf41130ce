"""The init process of one lab host's libvirtd: python -m qfence_lab.libvirt_service HOME.

It restarts libvirtd unless that fails, and reaps the QEMU processes, which detach from libvirtd.
"""

import ctypes
import os
import shutil
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from .processes import adopt_orphans, get_program_path, read_proc_file, send_signal

LIBVIRTD = "/usr/sbin/libvirtd"
CRASH_MESSAGE = "libvirtd crashed with signal"
_PR_SET_PDEATHSIG = 1
_NOBODY_ID = 65534
_RESTART_SIGNALS = (signal.SIGKILL, signal.SIGSEGV, signal.SIGABRT, signal.SIGBUS)


def assign_to_libvirtd(directory: Path) -> None:
    """Makes libvirtd's user the owner of `directory` and its content."""
    for path in [directory, *directory.rglob("*")] if os.geteuid() == 0 else []:
        os.lchown(path, _NOBODY_ID, _NOBODY_ID)


def _start_libvirtd(home: Path) -> subprocess.Popen[bytes]:
    # As root, libvirtd would use this machine's /etc/libvirt and /run/libvirt.
    unprivileged = ["setpriv", f"--reuid={_NOBODY_ID}", f"--regid={_NOBODY_ID}", "--clear-groups",
                    "--pdeathsig=keep"] if os.geteuid() == 0 else []
    return subprocess.Popen(
        [get_program_path("qfence-lab-exec"), str(os.getpid()), *unprivileged, LIBVIRTD], cwd=home,
        env={"PATH": os.defpath, "HOME": str(home), "XDG_CONFIG_HOME": str(home),
             "XDG_RUNTIME_DIR": str(home / "run"), "LIBVIRT_DRIVER_DIR": str(home / "drivers"),
             "LIBVIRT_AUTOSTART": "0"})


def _kill_descendants() -> None:
    with suppress(ChildProcessError):
        while True:
            for pid in read_proc_file(os.getpid(), f"task/{os.getpid()}/children").split():
                send_signal(int(pid), signal.SIGKILL)
            os.wait()


def run_service(home: Path) -> None:
    # The death of the lab must leave time to kill a QEMU process that no watchdog has attached.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGTERM, 0, 0, 0)
    assign_to_libvirtd(home)
    with adopt_orphans():
        try:
            status = 0
            while status == 0 or os.WIFSIGNALED(status) and os.WTERMSIG(status) in _RESTART_SIGNALS:
                libvirtd = _start_libvirtd(home)
                while (result := os.wait())[0] != libvirtd.pid:
                    pass
                status = result[1]
                if os.WIFSIGNALED(status) and os.WTERMSIG(status) != signal.SIGKILL:
                    print(CRASH_MESSAGE, os.WTERMSIG(status), file=sys.stderr, flush=True)
        finally:
            signal.signal(signal.SIGTERM, signal.SIG_IGN)
            _kill_descendants()
            shutil.rmtree(home)


if __name__ == "__main__":
    run_service(Path(sys.argv[1]))
