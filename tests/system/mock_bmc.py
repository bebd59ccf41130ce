"""A BMC for QEMU's ipmi-bmc-extern device. It records keepalives, and resets nothing."""

import re
import socket
import threading
import time
from itertools import pairwise

GET_DEVICE_ID, RESET_WATCHDOG, SET_WATCHDOG = 0x01, 0x22, 0x24
SET_GLOBAL_ENABLES, GET_GLOBAL_ENABLES, CLEAR_FLAGS, GET_FLAGS = 0x2E, 0x2F, 0x30, 0x31
# Each starts with its completion code.
REPLIES = {GET_DEVICE_ID: bytes([0, 0x20, 0, 1, 0, 2, 0, 0, 0, 0, 0, 0]),
           GET_GLOBAL_ENABLES: b"\0\0", GET_FLAGS: b"\0\0", SET_GLOBAL_ENABLES: b"\0",
           CLEAR_FLAGS: b"\0", RESET_WATCHDOG: b"\0", SET_WATCHDOG: b"\0"}
INVALID_COMMAND, NOT_SUPPORTED_IN_PRESENT_STATE = b"\xc1", b"\xd5"


class MockBmc:
    DELAY_S = 3.2

    def __init__(self, first_failed_keepalive=float("inf"), slow_keepalive=None):
        self.keepalive_times = []
        self.timeout_s = None
        self._first_failed_keepalive = first_failed_keepalive
        self._slow_keepalive = slow_keepalive
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.port = self._listener.getsockname()[1]

    def __enter__(self):
        threading.Thread(target=self._serve_connection, daemon=True).start()
        return self

    def __exit__(self, *_):
        self._listener.close()

    def get_longest_interval_s(self):
        return max(later - earlier for earlier, later in pairwise(self.keepalive_times))

    def _serve_connection(self):
        """A message ends with 0xA0, a command of QEMU's with 0xA1, and 0xAA is the escape."""
        with self._listener.accept()[0] as connection, connection.makefile("rb") as stream:
            frame = b""
            while byte := stream.read(1):
                if byte == b"\xa0":
                    request = re.sub(b"(?s)\xaa(.)", lambda match: bytes([match[1][0] & ~16]),
                                     frame)
                    reply = bytes([request[0], request[1] | 4, request[2]]) + self._execute(
                        request[2], request[3:-1])
                    connection.sendall(re.sub(
                        b"[\xa0\xa1\xaa]", lambda match: bytes([0xAA, match[0][0] | 16]),
                        reply + bytes([-sum(reply) % 256])) + byte)
                frame = b"" if byte in b"\xa0\xa1" else frame + byte

    def _execute(self, command, data):
        if command == SET_WATCHDOG:
            self.timeout_s = int.from_bytes(data[4:6], "little") / 10
        if command == RESET_WATCHDOG:
            number = len(self.keepalive_times) + 1
            if number >= self._first_failed_keepalive:
                return NOT_SUPPORTED_IN_PRESENT_STATE
            time.sleep(self.DELAY_S if number == self._slow_keepalive else 0)
            self.keepalive_times.append(time.monotonic())
        return REPLIES.get(command, INVALID_COMMAND)
