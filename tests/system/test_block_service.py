"""qfence-blockd against a minimal NBD client, qemu-io and fio."""

import csv
import errno
import os
import random
import resource
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

import block_service as nbd
from block_service import BlockService, receive_exactly
from certificates import create_certificates
from qfence_lab.live import wait_until
from qfence_lab.processes import get_program_path

DISK_BYTES = 1 << 30


@pytest.fixture
def start_service(tmp_path):
    with ExitStack() as stack:
        yield lambda *options: BlockService(stack, tmp_path / "service", *options)


@pytest.fixture
def service(start_service):
    return start_service()


def run_command(*arguments, **options):
    return subprocess.run(arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
                          timeout=120, **options)


def start_and_fail(directory, *options):
    result = run_command(get_program_path("qfence-blockd"), "--directory", directory, *options)
    assert result.returncode == 2
    return result.stdout


def test_qemu_io_reads_back_its_data_and_fails_with_a_stale_epoch(service):
    def run_qemu_io(epoch, command):
        return run_command("qemu-io", "-f", "raw", "-c", command,
                           f"nbd://{service.address}/db/epoch={epoch}/host=h{epoch}")
    assert run_qemu_io(1, "write -P 0x5a 1000 40M").returncode == 0
    assert run_qemu_io(2, "read -P 0x5a 1000 40M").returncode == 0
    result = run_qemu_io(1, "write -P 0 1000 4k")
    assert result.returncode != 0 and "epoch=1 is stale" in result.stdout
    assert run_qemu_io(2, "read -P 0x5a 1000 4k").returncode == 0


def test_fio_verifies_random_writes_and_fails_with_a_stale_epoch(service, tmp_path):
    def run_fio(epoch):
        return run_command("fio", "--name=test", "--ioengine=nbd", "--rw=randwrite", "--size=8m",
                           "--iodepth=16", "--verify=crc32c", "--fsync=512",
                           f"--uri=nbd://{service.address}/db/epoch={epoch}/host=h", cwd=tmp_path)
    result = run_fio(2)
    assert result.returncode == 0, result.stdout
    assert run_fio(1).returncode != 0
    assert len(service.read_markers()) == len(service.read_markers(epoch=2)) == 2048


@pytest.mark.parametrize("mode, error, result, content", [
    ("enforce", errno.EPERM, "rejected", b"new"), ("audit", 0, "accepted", b"old")])
def test_mode_decides_the_write_of_a_superseded_owner(start_service, mode, error, result, content):
    service = start_service("--mode", mode)
    old = service.open_export("db/epoch=1/host=a")
    new = service.open_export("db/epoch=2/host=b/instance=x")
    assert new.write_data(b"new") == 0
    assert old.write_data(b"old") == error
    assert new.read_data(3) == content
    old.connection.close()
    wait_until(lambda: service.read_rows(op="close"))
    assert [(row["op"], row["instance"], row["result"]) for row in service.read_rows()] == [
        ("open", "db.a.1", "accepted"), ("open", "x", "accepted"), ("write", "x", "accepted"),
        ("write", "db.a.1", result), ("close", "db.a.1", "accepted")]


def test_one_of_many_simultaneous_instances_gets_an_epoch(service):
    clients = [service.connect_client() for _ in range(32)]
    with ThreadPoolExecutor(len(clients)) as pool:
        replies = list(pool.map(nbd.NbdClient.select_export, clients,
                                [f"db/epoch=1/host=a/instance={index}" for index in range(32)]))
    assert sorted(replies) == [nbd.REPLY_ACK] + 31 * [nbd.REPLY_POLICY]


def test_standby_raises_the_epoch_at_its_first_write(service):
    source = service.open_export("db/epoch=1/host=a")
    abandoned = service.open_export("db/epoch=2/host=b/standby=1")
    target = service.open_export("db/epoch=3/host=c/standby=1")
    duplicate = service.open_export("db/epoch=3/host=d/standby=1")
    assert source.write_data(b"a") == 0
    assert target.read_data(1) == b"a"
    assert source.write_data(b"b") == 0
    assert target.write_data(b"c") == 0
    assert {client.write_data(b"x") for client in (source, abandoned, duplicate)} == {errno.EPERM}
    assert target.read_data(1) == b"c"


def test_owners_data_and_log_survive_sigkill(service):
    disk_count = 1100  # More than one growth step of the epoch file.
    for index in range(disk_count):
        service.open_export(f"d{index}/epoch=5/host=a/instance=x").connection.close()
    assert service.open_export("d0/epoch=5/host=a/instance=x").write_data(b"kept", flags=1) == 0
    service.kill_process()
    with open(service.directory / "writes.csv", "a") as log:
        log.write("123,wri")
    service.start_process()

    client = service.connect_client()
    for index in range(disk_count):
        assert client.select_export(f"d{index}/epoch=4/host=a/instance=x") == nbd.REPLY_POLICY
    assert client.select_export("d0/epoch=5/host=a/instance=y") == nbd.REPLY_POLICY
    assert client.select_export("d0/epoch=5/host=a/instance=x") == nbd.REPLY_ACK
    assert client.read_data(4) == b"kept"
    assert len(service.read_rows(op="write")) == 1
    times_ns = [int(row["time_ns"]) for row in service.read_rows()]
    assert times_ns == sorted(times_ns)


def test_exits_instead_of_acknowledging_an_epoch_that_it_cannot_store(service):
    (service.directory / "disks" / "db.img").write_bytes(bytes(512))
    resource.prlimit(service.process.pid, resource.RLIMIT_FSIZE, (4096, 4096))
    with pytest.raises(ConnectionError):
        service.open_export("db/epoch=1/host=a")
    assert service.process.wait(nbd.TIMEOUT_S) == 1


def test_refuses_to_start_with_a_corrupt_epoch(service):
    service.open_export("db/epoch=7/host=a")
    service.kill_process()
    path = service.directory / "epochs"
    path.write_bytes(path.read_bytes().replace(b"epoch=7", b"epoch=3"))
    assert "offset 512 is corrupt" in start_and_fail(service.directory, "--listen=127.0.0.1:0")


def test_refuses_a_directory_that_is_in_use(service):
    assert "in use" in start_and_fail(service.directory, "--listen=127.0.0.1:0")


def test_negotiation_without_an_open_changes_nothing(service):
    client = service.connect_client()
    assert client.negotiate_option(999, b"data") == nbd.REPLY_UNSUPPORTED
    assert client.negotiate_option(nbd.OPTION_LIST) == nbd.REPLY_ACK
    assert client.negotiate_option(nbd.OPTION_LIST, b"x") == nbd.REPLY_INVALID
    assert client.negotiate_option(nbd.OPTION_GO, b"\xff" * 8) == nbd.REPLY_INVALID
    for name in ("", "db", "../epoch=1/host=a", "db/epoch=0/host=a", "db/epoch=1/host=a,b"):
        assert client.select_export(name) == nbd.REPLY_UNKNOWN
    assert client.select_export("db/epoch=9/host=a", nbd.OPTION_INFO) == nbd.REPLY_ACK
    assert client.negotiate_option(nbd.OPTION_ABORT) == nbd.REPLY_ACK
    assert client.connection.recv(1) == b""
    assert not service.read_rows() and not list((service.directory / "disks").iterdir())
    assert service.open_export("db/epoch=1/host=a").write_data(b"x") == 0


def test_legacy_export_name_option(service):
    client = service.connect_client()
    client.send_option(nbd.OPTION_EXPORT_NAME, b"db/epoch=2/host=a")
    expected_reply = DISK_BYTES.to_bytes(8, "big") + b"\0\x0d" + bytes(124)
    assert receive_exactly(client.connection, len(expected_reply)) == expected_reply
    assert client.write_data(b"x") == 0
    stale = service.connect_client()
    stale.send_option(nbd.OPTION_EXPORT_NAME, b"db/epoch=1/host=a")
    assert stale.connection.recv(1) == b""


def test_bad_requests_get_the_specified_errors(service):
    client = service.open_export("db/epoch=1/host=a")
    assert client.write_data(b"xy", DISK_BYTES - 1) == errno.ENOSPC
    assert client.write_data(b"xy", 2**64 - 1) == errno.ENOSPC
    assert client.write_data(b"xy", flags=0x80) == errno.EINVAL
    assert client.execute_request(nbd.READ, DISK_BYTES, 1) == errno.EINVAL
    assert client.execute_request(nbd.READ, 0, 33 << 20) == errno.EINVAL
    assert client.execute_request(99) == errno.EINVAL
    assert client.execute_request(nbd.FLUSH, flags=1) == 0
    assert client.read_data(2) == bytes(2)
    client.send_request(nbd.WRITE, 0, 2**32 - 1)
    assert client.connection.recv(1) == b""


def test_client_that_does_not_read_blocks_no_other_and_loses_no_reply(service):
    data = random.Random(1).randbytes(1 << 20)
    slow = service.open_export("a/epoch=1/host=a")
    assert slow.write_data(data) == 0
    for _ in range(100):
        slow.send_request(nbd.READ, 0, len(data))
    slow.send_request(nbd.DISCONNECT)
    assert service.open_export("b/epoch=1/host=a").write_data(b"x") == 0
    for _ in range(100):
        assert slow.receive_error() == 0 and receive_exactly(slow.connection, len(data)) == data
    assert slow.connection.recv(1) == b""


def test_uncached_reads_keep_the_order_of_requests(service):
    data = random.Random(1).randbytes(1 << 20)
    client = service.open_export("db/epoch=1/host=a")
    assert client.write_data(data) == 0 and client.execute_request(nbd.FLUSH) == 0
    with (service.directory / "disks/db.img").open("rb") as image:
        os.posix_fadvise(image.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    client.send_request(nbd.READ, 0, len(data))
    client.send_request(nbd.WRITE, len(data) - 3, 3, b"new")
    assert client.receive_error() == 0 and receive_exactly(client.connection, len(data)) == data
    assert client.receive_error() == 0
    assert client.read_data(len(data)) == data[:-3] + b"new"


def test_failed_read_has_no_data_and_keeps_the_connection(service):
    client = service.open_export("db/epoch=1/host=a")
    os.truncate(service.directory / "disks/db.img", 512)
    assert client.execute_request(nbd.READ, 0, 1024) == errno.EIO
    assert client.read_data(512) == bytes(512)


def test_refuses_to_listen_beyond_loopback_without_access_control(tmp_path):
    assert "--tls-directory or --allow" in start_and_fail(tmp_path / "new", "--listen=0.0.0.0:0")
    assert not (tmp_path / "new").exists()


def test_client_list_admits_only_its_networks(start_service):
    service = start_service("--allow", "127.0.4.0/23")
    assert service.connect_client(source_ip="127.0.5.9").negotiate_option(3) == nbd.REPLY_ACK
    with pytest.raises(ConnectionError):
        service.connect_client(source_ip="127.0.6.9")


def test_tls_admits_only_clients_of_its_certificate_authority(start_service, tmp_path):
    def run_qemu_io(directory):
        return run_command(
            "qemu-io", "--object", f"tls-creds-x509,id=tls,endpoint=client,dir={directory}",
            "-c", "write -P 7 0 3M", "-c", "read -P 7 0 3M", "--image-opts",
            "driver=nbd,host={},port={},tls-creds=tls,export=db/epoch=1/host=a".format(
                *nbd.split_address(service.address)))
    own, foreign = create_certificates(tmp_path / "own"), create_certificates(tmp_path / "foreign")
    with open(foreign / "ca-cert.pem", "a") as authorities:
        authorities.write((own / "ca-cert.pem").read_text())
    service = start_service("--tls-directory", own)

    plaintext = service.connect_client()
    assert plaintext.select_export("db/epoch=9/host=a") == nbd.REPLY_TLS_REQUIRED
    plaintext.send_option(nbd.OPTION_EXPORT_NAME, b"db/epoch=9/host=a")
    assert plaintext.connection.recv(1) == b""
    result = run_qemu_io(foreign)
    # The server closes the connection, which QEMU notices in or after its last handshake message.
    assert result.returncode != 0
    assert "option" in result.stdout or "Error in the push function" in result.stdout
    assert not service.read_rows()
    result = run_qemu_io(own)
    assert result.returncode == 0, result.stdout


def test_reader_neither_takes_ownership_nor_writes(service):
    owner = service.open_export("db/epoch=5/host=a")
    for epoch in (1, 5, 9):
        reader = service.open_export(f"db/epoch={epoch}/host=a/readonly=1")
        assert owner.write_data(b"kept") == 0
        assert reader.write_data(b"lost") == errno.EPERM
        assert reader.read_data(4) == b"kept"
    assert len(service.read_rows(op="open")) == 1
    uri = f"nbd://{service.address}/db/epoch=1/host=b/readonly=1"
    assert run_command("qemu-io", "-r", "-f", "raw", "-c", "read 0 512", uri).returncode == 0
    assert run_command("qemu-io", "-f", "raw", "-c", "read 0 512", uri).returncode != 0


def test_log_is_rotated_at_its_size_limit(start_service):
    service = start_service("--log-max-mib", 1)
    client = service.open_export(f"{'d' * 128}/epoch=1/host={'h' * 128}")
    write_count = 6000  # More than 2 MiB of rows.
    for marker in range(write_count):
        client.send_request(nbd.WRITE, 0, 8, marker.to_bytes(8, "big"))
        if marker % 100 == 99:
            assert not any(client.receive_error() for _ in range(100))
    paths = sorted(service.directory.glob("writes.csv*"), reverse=True)
    assert [path.name for path in paths] == ["writes.csv.1", "writes.csv"]
    assert all(path.stat().st_size < 1.1 * 2**20 for path in paths)
    markers = [int(row["marker"]) for path in paths
               for row in csv.DictReader(path.read_text().splitlines())]
    assert markers[0] > 0 and markers == list(range(markers[0], write_count))


@pytest.mark.parametrize("queue_order", ["fair", "fifo"])
def test_rate_limit_delays_deep_queues_and_loses_no_data(start_service, tmp_path, queue_order):
    service = start_service("--max-bytes-per-s", "8000000", "--max-requests-per-s", "2000",
                            "--queue-order", queue_order)
    start_time = time.monotonic()
    result = run_command("fio", "--name=test", "--ioengine=nbd", "--rw=randwrite", "--size=4m",
                         "--bsrange=512-256k", "--iodepth=300", "--verify=crc32c",
                         f"--uri=nbd://{service.address}/db/epoch=1/host=h", cwd=tmp_path)
    assert result.returncode == 0, result.stdout
    assert time.monotonic() - start_time > 0.9


def test_negative_rate_limit_is_refused(tmp_path):
    assert "--max-bytes-per-s" in start_and_fail(tmp_path, "--max-bytes-per-s", "-1")
