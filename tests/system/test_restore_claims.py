"""A restored cluster's claim on the block service. test_datastores.py has that on datastores."""

import errno
import shutil
from contextlib import ExitStack

import pytest

from block_service import REPLY_ACK, BlockService
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until

RESTORED_EPOCH = 2**52 + 5 * 2**26


@pytest.mark.parametrize("mode", ["audit", "enforce"])
def test_block_service_refuses_earlier_generations_on_every_disk(tmp_path, mode):
    with ExitStack() as stack:
        service = BlockService(stack, tmp_path, "--mode", mode)
        old_writer = service.open_export("web/epoch=7/host=old")
        assert service.open_export(f"db/epoch={RESTORED_EPOCH + 9}/host=new").write_data(b"x") == 0
        assert old_writer.write_data(b"x") == errno.EPERM

        service.kill_process()
        service.start_process()
        for name in ("db/epoch=8", "web/epoch=8", f"mail/epoch={RESTORED_EPOCH - 1}"):
            assert service.connect_client().select_export(name + "/host=old") != REPLY_ACK
        service.open_export(f"web/epoch={RESTORED_EPOCH + 1}/host=new")
        service.open_export("db/epoch=1/host=backup/readonly=1")


def test_old_cluster_that_regains_power_after_a_restore_writes_nothing(start_lab, tmp_path):
    lab = start_lab(make_small_fleet(3, vm_count=3))

    def restart_hosts(directory):
        shutil.copytree(directory, lab.cluster.cluster_directory, dirs_exist_ok=True)
        del lab.cluster.client  # The next one reads the other CA certificate and token.
        lab.inject("restart", hosts=["all"])

    def get_states():
        return {vm["state"] for vm in lab.get_vms(via="r1").values()}

    assert lab.run_cli("cluster", "backup", tmp_path / "backup").returncode == 0
    lab.inject("crash", hosts=["all"])
    shutil.copytree(lab.cluster.cluster_directory, tmp_path / "old",
                    ignore=shutil.ignore_patterns("run", "state*", "*.csv", "*.jsonl", "*.log"))
    assert lab.run_cli("cluster", "restore", lab.cluster.work_directory / "cluster.toml",
                       "--backup", tmp_path / "backup", "--output", tmp_path / "restored",
                       "--old-hosts-are-stopped").returncode == 0
    for host in lab.hosts.values():
        host.state_directory.rename(tmp_path / host.name)
    restart_hosts(tmp_path / "restored")
    wait_until(lambda: get_states() == {"running"})
    lab.inject("crash", hosts=["all"])

    for host in lab.hosts.values():
        shutil.rmtree(host.state_directory)
        (tmp_path / host.name).rename(host.state_directory)
    restart_hosts(tmp_path / "old")
    wait_until(lambda: all("a restored cluster has claimed" in (vm["reason"] or "")
                           for vm in lab.get_vms(via="r1").values()), 120)
    assert all(instances[-1].epoch > 2**52 for instances in lab.stop().instances.values())
