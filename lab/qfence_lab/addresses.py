"""Loopback addresses. Each running lab has one 127.N.0.0/16 network to itself."""

import errno
import random
import socket
from collections.abc import Sequence

from .errors import LabError

# Below the ephemeral range, so no outgoing connection can occupy them.
PEER_PORT = 17400
API_PORT = 17401
PEER_PROXY_PORT = 17402
BLOCK_PORT = 17403
FIRST_STORAGE_PROXY_PORT = 17500
_HOSTS_PER_OCTET = 250


class Subnet:
    def __init__(self, octets: Sequence[int] = range(16, 255)) -> None:
        # An abstract socket name is visible to all users and is released when the lab dies.
        self._reservation = socket.socket(socket.AF_UNIX)
        for self._octet in random.SystemRandom().sample(octets, k=len(octets)):
            try:
                self._reservation.bind(f"\0qfence-lab-subnet-{self._octet}")
                return
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise
        raise LabError(f"all {len(octets)} loopback networks are in use by other labs")

    def release(self) -> None:
        self._reservation.close()

    def get_host_ip(self, host_index: int, link_index: int = 0) -> str:
        high, low = divmod(host_index, _HOSTS_PER_OCTET)
        return f"127.{self._octet}.{link_index * 32 + high}.{low + 1}"

    def get_shard_address(self, shard_index: int) -> str:
        return f"127.{self._octet}.255.{shard_index + 1}:{BLOCK_PORT}"
