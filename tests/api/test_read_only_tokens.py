"""A read-only token gets no secret, and locks out no other client."""

import json
import socket
from contextlib import closing

SECRET = "hunter22"
XML = f"""<domain xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'><devices>
<graphics type='vnc' passwd='{SECRET}'/><!-- <graphics type='spice' passwd='{SECRET}'/> -->
</devices><!-- Password: {SECRET} -->
<sysinfo type='smbios'><oemStrings><entry>key={SECRET}</entry></oemStrings></sysinfo>
<qemu:commandline><qemu:env name='CHAP' value='{SECRET}'/><qemu:arg value='-object'/>
<qemu:arg value='secret,id=key,data={SECRET}'/></qemu:commandline></domain>"""


def send_read(api, path, token):
    connection = api.open_connection()
    connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
    return connection.getresponse()


def test_secrets_are_redacted_and_a_redacted_export_erases_none(start_model_api):
    api = start_model_api()
    assert api.send_request("POST", "/v1/vms", {"name": "db", "memory_mib": 1, "vcpus": 1,
                                                "libvirt_xml": XML})[0] == 200
    for path in ("/v1/vms/db", "/v1/vms?view=spec", "/v1/vms", "/v1/vms/db/explain", "/v1/audit",
                 "/v1/events"):
        response = send_read(api, path, api.read_only_token)
        assert response.status == 200 and SECRET.encode() not in response.read(), path
    redacted = json.load(send_read(api, "/v1/vms/db", api.read_only_token))
    assert redacted["spec"]["libvirt_xml"].count("qfence-redacted-secret") == 7
    status, document = api.send_request("POST", "/v1/vms/apply", {"vms": [redacted["spec"]]})
    assert status == 400 and "admin token" in document["error"]["message"], document
    stored = api.send_request("GET", "/v1/vms/db")[1]
    assert stored["spec"]["libvirt_xml"].count(SECRET) == 6
    assert stored["etag"] != redacted["etag"]


def test_qemu_arguments_without_a_prefix_are_redacted(start_model_api):
    api = start_model_api()
    xml = f"""<domain><commandline xmlns='http://libvirt.org/schemas/domain/qemu/1.0'>
        <env name='CHAP' value='{SECRET}'/></commandline></domain>"""
    assert api.send_request("POST", "/v1/vms", {"name": "db", "memory_mib": 1, "vcpus": 1,
                                                "libvirt_xml": xml})[0] == 200
    response = send_read(api, "/v1/vms/db", api.read_only_token)
    assert response.status == 200 and SECRET.encode() not in response.read()


def test_strings_of_device_overrides_are_redacted(start_model_api):
    api = start_model_api()
    xml = f"""<domain xmlns:q='http://libvirt.org/schemas/domain/qemu/1.0'><q:override>
        <q:device alias='ua-disk'><q:frontend>
        <q:property name='serial' type='string' value='{SECRET}'/>
        <q:property name='rotation_rate' type='unsigned' value='7200'/>
        </q:frontend></q:device></q:override></domain>"""
    assert api.send_request("POST", "/v1/vms", {"name": "db", "memory_mib": 1, "vcpus": 1,
                                                "libvirt_xml": xml})[0] == 200
    redacted = json.load(send_read(api, "/v1/vms/db", api.read_only_token))["spec"]["libvirt_xml"]
    assert SECRET not in redacted and "7200" in redacted


def test_audit_record_of_a_disk_conflict_has_no_url_query(start_model_api):
    api = start_model_api()
    xml = f"""<domain><devices><disk type='network'><driver cache='none'/><target dev='vda'/>
        <source protocol='http' name='/my image?a=b c&amp;sig={SECRET}'><host name='127.0.0.1'/>
        </source></disk></devices></domain>"""
    for name, status in (("db", 200), ("web", 409)):
        assert api.send_request("POST", "/v1/vms", {"name": name, "memory_mib": 1, "vcpus": 1,
                                                    "libvirt_xml": xml})[0] == status
    error = json.load(send_read(api, "/v1/audit", api.read_only_token))["records"][0]["error"]
    assert "/my image?qfence-redacted-secret is also writable" in error and SECRET not in error


def test_stalled_requests_leave_connections_for_the_admin(start_model_api):
    api = start_model_api(max_connections=8)
    connections = [api.open_connection() for _ in range(8)]
    statuses = []
    for connection in connections:
        connection.sock.sendall(
            f"GET /v1/status HTTP/1.1\r\nAuthorization: Bearer {api.read_only_token}\r\n"
            "Expect: 100-continue\r\nContent-Length: 10\r\n\r\n".encode())
        statuses.append(int(connection.sock.recv(100).split()[1]))
    assert statuses == [100] * 7 + [429]
    assert api.send_request("POST", "/v1/vms/vm-1/disable")[0] == 200


def test_event_streams_leave_some_for_the_admin(start_model_api):
    api = start_model_api(max_connections=256)
    streams = [send_read(api, "/v1/events?follow=true", api.read_only_token) for _ in range(128)]
    assert streams[0].status == 200
    assert send_read(api, "/v1/events?follow=true", api.admin_token).status == 200


def test_connections_of_one_address_displace_no_idle_one_of_another(start_model_api):
    api = start_model_api(max_connections=8)
    with closing(api.open_connection()) as connection:
        address = connection.sock.getpeername()
        others = [socket.create_connection(address, 60, ("127.0.0.2", 0)) for _ in range(16)]
        assert others[0].recv(1) == b""
        connection.request("GET", "/v1/status", headers=api.admin_headers)
        assert connection.getresponse().status == 200
