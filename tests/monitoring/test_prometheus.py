"""Runs the packaged alert rules in a real Prometheus, which scrapes a mock host."""

import json
import socket
import subprocess
import threading
import urllib.parse
import urllib.request
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest
import yaml

from debian_packages import unpack_files
from qfence_lab.live import wait_until

RULES_PATH = Path(__file__).parents[2] / "packaging" / "prometheus" / "qfence-alerts.yml"


class MetricsHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        text = self.server.metrics_text
        self.send_response(200 if text else 503)
        self.end_headers()
        self.wfile.write(text.encode())


@pytest.fixture
def exporter():
    with HTTPServer(("127.0.0.1", 0), MetricsHandler) as server:
        server.metrics_text = ""
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


@pytest.fixture
def query_prometheus(exporter, tmp_path):
    program = unpack_files("prometheus", {"prometheus": "*/bin/prometheus"}) / "prometheus"
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    (tmp_path / "prometheus.yml").write_text(yaml.safe_dump({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(RULES_PATH)],
        "scrape_configs": [{"job_name": "qfence", "static_configs": [
            {"targets": [f"127.0.0.1:{exporter.server_port}"]}]}]}))

    def run_query(expression):
        url = f"http://{address}/api/v1/query?query={urllib.parse.quote(expression)}"
        try:
            with urllib.request.urlopen(url, timeout=30) as response:
                return json.load(response)["data"]["result"]
        except OSError:
            return []

    with subprocess.Popen([program, "--config.file=prometheus.yml", "--storage.tsdb.path=data",
                           f"--web.listen-address={address}"], cwd=tmp_path) as process:
        yield run_query
        process.kill()


def test_alert_resolves_only_when_a_leader_reports_it_resolved(exporter, query_prometheus):
    alert = 'ALERTS{alertname="QfenceHostsFenced",alertstate="firing"}'

    def set_metrics(is_leader, fenced_count):
        exporter.metrics_text = (f'qfence_is_leader {is_leader}\n'
                                 f'qfence_hosts{{state="fenced"}} {fenced_count}\n')

    def assert_alert_outlasts(condition):
        wait_until(lambda: query_prometheus(condition))
        change_time = query_prometheus(condition)[0]["value"][0]
        wait_until(lambda: query_prometheus(f"timestamp({alert}) > {change_time + 2}"))

    set_metrics(is_leader=1, fenced_count=2)
    wait_until(lambda: query_prometheus(alert))
    set_metrics(is_leader=0, fenced_count=0)
    assert_alert_outlasts("qfence_is_leader == 0")
    exporter.metrics_text = ""
    assert_alert_outlasts("up == 0")
    set_metrics(is_leader=1, fenced_count=0)
    wait_until(lambda: query_prometheus(f"absent({alert})"))
