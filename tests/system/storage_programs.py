"""Clients of a slot writer and of a storage helper, for tests without a watchdog or a daemon."""

import itertools
import socket
import subprocess
from pathlib import Path

from qfence_lab.processes import get_program_path

SOURCE_DIRECTORY = Path(__file__).parents[2] / "src"
TIMEOUT_S = 60


def start_with_socket(stack, program, *arguments):
    """Returns the process, and the peer of its standard input."""
    own_end, child_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with child_end:
        process = stack.enter_context(subprocess.Popen(
            [get_program_path(program), *map(str, arguments)], stdin=child_end, stdout=child_end))
    stack.callback(process.kill)
    stack.enter_context(own_end).settimeout(TIMEOUT_S)
    return process, own_end


class SlotWriter:
    def __init__(self, stack, program, *options, cluster_id="c1", host=1, incarnation=5):
        self.process, self.socket = start_with_socket(
            stack, program, f"--cluster={cluster_id}", f"--host={host}",
            f"--incarnation={incarnation}", *options)
        self._ids = map(str, itertools.count(1))
        self._answers = {}

    def send_request(self, verb, generation=""):
        request_id = next(self._ids)
        self.socket.send(f"{verb} {request_id} {generation}".strip().encode() + b"\n")
        return request_id

    def wait_for_answer(self, request_id):
        while request_id not in self._answers:
            answer_id, answer = self.socket.recv(4096).decode().rstrip("\n").split(" ", 1)
            assert self._answers.setdefault(answer_id, answer) is answer, "a second answer"
        return self._answers[request_id]

    def run_request(self, verb, generation=""):
        return self.wait_for_answer(self.send_request(verb, generation))


def convert_message(option, data):
    return subprocess.run(["protoc", option, "core/storage/storage_helper.proto"], input=data,
                          cwd=SOURCE_DIRECTORY, check=True, stdout=subprocess.PIPE).stdout


def encode_request(text):
    return convert_message("--encode=qfence.storage_pb.Request", text.encode())


def decode_reply(packet):
    """Returns protobuf's text format, on one line."""
    return " ".join(convert_message("--decode=qfence.storage_pb.Reply", packet).decode().split())
