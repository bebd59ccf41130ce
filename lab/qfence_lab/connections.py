"""Finds the TCP connections of other processes."""

import os
import socket
import sys
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path


def list_open_files(pids: Iterable[int]) -> set[str]:
    """Returns the link targets in /proc/PID/fd. Skips what closes or exits meanwhile."""
    targets = set()
    for pid in pids:
        with suppress(OSError):
            for link in Path(f"/proc/{pid}/fd").iterdir():
                with suppress(OSError):
                    targets.add(os.readlink(link))
    return targets


def find_connections(open_files: set[str]) -> list[tuple[str, str]]:
    """Returns the local and remote IP:PORT of each IPv4 TCP socket that is still open."""
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines()[1:])
    return [(_parse_address(row[1]), _parse_address(row[2]))
            for row in rows if f"socket:[{row[9]}]" in open_files]


def _parse_address(text: str) -> str:
    ip, port = (int(part, 16) for part in text.split(":"))
    return f"{socket.inet_ntoa(ip.to_bytes(4, sys.byteorder))}:{port}"
