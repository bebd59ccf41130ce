"""qfence-simvm against qfence-blockd."""

import signal
import socket
import struct
import subprocess
from contextlib import ExitStack

import pytest

from block_service import (OPTION_ABORT, REPLY_POLICY, TIMEOUT_S, BlockService, read_line,
                           receive_exactly)
from qfence_lab.live import wait_until


@pytest.fixture
def service(tmp_path):
    with ExitStack() as stack:
        yield BlockService(stack, tmp_path)


def wait_for_writes(service, epoch, count=10):
    expected_count = len(service.read_markers(epoch=epoch)) + count
    wait_until(lambda: len(service.read_markers(epoch=epoch)) >= expected_count)


def start_writer(service, epoch, *options):
    vm = service.start_vm(epoch, *options)
    assert read_line(vm) == "running"
    wait_for_writes(service, epoch)
    return vm


def start_standby(service, epoch):
    vm = service.start_vm(epoch, "--standby", "127.0.0.1")
    event, address = read_line(vm).split()
    assert event == "standby"
    return vm, address


def send_command(vm, line):
    vm.stdin.write(f"{line}\n".encode())
    return read_line(vm)


def assert_consecutive(markers):
    assert markers == list(range(1, len(markers) + 1))


def test_successor_boots_and_continues_the_sequence_while_the_predecessor_is_rejected(service):
    start_writer(service, 1)
    start_writer(service, 2, "--boot-ms", 300, "--fua")
    assert_consecutive(service.read_markers())
    opened, written = service.read_rows(epoch=2)[:2]
    assert int(written["time_ns"]) - int(opened["time_ns"]) >= 300e6
    wait_until(lambda: len(service.read_rows(epoch=1, result="rejected")) > 3)


def test_second_instance_at_one_epoch_exits(service):
    start_writer(service, 1)
    duplicate = service.start_vm(1)
    assert "epoch=1 is already used" in read_line(duplicate)
    assert duplicate.wait(TIMEOUT_S) == 4


def test_reconnects_as_the_same_instance(service):
    start_writer(service, 1)
    service.kill_process()
    service.start_process()
    wait_for_writes(service, 1)
    assert len({row["instance"] for row in service.read_rows()}) == 1
    markers = service.read_markers()
    assert markers == sorted(set(markers))


def test_exits_if_its_acknowledged_write_is_lost(service):
    vm = start_writer(service, 1)
    service.kill_process()
    (service.directory / "disks" / "db.img").unlink()
    service.start_process()
    assert "was acknowledged, but the disk ends at 0" in read_line(vm)
    assert vm.wait(TIMEOUT_S) == 3


def test_exits_if_a_record_of_its_predecessor_is_damaged(service):
    start_writer(service, 1)
    assert service.open_export("db/epoch=2/host=a").write_data(b"damage", 700) == 0
    vm = service.start_vm(3)
    assert vm.wait(TIMEOUT_S) == 3
    assert not service.read_markers(epoch=3)


def test_unread_write_of_a_killed_vm_is_not_applied(service):
    vm = service.start_vm(1, "--write-interval-ms", 2000)
    wait_for_writes(service, 1, count=1)
    service.process.send_signal(signal.SIGSTOP)
    with pytest.raises(subprocess.TimeoutExpired):
        vm.wait(3)
    expected_markers = service.read_markers()
    vm.kill()
    vm.wait()
    service.process.send_signal(signal.SIGCONT)
    wait_until(lambda: service.read_rows(op="close") or service.process.poll() is not None)
    assert service.process.returncode is None
    assert service.read_markers() == expected_markers


def test_migration_hands_over_the_sequence(service):
    source = start_writer(service, 1)
    target, address = start_standby(service, 2)
    wait_for_writes(service, 1)
    assert send_command(source, f"send {address} h2 2 0") == "migrated"
    assert source.wait(TIMEOUT_S) == 0
    assert not service.read_markers(epoch=2)
    assert send_command(target, "resume") == "running"
    wait_for_writes(service, 2)
    assert_consecutive(service.read_markers())


def test_source_resumes_after_its_target_failed(service):
    source = start_writer(service, 1)
    target, address = start_standby(service, 2)
    assert send_command(target, "resume").startswith("error")
    assert target.wait(TIMEOUT_S) == 5
    assert send_command(source, f"send {address} h2 2 0").startswith("send_failed")
    assert send_command(source, "resume") == "running"
    wait_for_writes(service, 1)
    assert_consecutive(service.read_markers())


@pytest.mark.parametrize("option, value", [("--epoch", "0"), ("--disk", "a/b"), ("--boot-ms", "-1"),
                                           ("--server", "no-address"), ("--unknown", "1")])
def test_bad_option_is_named(service, option, value):
    vm = service.start_vm(1, option, value)
    assert option in read_line(vm)
    assert vm.wait(TIMEOUT_S) == 2


def test_refused_open_ends_with_soft_disconnect(service):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(TIMEOUT_S)
        vm = service.start_vm(1, address=f"127.0.0.1:{listener.getsockname()[1]}")
        with listener.accept()[0] as connection:
            connection.settimeout(TIMEOUT_S)
            connection.sendall(b"NBDMAGICIHAVEOPT\0\1")
            *_, option, length = struct.unpack(">IQII", receive_exactly(connection, 20))
            receive_exactly(connection, length)
            connection.sendall(struct.pack(">QIII", 0x3e889045565a9, option, REPLY_POLICY, 0))
            assert receive_exactly(connection, 16) == b"IHAVEOPT" + struct.pack(
                ">II", OPTION_ABORT, 0)
    assert vm.wait(TIMEOUT_S) == 4
