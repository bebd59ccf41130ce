"""The HTTP API, the metrics and the web page of real daemons."""

import json
import re
import ssl
from http.client import HTTPSConnection
from pathlib import Path

import jsonschema

from dashboard import open_dashboard
from debian_packages import run_promtool
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until
from webhook_receiver import WebhookReceiver

ROOT = Path(__file__).parents[2]
METRIC_NAME = re.compile(r"\bqfence_[a-z_]+")


def forbid_undocumented_fields(schema):
    return {**schema, "additionalProperties": False} if "properties" in schema else schema


class ValidatingClient:
    """Validates each request and response against the OpenAPI document that the host serves."""

    def __init__(self, lab, via):
        self._lab, self._via = lab, via
        self.document = json.loads(lab.send_request("GET", "/openapi.json").content,
                                   object_hook=forbid_undocumented_fields)
        self._resolver = jsonschema.RefResolver.from_schema(self.document)
        self.unused_operations = {(method.upper(), path): operation
                                  for path, operations in self.document["paths"].items()
                                  for method, operation in operations.items()}

    def send_request(self, method, target, name="", body=None, expected_status=200):
        path = target.partition("?")[0]
        operation = self.document["paths"][path][method.lower()]
        exchange = self._lab.send_request(method, target.format(name=name), body, via=self._via)
        assert exchange.status == expected_status, exchange.content
        if exchange.is_ok:
            self.unused_operations.pop((method, path), None)
            if body is not None:
                self._validate_content(operation["requestBody"], json.dumps(body))
        response = operation["responses"]["200" if exchange.is_ok else "default"]
        return self._validate_content(response, exchange.content)

    def _validate_content(self, definition, content):
        if "$ref" in definition:
            _, definition = self._resolver.resolve(definition["$ref"])
        if "application/json" not in definition["content"]:
            return content
        schema = definition["content"]["application/json"]["schema"]
        jsonschema.validate(json.loads(content), schema, resolver=self._resolver)
        return json.loads(content)


def exercise_vm_routes(send):
    def wait_for_state(state):
        wait_until(lambda: send("GET", "/v1/vms/{name}", "db")["vm"]["state"] == state)

    spec = {"name": "db", "memory_mib": 512, "vcpus": 1}
    send("POST", "/v1/vms", body=spec)
    send("POST", "/v1/vms", body=spec, expected_status=409)
    send("POST", "/v1/vms/apply", body={"vms": [{"name": "bad"}]}, expected_status=400)
    for query in ["?dry_run=true", ""]:
        send("POST", "/v1/vms/apply" + query,
             body={"vms": [spec, spec | {"name": "oversized", "memory_mib": 10**6}]})
    wait_for_state("running")
    for operation, state in [("disable", "stopped"), ("enable", "running"),
                             ("relocate", "running"), ("migrate", "running"),
                             ("restart", "running")]:
        send("POST", "/v1/vms/{name}/" + operation, "db")
        wait_for_state(state)
    send("PUT", "/v1/rules/{name}", "near",
         {"kind": "preferred_location", "vms": ["db"], "racks": ["r2"]})
    send("POST", "/v1/vms/change", body={"action": "set", "vms": ["d?"], "add_tags": ["sql"]})
    assert [vm["tags"] for vm in send("GET", "/v1/vms?tag=sql")["vms"]] == [["sql"]]
    send("GET", "/v1/rules")
    send("DELETE", "/v1/rules/{name}", "near")
    send("DELETE", "/v1/vms/{name}", "db")


def exercise_cluster_routes(send):
    send("POST", "/v1/plan", body={"fail": ["r1", "r2"]})
    send("PATCH", "/v1/settings", body=send("GET", "/v1/settings")["settings"])
    send("PUT", "/v1/racks/{name}", "r1", {"failover_delay_ms": 20000})
    send("POST", "/v1/cluster/hold", body={"selectors": ["r1"], "duration_ms": 60000})
    send("GET", "/v1/failover")
    send("POST", "/v1/cluster/unhold", body={"selectors": ["all"]})
    send("POST", "/v1/tokens", body={"name": "prometheus", "role": "read_only"})
    send("GET", "/v1/tokens")
    send("GET", "/v1/token")
    send("DELETE", "/v1/tokens/{name}", "prometheus")
    for operation in ["disarm", "arm"]:
        send("POST", "/v1/cluster/" + operation)
        wait_until(lambda: not send("GET", "/v1/status")["arming"]["unconfirmed_hosts"])


def exercise_datastore_routes(send, directory):
    send("POST", "/v1/datastores", body={"name": "san", "type": "shared", "path": str(directory)})
    send("PATCH", "/v1/datastores/{name}", "san", {"failure_timeout_ms": 40000})
    send("GET", "/v1/datastores")
    assert all(vm["other_host_count"] for vm in send("GET", "/v1/readiness")["vms"])
    send("GET", "/v1/datastores/{name}", "san")
    send("GET", "/v1/status")
    send("DELETE", "/v1/datastores/{name}", "san")


def exercise_host_routes(send, lab):
    send("POST", "/v1/cluster/drain", body={"selectors": ["r2"]})
    send("GET", "/v1/drains")
    send("POST", "/v1/cluster/undrain", body={"selectors": ["r2"], "restore": True})
    send("POST", "/v1/roll/preview", body={"by": "rack"})
    send("POST", "/v1/roll", body={"by": "host", "selectors": ["r2"], "runner": "test"})
    send("GET", "/v1/roll")
    send("PATCH", "/v1/roll", body={"action": "cancel"})
    send("GET", "/v1/roll")
    send("POST", "/v1/cluster/stop-vms")
    send("GET", "/v1/cluster/stop-vms")
    send("POST", "/v1/cluster/start-vms")
    for method in ["GET", "POST", "DELETE"]:
        send(method, "/v1/cluster/rebalance")
    send("PATCH", "/v1/hosts/{name}", "r2-h1", {"vcpus": 999})
    with WebhookReceiver() as receiver:
        send("PUT", "/v1/webhook", body={"url": receiver.url})
        send("POST", "/v1/webhook/test")
        wait_until(lambda: send("GET", "/v1/webhook")["webhook"]["delivered_count"])
        send("DELETE", "/v1/webhook")
    send("POST", "/v1/hosts/{name}/drain", "r2-h1")
    send("POST", "/v1/hosts/{name}/undrain", "r2-h1")
    lab.inject("crash", hosts=["r3-h1"])
    assert wait_until(lambda: send("GET", "/v1/status")["fences"])[0]["host"] == "r3-h1"
    wait_until(lambda: send("GET", "/v1/recovery?stale=true")["progress"])
    assert send("GET", "/v1/hosts/{name}", "r3-h1")["host"]["last_fence_reason"]
    send("GET", "/v1/incidents")
    send("GET", "/v1/incidents/{name}", "latest")
    send("POST", "/v1/hosts/{name}/confirm-off", "r3-h1")
    send("POST", "/v1/hosts/{name}/retire", "r3-h1")
    send("DELETE", "/v1/hosts/{name}", "r3-h1")


def test_responses_match_the_openapi_document(start_lab, tmp_path):
    lab = start_lab(make_small_fleet(witness=True))
    client = ValidatingClient(lab, via="witness")
    status = client.send_request("GET", "/v1/status")
    assert (status["host_counts"]["online"], status["warnings"]) == (6, [])
    exercise_vm_routes(client.send_request)
    exercise_cluster_routes(client.send_request)
    exercise_datastore_routes(client.send_request, tmp_path)
    exercise_host_routes(client.send_request, lab)
    for target in ["/v1/vms", "/v1/vms?view=spec&limit=1", "/v1/vms/{name}/explain", "/v1/hosts",
                   "/v1/disks?all=true&limit=2",
                   "/v1/events", "/v1/audit", "/v1/backup", "/v1/keys", "/metrics", "/healthz",
                   "/readyz", "/openapi.json"]:
        client.send_request("GET", target, "vm-1")

    # These succeed only in a cold start, a join, a key rotation or with a libvirt guest, which have
    # tests of their own.
    for (method, path), operation in client.unused_operations.items():
        assert "tags" in operation or path.rpartition("/")[2] in (
            "accept-bare-majority", "confirm-disks", "cancel-migration", "release", "domains")
        assert lab.send_request(method, path + "/absent").status == 404
        assert lab.send_request(method, path + "?absent=1").status == 400


def test_metrics_pass_promtool_and_match_the_alert_rules_and_the_manual(start_lab, tmp_path):
    lab = start_lab(make_small_fleet(rack_count=3))
    # Some metrics exist only for a datastore, and for a VM that did not recover.
    assert lab.send_request("POST", "/v1/datastores",
                            {"name": "san", "type": "shared", "path": str(tmp_path)}).is_ok
    host = next(vm["host"] for vm in lab.get_vms().values() if vm["host"] != lab.get_leader())
    assert lab.run_cli("vm", "add", "manual", "--memory-mib", 1, "--vcpus", 1, "--ha", "false",
                       "--initial-hosts", host, "--wait").returncode == 0
    lab.inject("crash", hosts=[host])
    rule_names, documented_names = (
        set(METRIC_NAME.findall((ROOT / path).read_text()))
        for path in ["packaging/prometheus/qfence-alerts.yml", "docs/monitoring.md"])

    def read_metrics():
        return lab.send_request("GET", "/metrics").content.decode()

    wait_until(lambda: "qfence_vm_down_seconds" in read_metrics())
    wait_until(lambda: rule_names <= set(METRIC_NAME.findall(read_metrics())))
    assert set(METRIC_NAME.findall(read_metrics())) == documented_names
    run_promtool("check", "metrics", input_text=read_metrics())


def test_change_on_one_host_is_read_deduplicated_and_streamed_on_the_others(start_lab):
    lab = start_lab(make_small_fleet(rack_count=3))
    directory = lab.cluster.cluster_directory
    connection = HTTPSConnection(lab.hosts["r3-h1"].api_address, timeout=60,
                                 context=ssl.create_default_context(cafile=directory / "ca.pem"))
    revision = lab.get_json("/v1/status")["revision"]
    connection.request("GET", f"/v1/events?follow=true&vm=vm-1&after={revision}",
                       headers={"Authorization": f"Bearer {read_admin_token(lab)}"})
    events = (json.loads(line) for line in connection.getresponse() if line.strip())

    def disable_vm(via):
        return lab.send_request("POST", "/v1/vms/vm-1/disable", via=via,
                                headers={"Idempotency-Key": "once"}).parse_body()["revision"]

    revision = disable_vm("r1-h1")
    assert not lab.get_vms(via="r2-h1")["vm-1"]["enabled"]
    assert next(events)["revision"] == revision
    assert next(events)["event"] == "stopped"
    assert lab.send_request("POST", "/v1/vms/vm-1/enable").is_ok
    assert disable_vm("r2-h1") == revision
    assert lab.get_vms(via="r3-h1")["vm-1"]["enabled"]


def test_cut_off_host_is_healthy_but_not_ready_and_marks_its_status_stale(start_lab):
    lab = start_lab(make_small_fleet(rack_count=3, vm_count=0))

    def get_status_code(path):
        return lab.send_request("GET", path, via="r1-h1").status

    lab.inject("partition", hosts=["r1-h1"])
    wait_until(lambda: get_status_code("/readyz") == 503)
    assert list(map(get_status_code, ["/healthz", "/metrics", "/v1/vms"])) == [200, 200, 503]
    status = lab.get_json("/v1/status", via="r1-h1")
    assert status["stale"]
    assert (status["quorum"]["reached"], status["quorum"]["needed"]) == (1, 2)


def test_web_page_follows_a_rack_failure(start_lab):
    lab = start_lab(make_small_fleet(rack_count=3, hosts_per_rack=2, vm_count=12))
    lost_vms = [name for name, vm in lab.get_vms().items() if vm["rack"] == "r1"]
    with open_dashboard(lab.hosts["r3-h1"].api_address, read_admin_token(lab)) as page:
        page.wait_for_count(".host.good", 6)
        lab.inject("partition", hosts=["r1"])
        page.wait_for_text(".host[name=r1-h1]", "fence in")
        page.wait_for_text("#recovery", f"{len(lost_vms)} running again")
        page.wait_for_count(".host.inactive", 2)
        page.click_button("#vms", lost_vms[0])
        page.wait_for_text("#dialog", "its lease deadline and the fence margin")


def read_admin_token(lab):
    return (lab.cluster.cluster_directory / "admin.token").read_text().strip()
