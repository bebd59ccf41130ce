"""`lab up`, `lab inject` and `lab down`: a detached lab, and the socket that controls it."""

import asyncio
import json
import os
import shlex
import socket
import sys
import tempfile
import tomllib
import traceback
from contextlib import suppress
from pathlib import Path
from typing import TextIO

from .actions import load_actions
from .console import Console
from .errors import FieldError, LabError
from .lab import Lab, open_lab
from .processes import get_program_path
from .runner import STOP_SIGNALS, run_until_signal
from .scenario import Scenario
from .schema import Table

_READY_MESSAGE = "ready"


def start_detached_lab(scenario: Scenario, output_directory: Path | None) -> None:
    """Returns once the lab is ready. Until then, an interrupt from the terminal also stops it."""
    read_end, write_end = os.pipe()
    sys.stdout.flush()
    if os.fork() == 0:
        os.close(read_end)
        status_pipe = open(write_end, "w")
        try:
            run_until_signal(_serve_lab(scenario, output_directory, status_pipe))
        except BaseException as error:
            is_expected = isinstance(error, (LabError, OSError))
            print(error if is_expected else traceback.format_exc(), end="", flush=True,
                  file=sys.stderr if status_pipe.closed else status_pipe)
        finally:
            os._exit(0)
    os.close(write_end)
    with open(read_end) as status_pipe:
        if (message := status_pipe.read()) != _READY_MESSAGE:
            raise LabError(message or "the lab ended during its start")


def send_control_request(output_directory: Path | None, request: Table) -> Table:
    directory = output_directory or _create_default_directory()
    with socket.socket(socket.AF_UNIX) as connection:
        try:
            connection.connect(_get_socket_path(directory))
        except (FileNotFoundError, ConnectionRefusedError):
            raise LabError(f"no lab is running in {directory}; start one with `lab up`, or pass "
                           "the --output that it was started with") from None
        connection.sendall(json.dumps(request, default=str).encode() + b"\n")
        reply: Table = json.loads(connection.makefile().read() or '{"failure": "the lab ended"}')
    if "failure" in reply:
        raise LabError(reply["failure"])
    return reply


def parse_value(text: str) -> object:
    """Returns `text` as a TOML value, or as a string if it is none."""
    try:
        return tomllib.loads(f"value = {text}")["value"]
    except tomllib.TOMLDecodeError:
        return text


def parse_assignments(action_name: str, assignments: list[str]) -> Table:
    """Builds an event from KEY=VALUE words. Strings need no quotes, and arrays no brackets."""
    event: Table = {"action": action_name}
    action = load_actions().get(action_name)
    for assignment in assignments:
        key, separator, text = assignment.partition("=")
        if not separator:
            raise LabError(f"expected KEY=VALUE, such as hosts=r1, got '{assignment}'")
        event[key] = parse_value(text)
        parts = text.split(",")
        for candidate in [list(map(parse_value, parts)), parts, text, event[key]]:
            if action and key in action.fields:
                with suppress(FieldError):
                    event[key] = action.fields[key].parse(candidate)
    return event


async def _serve_lab(scenario: Scenario, output_directory: Path | None,
                     status_pipe: TextIO) -> None:
    directory = (output_directory or _create_default_directory()).resolve()
    stop_event = asyncio.Event()
    stop_waiters: list[asyncio.StreamWriter] = []

    async def handle_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        request = json.loads(await reader.readline())
        if request["command"] == "down":
            stop_waiters.append(writer)
            stop_event.set()
            return
        try:
            await _send_reply(writer, await lab.inject_event(request["event"]))
        except LabError as error:
            await _send_reply(writer, {"failure": str(error)})

    async with open_lab(scenario, directory, Console(), is_interactive=True) as lab:
        server = await asyncio.start_unix_server(handle_client, _get_socket_path(directory))
        print(_describe_usage(lab, output_directory), flush=True)
        _detach_from_terminal(directory / "work" / "lab.log")
        for signal_number in STOP_SIGNALS:
            asyncio.get_running_loop().add_signal_handler(signal_number, stop_event.set)
        with status_pipe:  # Fails, and so stops the lab, if `lab up` was killed meanwhile.
            status_pipe.write(_READY_MESSAGE)
        await stop_event.wait()
        server.close()
    for writer in stop_waiters:
        await _send_reply(writer, {"directory": str(directory)})


async def _send_reply(writer: asyncio.StreamWriter, reply: Table) -> None:
    with suppress(ConnectionError):
        writer.write(json.dumps(reply).encode())
        writer.close()
        await writer.wait_closed()


def _describe_usage(lab: Lab, output_directory: Path | None) -> str:
    cluster = lab.cluster
    option = f" --output {shlex.quote(str(cluster.output_directory))}" if output_directory else ""
    program_directory = get_program_path("qfence").parent
    token_path = cluster.cluster_directory / "admin.token"
    # The token must not end up in a log file.
    fragment = f"#token={token_path.read_text().strip()}" if sys.stdout.isatty() else ""
    return f"""
Web page  https://{cluster.list_members()[-1].api_address}/{fragment}
          token: {token_path}
          CA:    {cluster.cluster_directory / "ca.pem"}
CLI       export QFENCE_CONFIG={shlex.quote(str(cluster.client_config_path))}
          export PATH={shlex.quote(str(program_directory))}:$PATH
          qfence status
Faults    qfence lab inject partition hosts={cluster.scenario.hosts[0].rack} for_s=30{option}
Stop      qfence lab down{option}"""


def _detach_from_terminal(log_path: Path) -> None:
    os.setsid()
    with open(os.devnull) as null, log_path.open("a") as log:
        for source, target in ((null, sys.stdin), (log, sys.stdout), (log, sys.stderr)):
            os.dup2(source.fileno(), target.fileno())


def _create_default_directory() -> Path:
    directory = Path(tempfile.gettempdir(), f"qfence-lab-{os.getuid()}")
    directory.mkdir(mode=0o700, exist_ok=True)
    if directory.lstat().st_uid != os.getuid():
        raise LabError(f"{directory} belongs to another user; pass --output")
    return directory


def _get_socket_path(directory: Path) -> str:
    """A socket address has at most 107 bytes, so name the directory by a descriptor."""
    return f"/proc/self/fd/{os.open(directory / 'work', os.O_PATH)}/control"
