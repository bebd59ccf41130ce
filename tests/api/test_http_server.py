"""The HTTP layer: framing, limits, streams and TLS."""

import http.client
import json
import resource

import pytest

from debian_packages import run_promtool
from qfence_lab.live import wait_until

AUTHORIZATION = b"Authorization: Bearer admin-secret\r\n"


def send_bytes(api, request):
    """Returns the status and the error document that answer the raw `request`."""
    stream = api.open_connection().sock
    stream.sendall(request)
    response = http.client.HTTPResponse(stream)
    response.begin()
    return response.status, json.load(response)["error"]


@pytest.mark.parametrize("request_bytes, expected_status, expected_text", [
    (b"not http\r\n\r\n", 400, "malformed HTTP request"),
    (b"GET /healthz HTTP/1.1\r\nContent-Length: x\r\n\r\n", 400, "malformed HTTP request"),
    (b"GET /v1/vms/%zz HTTP/1.1\r\n\r\n", 400, "invalid escape '%zz'"),
    (b"GET /%ff\xfe HTTP/1.1\r\n\r\n", 404, "no route matches"),
    (b"GET / HTTP/1.1\r\nX: " + b"x" * 20_000 + b"\r\n\r\n", 413, "header exceeds 8192 bytes"),
    (b"POST /v1/vms/apply HTTP/1.1\r\n" + AUTHORIZATION + b"Content-Length: 9999999999\r\n\r\n",
     413, "body exceeds 50331648 bytes"),
    (b"POST /v1/vms/apply HTTP/1.1\r\nContent-Length: 1000000\r\n\r\n", 401, "Authorization"),
], ids=["request_line", "length", "escape", "encoding", "header", "declared_body", "no_token"])
def test_bad_request_is_refused_from_its_header(start_model_api, request_bytes, expected_status,
                                                expected_text):
    api = start_model_api()
    status, error = send_bytes(api, request_bytes)
    assert (status, error["outcome"]) == (expected_status, "refused")
    assert expected_text in error["message"]
    assert api.send_request("GET", "/healthz") == (200, b"ok\n")


@pytest.mark.parametrize("is_chunked", [False, True])
def test_client_that_sends_an_oversized_body_receives_the_error(start_model_api, is_chunked):
    chunks = [b" " * 2**16] * 160
    status, document = start_model_api().send_request(
        "POST", "/v1/vms", iter(chunks) if is_chunked else b"".join(chunks))
    assert (status, document["error"]["code"]) == (413, "too_large")


@pytest.mark.parametrize("path, has_token, expected_status", [
    ("/healthz", False, 200), ("/readyz", False, 200), ("/v1/vms", False, 401),
    ("/v1/vms", True, 200), ("/v1/events?follow=true", True, 200),
    ("/v1/vms/vm-1/disable", True, 404)])
def test_head_is_answered_like_get_without_a_body(start_model_api, path, has_token,
                                                  expected_status):
    stream = start_model_api().open_connection().sock
    stream.sendall(b"HEAD %b HTTP/1.1\r\n%b\r\nGET /healthz HTTP/1.1\r\nConnection: close\r\n\r\n"
                   % (path.encode(), AUTHORIZATION if has_token else b""))
    first_header, second_header, second_body = stream.makefile("rb").read().split(b"\r\n\r\n")
    assert first_header.startswith(b"HTTP/1.1 %d" % expected_status)
    assert second_header.startswith(b"HTTP/1.1 200")
    assert second_body == b"ok\n"


def test_connection_is_reusable_after_a_refusal(start_model_api):
    api = start_model_api()
    connection = api.open_connection()
    first_socket = connection.sock
    for headers, expected_status in [({}, 401), (api.admin_headers, 200)]:
        connection.request("POST", "/v1/vms/vm-1/disable", "{}", headers)
        response = connection.getresponse()
        response.read()
        assert response.status == expected_status
    assert connection.sock is first_socket


def test_pipelined_requests_are_answered_in_order(start_model_api):
    stream = start_model_api().open_connection().sock
    stream.sendall(b"GET /absent HTTP/1.1\r\n\r\nGET /healthz HTTP/1.0\r\n\r\n")
    status_lines = [line for line in stream.makefile("rb") if line.startswith(b"HTTP/")]
    assert [line.split()[1] for line in status_lines] == [b"404", b"200"]


def test_expect_header_gets_an_interim_response(start_model_api):
    stream = start_model_api().open_connection().sock
    stream.sendall(b"POST /v1/vms/vm-1/disable HTTP/1.1\r\n" + AUTHORIZATION
                   + b"Expect: 100-continue\r\nContent-Length: 2\r\n\r\n")
    assert stream.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
    stream.sendall(b"{}")
    assert stream.recv(100).startswith(b"HTTP/1.1 200")


def test_connection_limit_closes_the_oldest_idle_connection_and_no_stream(start_model_api):
    api = start_model_api(max_connections=4)
    follower = api.open_connection()
    follower.request("GET", "/v1/events?follow=true&vm=vm-2", headers=api.admin_headers)
    events = follower.getresponse()
    idle_connections = [api.open_connection() for _ in range(10)]

    for name in ["vm-1", "vm-2"]:
        status, change = api.send_request("POST", f"/v1/vms/{name}/disable")
        assert status == 200
    assert idle_connections[0].sock.recv(1) == b""
    event = json.loads(next(line for line in events if line.strip()))
    assert (event["revision"], event["vm"], event["event"]) == (
        change["revision"], "vm-2", "stopping")


def test_endless_chunk_header_is_refused(start_model_api):
    status, error = send_bytes(start_model_api(), b"GET /healthz HTTP/1.1\r\n"
                               b"Transfer-Encoding: chunked\r\n\r\n1;" + b"x" * 2**16)
    assert (status, error["code"]) == (413, "too_large")


def test_stalled_bodies_without_a_token_do_not_lock_out_the_admin(start_model_api):
    api = start_model_api(max_connections=8)
    connections = []
    for _ in range(16):
        connections.append(api.open_connection())
        connections[-1].sock.sendall(b"GET /healthz HTTP/1.1\r\nExpect: 100-continue\r\n"
                                     b"Content-Length: 10\r\n\r\n")
        assert connections[-1].sock.recv(100).startswith(b"HTTP/1.1 100")
    assert api.send_request("POST", "/v1/vms/vm-1/disable")[0] == 200


def test_stalled_large_bodies_fit_in_one_gibibyte(start_model_api):
    api = start_model_api()
    resource.prlimit(api.pid, resource.RLIMIT_AS, (2**30, 2**30))
    connections = [api.open_connection() for _ in range(40)]
    statuses = []
    for connection in connections:
        connection.sock.sendall(b"POST /v1/vms/apply HTTP/1.1\r\nExpect: 100-continue\r\n"
                                + AUTHORIZATION + b"Content-Length: 50000000\r\n\r\n{")
        statuses.append(int(connection.sock.recv(100).split()[1]))
    assert statuses == [100] * 2 + [429] * 38
    assert api.send_request("POST", "/v1/vms/vm-1/disable")[0] == 200
    for connection in connections:
        connection.close()
    body = b" " * 2**20 + b'{"vms": []}'
    wait_until(lambda: api.send_request("POST", "/v1/vms/apply", body)[0] == 200)


def test_new_certificate_applies_to_new_connections_only(start_model_api):
    api = start_model_api()
    connection = api.open_connection()
    api.send_request("POST", "/model/replace-certificate")
    assert api.open_connection().sock.getpeercert(True) != connection.sock.getpeercert(True)
    connection.request("GET", "/healthz")
    assert connection.getresponse().status == 200


def test_bulk_apply_of_40000_vms_round_trips(start_model_api):
    api = start_model_api(vm_count=0)
    specs = [{"name": f"vm-{index}", "memory_mib": 512, "vcpus": 1} for index in range(40_000)]
    assert len(api.send_request("POST", "/v1/vms/apply", {"vms": specs})[1]["added"]) == 40_000
    exported = api.send_request("GET", "/v1/vms?view=spec")[1]["vms"]
    _, change = api.send_request("POST", "/v1/vms/apply", {"vms": exported})
    assert change["unchanged_count"] == 40_000


def test_flood_of_unread_lists_is_shed_while_changes_and_status_succeed(start_model_api):
    api = start_model_api(rack_count=25, hosts_per_rack=40, vm_count=40_000)
    responses = []
    for _ in range(20):
        connection = api.open_connection()
        connection.request("GET", "/v1/vms", headers=api.admin_headers)
        responses.append((connection, connection.getresponse()))
    assert [responses[index][1].status for index in (0, -1)] == [200, 429]
    assert api.send_request("POST", "/v1/vms/vm-1/disable")[0] == 200
    assert api.send_request("GET", "/v1/status")[0] == 200

    for connection, _ in responses:
        connection.close()
    wait_until(lambda: api.send_request("GET", "/v1/vms")[0] == 200)


def test_metrics_pass_promtool(start_model_api):
    api = start_model_api()
    api.send_request("POST", "/model/silence/r1")
    _, metrics = api.send_request("GET", "/metrics")
    assert run_promtool("check", "metrics", input_text=metrics.decode()) == ""
    assert b'qfence_host_conditions{condition="silent"} 2\n' in metrics
