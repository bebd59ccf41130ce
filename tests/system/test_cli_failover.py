"""The CLI's failover and exit statuses, against scripted HTTPS servers."""

import json
import socket
import ssl
import subprocess
import threading
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler
from socketserver import ThreadingTCPServer

import pytest

from certificates import create_certificates
from qfence_lab.processes import get_program_path

RESPONSES = {
    "ok": (200, {"revision": 7, "warnings": []}),
    "conflict": (409, {"error": {"outcome": "refused", "message": "a conflict"}}),
    "minority": (503, {"error": {"outcome": "refused", "message": "no quorum"}}),
    "timeout": (504, {"error": {"outcome": "unknown", "message": "not committed in time"}}),
    "proxy_error": (503, "not the API's format"),
}


class ScriptedHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        self.server.requests.append((self.server.behavior, self.headers["Idempotency-Key"]))
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.server.behavior == "hang":
            self.rfile.read()
        elif self.server.behavior in RESPONSES:
            status, body = RESPONSES[self.server.behavior]
            self.send_response_only(status)
            self.send_header("Content-Length", len(json.dumps(body)))
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

    do_GET = do_POST


@pytest.fixture
def run_against(tmp_path):
    """run_against(behaviors, *arguments) returns the CLI's result and the requests that it sent."""
    def start_server(behavior):
        if behavior in ("closed", "frozen"):
            endpoint = stack.enter_context(socket.socket())
            endpoint.bind(("127.0.0.2", 0))
            if behavior == "frozen":
                endpoint.listen()
            return endpoint.getsockname()
        directory = create_certificates(tmp_path / "other") if behavior == "foreign" else own
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(directory / "server-cert.pem", directory / "server-key.pem")
        server = stack.enter_context(ThreadingTCPServer(("127.0.0.2", 0), ScriptedHandler))
        server.socket = context.wrap_socket(server.socket, server_side=True)
        server.behavior, server.requests = behavior, requests
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        stack.callback(server.shutdown)
        return server.server_address

    def run(behaviors, *arguments):
        endpoints = ["{}:{}".format(*start_server(behavior)) for behavior in behaviors]
        (own / "token").touch(0o600)
        (own / "token").write_text("secret\n")
        (own / "client.toml").write_text(
            f"endpoints = {endpoints}\nca_file = 'ca-cert.pem'\ntoken_file = 'token'\n")
        command = [get_program_path("qfence"), "--config", own / "client.toml", *arguments]
        return subprocess.run(command, capture_output=True, text=True, timeout=120), requests

    own, requests = create_certificates(tmp_path / "own"), []
    with ExitStack() as stack:
        yield run


def test_change_reaches_the_one_working_host_with_one_key(run_against):
    result, requests = run_against(
        ["timeout", "closed", "frozen", "foreign", "minority", "disconnect", "ok"],
        "vm", "disable", "db", "--json")
    assert result.returncode == 0 and json.loads(result.stdout)["revision"] == 7
    behaviors, keys = zip(*requests)
    assert behaviors[-1] == "ok" and "foreign" not in behaviors
    assert len(set(behaviors)) == len(behaviors) and len(set(keys)) == 1 and keys[0]


@pytest.mark.parametrize("behaviors, expected_status, expected_outcome", [
    (["closed", "frozen", "foreign"], 1, "refused"),
    (["minority", "minority"], 1, "refused"),
    (["disconnect", "minority"], 3, "unknown"),
    (["timeout", "closed"], 3, "unknown"),
    (["proxy_error"], 3, "unknown"),
    (["hang"], 3, "unknown")])
def test_exit_status_tells_refused_from_unknown(run_against, behaviors, expected_status,
                                                expected_outcome):
    result, requests = run_against(behaviors, "vm", "enable", "db", "--json", "--timeout-s", "3")
    assert result.returncode == expected_status
    assert json.loads(result.stdout)["error"]["outcome"] == expected_outcome
    if expected_outcome == "unknown":
        assert f"--idempotency-key {requests[0][1]}" in result.stderr


@pytest.mark.parametrize("behavior, arguments, expected_status, expected_count", [
    ("conflict", ["vm", "enable", "db"], 1, 1),
    ("disconnect", ["vm", "list"], 1, 2),
    ("disconnect", ["vm", "enable", "db", "--dry-run"], 1, 2),
    ("disconnect", ["token", "add", "ci"], 3, 1),
    ("ok", ["vm", "enable", "db", "--idempotency-key", "a\r\nX: y"], 2, 0),
    ("ok", ["vm", "enable", "db", "--wait", "--wait-timeout-s", "soon"], 2, 0),
    ("ok", ["vm", "enable", "../db"], 2, 0)])
def test_request_is_sent_only_when_that_is_safe_and_useful(run_against, behavior, arguments,
                                                           expected_status, expected_count):
    result, requests = run_against([behavior, behavior], *arguments)
    assert (result.returncode, len(requests)) == (expected_status, expected_count)
