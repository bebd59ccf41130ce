"""What the CLI reports for repeated, reversed and slow changes, and in dry runs."""

import ctypes
import json
import socket
import ssl
import struct
import threading
from contextlib import ExitStack, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from certificates import create_certificates
from direct_cluster import run_program
from libvirt_guests import wait_for_state
from qfence_lab.fleet import make_small_fleet

STORED = {"revision": 7, "warnings": []}
REPLAYED = STORED | {"replayed": True}
SILENCE = "silence"
SO_ATTACH_FILTER = 26
PIN_RULE = {"name": "pin", "kind": "required_location", "vms": ["db"], "hosts": ["h2"]}


def make_vm(name, state, **fields):
    return {"name": name, "state": state, "enabled": state == "running", "host": "h1",
            "host_failed": False, "reason": None} | fields


def drop_incoming_packets(connection):
    program = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))  # BPF: return 0.
    connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER,
                          struct.pack("HP", 1, ctypes.addressof(program)))


class ReplyHandler(BaseHTTPRequestHandler):
    """Repeats the last of server.replies[method]. A reply of None closes the connection, and after
    SILENCE it acknowledges nothing, like that of a host without power."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        replies = self.server.replies[self.command]
        reply = replies.pop(0) if len(replies) > 1 else replies[0]
        self.close_connection = reply is None
        if reply is SILENCE:
            drop_incoming_packets(self.connection)
        elif reply is not None:
            body = json.dumps(reply).encode()
            self.send_response_only(503 if "error" in reply else 200)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

    do_POST = do_PATCH = do_GET


@contextmanager
def serve_replies(directory, replies):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / "server-cert.pem", directory / "server-key.pem")
    with ThreadingHTTPServer(("127.0.0.2", 0), ReplyHandler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        server.replies = replies
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield "{}:{}".format(*server.server_address)
        finally:
            server.shutdown()


def run_with_replies(tmp_path, arguments, host_count=1, **replies):
    directory = create_certificates(tmp_path / "client")
    (directory / "token").touch(0o600)
    (directory / "token").write_text("secret\n")
    with ExitStack() as servers:
        endpoints = [servers.enter_context(serve_replies(directory, replies))
                     for _ in range(host_count)]
        (directory / "client.toml").write_text(
            f"endpoints = {endpoints}\nca_file = 'ca-cert.pem'\ntoken_file = 'token'\n")
        return run_program("qfence", *arguments, "--config", directory / "client.toml")


def test_request_leaves_a_silent_host_also_after_a_refusal(tmp_path):
    refusal = {"error": {"code": "no_quorum", "outcome": "refused", "message": "no quorum"}}
    result = run_with_replies(tmp_path, ["vm", "disable", "db", "--timeout-s", "20"], host_count=3,
                              GET=[make_vm("db", "running")], POST=[refusal, SILENCE, STORED])
    assert result.returncode == 0, result.stderr


def test_request_moves_to_another_host_when_its_host_falls_silent(tmp_path):
    result = run_with_replies(tmp_path, ["vm", "disable", "db", "--timeout-s", "20"], host_count=2,
                              GET=[make_vm("db", "running")], POST=[SILENCE, STORED])
    assert result.returncode == 0, result.stderr


def read_json(lab, line):
    result = lab.run_cli(*line.split(), "--json")
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


@pytest.mark.parametrize("line", ["disable db-1 db-2", "disable --tag db", "remove db-*",
                                  "apply --prune --format toml /dev/null"])
def test_wait_after_a_replay_lasts_while_a_vm_stops(tmp_path, line):
    result = run_with_replies(tmp_path, ["vm", *line.split(), "--wait", "--wait-timeout-s", 0],
                              POST=[REPLAYED], GET=[{"vms": [make_vm("db-1", "stopping")],
                                                     "vm": make_vm("db-1", "stopping")}])
    assert result.returncode == 4 and "has passed" in result.stderr


@pytest.mark.parametrize("name", ["db", "d*"])
def test_wait_for_a_stop_fails_after_a_concurrent_enable(tmp_path, name):
    vm = make_vm("db", "running")
    result = run_with_replies(tmp_path, ["vm", "disable", name, "--wait"],
                              POST=[STORED | {"selected": ["db"]}], GET=[{"vm": vm, "vms": [vm]}])
    assert result.returncode == 4 and "another request has enabled VM db" in result.stderr


def test_wait_for_a_rule_lasts_while_a_vm_violates_it(tmp_path):
    line = "rule add required-location pin --vms db --hosts h2 --wait --wait-timeout-s 0"
    result = run_with_replies(tmp_path, line.split(), POST=[STORED],
                              GET=[{"vms": [make_vm("db", "running", misplaced=True)],
                                    "rules": [PIN_RULE]}])
    assert result.returncode == 4 and "1 VM left to move" in result.stderr


@pytest.mark.parametrize("line, expected_status", [
    ("vm apply FILE", 0), ("rule add preferred-location near --vms db --hosts h2", 0),
    ("host set h1 --add-labels ssd", 0), ("host set h1 --remove-labels gpu", 4),
    ("vm set db --add-tags prod", 0), ("vm set db --add-tags render", 4)])
def test_wait_covers_a_misplaced_vm_only_if_the_change_is_a_cause(tmp_path, line, expected_status):
    path = tmp_path / "vms.toml"
    path.write_text('vms = [{name = "web", memory_mib = 64, vcpus = 1}]\n[[rules]]\nname = "own"\n'
                    'kind = "required_location"\nvms = ["web"]\nhosts = ["h1"]\n')
    state = {"vms": [make_vm("db", "running", misplaced=True, tags=["prod", "render"]),
                     make_vm("web", "running")],
             "rules": [PIN_RULE | {"vms": [], "tags": ["render"], "labels": ["gpu"]},
                       PIN_RULE | {"name": "near", "kind": "preferred_location"},
                       PIN_RULE | {"name": "own", "vms": ["web"], "hosts": ["h1"]}]}
    arguments = [*line.replace("FILE", str(path)).split(), "--wait", "--wait-timeout-s", 0]
    result = run_with_replies(tmp_path, [*arguments, "--json"],
                              POST=[STORED | {"selected": ["db"]}], PATCH=[STORED], GET=[state])
    assert result.returncode == expected_status, result.stdout + result.stderr


@pytest.mark.parametrize("later_rules", [[], [PIN_RULE | {"hosts": ["h1", "h2"]}]])
def test_wait_for_a_rule_fails_after_its_reversal(tmp_path, later_rules):
    line = "rule add required-location pin --vms db --hosts h2 --wait"
    before = {"vms": [make_vm("db", "running", misplaced=True)], "rules": [PIN_RULE]}
    after = {"vms": [make_vm("db", "running")], "rules": later_rules}
    result = run_with_replies(tmp_path, line.split(), POST=[STORED], GET=[before, before, after])
    assert result.returncode == 4 and "another request" in result.stderr


def test_wait_for_a_rule_fails_after_an_edit_before_the_first_poll(tmp_path):
    line = "rule add required-location pin --vms db --hosts h2 --wait"
    state = {"vms": [make_vm("db", "running")], "rules": [PIN_RULE | {"hosts": ["h1", "h2"]}]}
    result = run_with_replies(tmp_path, line.split(), POST=[STORED], GET=[state])
    assert result.returncode == 4 and "another request has changed rule pin" in result.stderr


@pytest.mark.parametrize("source, has_gap, expected_status, expected_text", [
    ("h2", False, 0, "running on h1"), ("h1", False, 4, "did not complete"),
    ("h2", True, 4, "no longer recorded")])
def test_repeated_move_is_judged_by_events_after_the_history_is_evicted(
        tmp_path, source, has_gap, expected_status, expected_text):
    state = {"vm": make_vm("db", "running"), "has_gap": has_gap,
             "history": [{"type": "vm", "event": "running", "revision": 50, "host": "h1"}],
             "events": [{"type": "vm", "event": "stopping", "revision": 7, "host": source}]}
    result = run_with_replies(tmp_path, ["vm", "relocate", "db", "--wait"], POST=[REPLAYED],
                              GET=[state])
    assert result.returncode == expected_status and expected_text in result.stderr


def test_new_rule_with_an_empty_list_is_refused(tmp_path):
    line = "rule add required-location pin --vms db --labels ssd --hosts"
    result = run_with_replies(tmp_path, [*line.split(), ""], POST=[STORED])
    assert result.returncode == 2 and "--hosts is empty" in result.stderr


def test_refusal_of_a_resent_change_leaves_its_outcome_unknown(tmp_path):
    result = run_with_replies(
        tmp_path, ["vm", "set", "db", "--priority", 700],
        GET=[{"spec": {"name": "db", "memory_mib": 1, "vcpus": 1}}],
        POST=[None, {"error": {"outcome": "refused", "message": "no quorum"}}])
    assert result.returncode == 3 and "--idempotency-key" in result.stderr


def test_response_may_exceed_the_limits_of_a_request(tmp_path):
    response = STORED | {"changed_fields": [0] * 2_000_001}
    assert run_with_replies(tmp_path, ["vm", "enable", "db"], POST=[response]).returncode == 0


def test_repeated_command_returns_its_first_revision_after_other_changes(start_lab):
    lab = start_lab(make_small_fleet())
    read_json(lab, "rule add preferred-location near --vms vm-3 --racks r1")
    for index, (line, *other_lines) in enumerate([
            ("vm relocate vm-2 --wait", "vm show vm-2"),
            ("vm migrate vm-4,vm-5 --wait", "vm show vm-4"),
            ("vm set vm-1 --priority 700", "vm set vm-1 --max-restart 5", "vm remove vm-1 --wait"),
            ("rule set preferred-location near --racks r2",
             "rule set preferred-location near --vms vm-4", "rule remove near")]):
        line += f" --idempotency-key key-{index}"
        revision = read_json(lab, line)["revision"]
        for other_line in other_lines:
            read_json(lab, other_line)
            assert read_json(lab, line)["revision"] == revision
    result = lab.run_cli(*"vm set vm-2 --priority 700 --idempotency-key key-2".split())
    assert result.returncode == 1 and "different request" in result.stderr


def test_previews_and_waits_include_the_vms_that_rules_move(start_lab):
    lab = start_lab(make_small_fleet())
    host = lab.get_vms()["vm-1"]["host"]
    read_json(lab, f"host drain {host} --wait")
    read_json(lab, "vm add partner --memory-mib 1 --vcpus 1 --priority 1 --wait")
    read_json(lab, "rule add affinity pair --vms vm-1 partner --wait")
    vms = lab.get_vms()
    assert (vms["partner"]["state"], vms["partner"]["host"]) == ("running", vms["vm-1"]["host"])
    assert "partner" in lab.get_json("/v1/drains")["drains"][0]["moved"]
    assert "partner" in lab.run_cli("host", "undrain", host, "--restore", "--dry-run").stderr


def test_wait_for_a_rule_ignores_a_vm_that_only_another_rule_displaces(start_lab):
    lab = start_lab(make_small_fleet(3, vm_count=3))
    vms = {vm["host"]: name for name, vm in lab.get_vms().items()}
    read_json(lab, "host drain r3-h1 --wait")
    read_json(lab, f"rule add required-location pin --vms {vms['r1-h1']} --hosts r3-h1")
    assert lab.get_vms()[vms["r1-h1"]]["misplaced"]
    read_json(lab, f"rule add host-anti-affinity apart --vms {vms['r1-h1']} {vms['r2-h1']} "
                   "--wait --wait-timeout-s 5")


@pytest.mark.parametrize("violated_rule, peer_host, status", [
    ("pin", None, 0), ("pin", "h1", 0), ("pin", "h3", 4), ("inherited", "h1", 4),
    ("together", "h3", 4)])
def test_wait_for_an_affinity_rule_ignores_a_vm_that_its_own_rule_displaces(
        tmp_path, violated_rule, peer_host, status):
    rules = [PIN_RULE, PIN_RULE | {"name": "inherited", "vms": ["web"]},
             {"name": "together", "kind": "affinity", "vms": ["db", "web"]}]
    vm = make_vm("db", "running", misplaced=True, violated_rules=[violated_rule])
    peer = make_vm("web", "running" if peer_host else "stopped", host=peer_host)
    line = "rule add affinity together --vms db web --wait --wait-timeout-s 0"
    result = run_with_replies(tmp_path, line.split(), POST=[STORED],
                              GET=[{"vms": [vm, peer], "rules": rules}])
    assert result.returncode == status, result.stderr


def test_wait_for_a_complete_drain_ignores_a_vm_that_has_ended_since(start_lab):
    document = make_small_fleet(3, vm_count=1)
    document["vms"][0]["ha"] = False
    lab = start_lab(document)
    line = f"host drain {lab.get_vms()['vm-1']['host']} --wait"
    read_json(lab, line)
    lab.inject("kill_vm", vms=["vm-1"])
    wait_for_state(lab, "vm-1", "stopped")
    read_json(lab, line)


def test_wait_for_a_return_fails_if_the_vm_cannot_start(tmp_path):
    drain = {"host": "h1", "rack": "r1", "draining": True, "moved": ["db"]}
    after = {"drains": [], "vms": [make_vm("db", "error", enabled=True)]}
    result = run_with_replies(tmp_path, "host undrain h1 --restore --wait".split(), POST=[STORED],
                              GET=[{"drains": [drain]}, after])
    assert result.returncode == 4 and "1 VM cannot start" in result.stderr


@pytest.mark.parametrize("event_on_home, status", [("starting", 4), ("running", 0)])
def test_wait_for_a_return_fails_unless_the_vm_has_run_on_its_home(tmp_path, event_on_home, status):
    drain = {"host": "h1", "rack": "r1", "draining": True, "moved": ["db"]}
    vm = make_vm("db", "running", host="h2")
    history = [{"type": "vm", "revision": revision, "event": event, "host": host}
               for revision, event, host in [(1, "running", "h1"), (5, "running", "h2"),
                                             (8, event_on_home, "h1"), (9, "running", "h2")]]
    after = {"drains": [], "vms": [vm], "vm": vm, "history": history}
    result = run_with_replies(tmp_path, "host undrain h1 --restore --wait".split(), POST=[STORED],
                              GET=[{"drains": [drain]}, after])
    assert result.returncode == status, result.stderr
    assert ("the move did not complete" in result.stderr) == (status == 4)


def repeat_drain_after_failed_starts(tmp_path, events, is_stale=False):
    state = {"hosts": [], "vms": [make_vm("db", "error", enabled=True, host=None)],
             "drains": [{"host": "h1", "rack": "r1", "draining": True, "moved": ["db"],
                         "remaining_vm_count": 0, "blocked": []}],
             "history": [{"event": "starting", "host": "h2"}] * 12,
             "events": events, "stale": is_stale}
    result = run_with_replies(tmp_path, "host drain h1 --wait".split(), POST=[STORED], GET=[state])
    assert result.returncode == 0 or "1 VM cannot start" in result.stderr, result.stderr
    return result.returncode


@pytest.mark.parametrize("hosts, is_stale, status", [
    (["h1", "h2"], False, 0), (["h2", "h1"], False, 4), (["h2"], True, 4)])
def test_repeated_drain_finds_the_last_run_in_the_events(tmp_path, hosts, is_stale, status):
    events = [{"event": "running", "host": host} for host in hosts]
    assert repeat_drain_after_failed_starts(tmp_path, events, is_stale) == status


def make_hosts(host_count, flag, flagged_names):
    hosts = [{"name": f"h{number}", "state": "online", "silent": False, "leaving": False,
              flag: f"h{number}" in flagged_names} for number in range(1, host_count + 1)]
    return {"hosts": hosts, "host": hosts[0]}


@pytest.mark.parametrize("flag", ["silent", "leaving"])
@pytest.mark.parametrize("host_count, flagged_names, status", [
    (2, [], 0), (3, [], 0), (3, ["h1"], 0), (3, ["h2"], 1), (4, ["h1"], 0), (4, ["h2"], 1),
    (5, ["h1", "h2"], 0), (5, ["h2", "h3"], 1)])
def test_removal_retires_no_needed_voter(tmp_path, flag, host_count, flagged_names, status):
    result = run_with_replies(tmp_path, "host remove h1 --dry-run".split(), POST=[STORED],
                              GET=[make_hosts(host_count, flag, flagged_names)])
    assert result.returncode == status, result.stderr
    assert (": h2" in result.stderr) == (status == 1)


def test_removal_counts_a_rebooted_voter_that_has_not_joined(tmp_path):
    state = make_hosts(4, "leaving", ["h2"])
    state["hosts"][1]["state"] = "fenced"
    result = run_with_replies(tmp_path, "host remove h1 --dry-run".split(), POST=[STORED],
                              GET=[state])
    assert result.returncode == 0, result.stderr


def test_undrain_warns_about_a_host_that_is_not_online(direct_cluster):
    direct_cluster.start_new_cluster(1)
    assert "accepts no VM" in direct_cluster.run_cli("host", "undrain", "h1").stderr


def test_apply_leaves_the_verdict_on_domain_xml_to_the_cluster(tmp_path, direct_cluster):
    path = tmp_path / "vms.csv"
    path.write_text("name,memory_mib,vcpus,libvirt_xml\n"
                    "db,64,1,<domain><memory unit='MiB'>128</memory></domain>\n")
    assert run_program("qfence", "vm", "validate", path).returncode == 2
    assert run_with_replies(tmp_path, ["vm", "apply", path, "--json"],
                            POST=[STORED]).returncode == 0
    direct_cluster.start_new_cluster(1)
    result = direct_cluster.run_cli("vm", "apply", path)
    assert result.returncode == 2 and "vms.csv:2: VM db" in result.stderr


def test_wait_for_a_cancelled_rebalancing_fails(tmp_path):
    utilization = {"lowest_percent": 0, "highest_percent": 90}
    preview = {"running": False, "moves": [], "utilization_before": utilization}
    result = run_with_replies(
        tmp_path, ["cluster", "rebalance", "--wait"], POST=[STORED],
        GET=[preview | {"events": [{"reason": "rebalancing cancelled"}]}])
    assert result.returncode == 4 and "cancelled by another request" in result.stderr
