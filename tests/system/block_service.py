"""A qfence-blockd process, stand-in VMs and a minimal NBD client, for tests without a cluster."""

import csv
import select
import socket
import struct
import subprocess
from contextlib import contextmanager

from qfence_lab.processes import get_program_path

OPTION_EXPORT_NAME, OPTION_ABORT, OPTION_LIST, OPTION_INFO, OPTION_GO = 1, 2, 3, 6, 7
REPLY_ACK, REPLY_INFO = 1, 3
REPLY_UNSUPPORTED, REPLY_POLICY, REPLY_INVALID, _, REPLY_TLS_REQUIRED, REPLY_UNKNOWN = range(
    2**31 + 1, 2**31 + 7)
READ, WRITE, DISCONNECT, FLUSH = range(4)
TIMEOUT_S = 60


@contextmanager
def run_program(name, *arguments, **options):
    """Yields the process, with unbuffered pipes for its input and output, and then kills it."""
    with subprocess.Popen([get_program_path(name), *map(str, arguments)], bufsize=0,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def read_line(process):
    assert select.select([process.stdout], [], [], TIMEOUT_S)[0], "the process printed nothing"
    return process.stdout.readline().decode().strip()


def receive_exactly(connection, byte_count):
    data = bytearray()
    while len(data) < byte_count:
        if not (chunk := connection.recv(byte_count - len(data))):
            raise ConnectionError(f"closed after {len(data)} of {byte_count} bytes")
        data += chunk
    return bytes(data)


def split_address(address):
    ip_address, port = address.split(":")
    return ip_address, int(port)


class NbdClient:
    def __init__(self, connection):
        self.connection = connection
        assert receive_exactly(connection, 18) == b"NBDMAGICIHAVEOPT\0\3"
        connection.sendall(struct.pack(">I", 1))

    def send_option(self, option, data=b""):
        self.connection.sendall(b"IHAVEOPT" + struct.pack(">II", option, len(data)) + data)

    def negotiate_option(self, option, data=b""):
        """Returns the type of the final reply."""
        self.send_option(option, data)
        while True:
            *prefix, reply, length = struct.unpack(">QIII", receive_exactly(self.connection, 20))
            assert prefix == [0x3e889045565a9, option]
            receive_exactly(self.connection, length)
            if reply != REPLY_INFO:
                return reply

    def select_export(self, name, option=OPTION_GO):
        return self.negotiate_option(option, struct.pack(">I", len(name)) + name.encode() + b"\0\0")

    def send_request(self, command, offset=0, length=0, data=b"", flags=0):
        header = struct.pack(">IHHQQI", 0x25609513, flags, command, 77, offset, length)
        self.connection.sendall(header + data)

    def receive_error(self):
        magic, error, cookie = struct.unpack(">IIQ", receive_exactly(self.connection, 16))
        assert (magic, cookie) == (0x67446698, 77)
        return error

    def execute_request(self, *arguments, **keywords):
        self.send_request(*arguments, **keywords)
        return self.receive_error()

    def write_data(self, data, offset=0, flags=0):
        return self.execute_request(WRITE, offset, len(data), data, flags)

    def read_data(self, length, offset=0):
        assert self.execute_request(READ, offset, length) == 0
        return receive_exactly(self.connection, length)


class BlockService:
    """Registers its processes and sockets with `stack`, an ExitStack."""

    def __init__(self, stack, directory, *options):
        self.stack, self.directory, self.options = stack, directory, options
        self.address = "127.0.0.2:0"
        self.start_process()

    def start_process(self, **process_options):
        self.process = self.stack.enter_context(run_program(
            "qfence-blockd", "--directory", self.directory, "--listen", self.address, *self.options,
            **process_options))
        line = read_line(self.process)
        assert line.startswith("listening on ")
        self.address = line.split()[-1]

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    def connect_client(self, address=None, source_ip="127.0.0.1"):
        return NbdClient(self.stack.enter_context(socket.create_connection(
            split_address(address or self.address), TIMEOUT_S, (source_ip, 0))))

    def open_export(self, name, address=None):
        client = self.connect_client(address)
        assert client.select_export(name) == REPLY_ACK
        return client

    def start_vm(self, epoch, *options, address=None):
        return self.stack.enter_context(run_program(
            "qfence-simvm", "--server", address or self.address, "--disk", "db", "--epoch", epoch,
            "--host", "h1", "--write-interval-ms", 10, *options))

    def read_rows(self, **filters):
        text = (self.directory / "writes.csv").read_text()
        return [row for row in csv.DictReader(text.split("\n")[:-1])
                if all(row[key] == str(value) for key, value in filters.items())]

    def read_markers(self, **filters):
        return [int(row["marker"])
                for row in self.read_rows(op="write", result="accepted", **filters)]
