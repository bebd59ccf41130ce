"""Starts qfence-model-api: the real HTTP server and routes over a model of a cluster."""

import http.client
import json
import ssl
import subprocess
from contextlib import ExitStack, closing

import pytest

from qfence_lab.processes import get_program_path


class ModelApi:
    admin_token = "admin-secret"
    read_only_token = "viewer-secret"
    admin_headers = {"Authorization": f"Bearer {admin_token}"}

    def __init__(self, port, pid):
        self.pid = pid
        self.address = f"127.0.0.1:{port}"
        self._tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._tls_context.check_hostname = False
        self._tls_context.verify_mode = ssl.CERT_NONE

    def open_connection(self):
        connection = http.client.HTTPSConnection(self.address, context=self._tls_context,
                                                 timeout=60)
        connection.connect()
        return connection

    def send_request(self, method, path, body=None):
        """Returns the status and the body, which is parsed if it is JSON."""
        with closing(self.open_connection()) as connection:
            connection.request(method, path, json.dumps(body) if isinstance(body, dict) else body,
                               self.admin_headers)
            response = connection.getresponse()
            is_json = response.headers["Content-Type"] == "application/json"
            return response.status, json.load(response) if is_json else response.read()


@pytest.fixture
def start_model_api():
    def stop(process):
        process.stdin.close()
        assert process.wait(60) == 0

    def start(rack_count=4, hosts_per_rack=2, vm_count=40, max_connections=64):
        arguments = map(str, [rack_count, hosts_per_rack, vm_count, max_connections])
        process = stack.enter_context(subprocess.Popen(
            [get_program_path("qfence-model-api"), *arguments],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        stack.callback(stop, process)
        return ModelApi(int(process.stdout.readline()), process.pid)

    with ExitStack() as stack:
        yield start
