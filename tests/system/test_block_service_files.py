"""The block service, when its files are replaced or its directory is mounted late."""

import errno
import os
import subprocess
from contextlib import ExitStack, suppress

import pytest

from block_service import FLUSH, REPLY_ACK, TIMEOUT_S, BlockService, read_line, run_program


@pytest.fixture
def stack():
    with ExitStack() as exit_stack:
        yield exit_stack


def replace_image(directory):
    (directory / "backup").write_bytes(b"restored" * 512)
    (directory / "backup").replace(directory / "disks/db.img")


def point_link(link, target):
    """Stands for a mount of target at link."""
    target.mkdir(exist_ok=True)
    link.with_suffix(".new").symlink_to(target)
    link.with_suffix(".new").replace(link)


def test_new_owner_uses_the_replaced_image_while_the_old_one_is_open(stack, tmp_path):
    service = BlockService(stack, tmp_path)
    assert service.open_export("db/epoch=1/host=a").write_data(b"original") == 0
    replace_image(tmp_path)
    client = service.open_export("db/epoch=2/host=b")
    assert client.read_data(8) == b"restored"
    assert (client.write_data(b"new"), client.execute_request(FLUSH)) == (0, 0)
    assert (tmp_path / "disks/db.img").read_bytes().startswith(b"newtored")


def test_flush_to_a_replaced_image_fails_only_for_its_own_client(stack, tmp_path):
    service = BlockService(stack, tmp_path)
    client = service.open_export("db/epoch=1/host=a")
    replace_image(tmp_path)
    client.write_data(b"lost")
    assert client.execute_request(FLUSH) == errno.EIO
    assert client.write_data(b"lost") == errno.EIO
    assert service.open_export("db/epoch=2/host=b").execute_request(FLUSH) == 0
    assert client.execute_request(FLUSH) == errno.EIO


def test_late_mount_does_not_admit_a_stale_epoch(stack, tmp_path):
    point_link(mount_point := tmp_path / "mount", tmp_path / "storage")
    service = BlockService(stack, mount_point)
    assert service.open_export("db/epoch=7/host=new").write_data(b"7") == 0
    service.kill_process()
    point_link(mount_point, tmp_path / "empty")
    service.start_process()
    point_link(mount_point, tmp_path / "storage")
    with suppress(ConnectionError):
        assert service.connect_client().select_export("db/epoch=3/host=old") != REPLY_ACK
    assert service.process.wait(TIMEOUT_S) == 1
    service.start_process()
    assert service.connect_client().select_export("db/epoch=3/host=old") != REPLY_ACK
    assert service.open_export("db/epoch=7/host=new").read_data(1) == b"7"


def test_unit_creates_no_store_in_an_empty_mount_point(stack, tmp_path):
    environment = {**os.environ, "STATE_DIRECTORY": str(tmp_path)}
    point_link(mount_point := tmp_path / "mount", tmp_path / "storage")
    service = BlockService(stack, mount_point)
    service.kill_process()
    service.start_process(env=environment)
    service.kill_process()
    point_link(mount_point, tmp_path / "empty")
    with run_program("qfence-blockd", "--directory", mount_point, "--listen", "127.0.0.2:0",
                     env=environment, stderr=subprocess.STDOUT) as process:
        assert "mount its file system" in read_line(process)
        assert process.wait(TIMEOUT_S) == 2
    assert list(mount_point.iterdir()) == []
    point_link(mount_point, tmp_path / "storage")
    service.start_process(env=environment)


def test_shards_with_one_state_directory_each_detect_an_empty_mount_point(stack, tmp_path):
    environment = {**os.environ, "STATE_DIRECTORY": str(tmp_path)}
    for name in ("first", "second"):
        point_link(tmp_path / name, tmp_path / f"{name}-storage")
        service = BlockService(stack, tmp_path / name)
        service.kill_process()
        service.start_process(env=environment)
        service.kill_process()
    for name in ("first", "second"):
        point_link(tmp_path / name, tmp_path / f"{name}-empty")
        with run_program("qfence-blockd", "--directory", tmp_path / name, "--listen", "127.0.0.2:0",
                         env=environment, stderr=subprocess.STDOUT) as process:
            assert "mount its file system" in read_line(process)
