"""The leader fails between `host join` and the first start of the new host."""

import shutil

import pytest


@pytest.mark.parametrize("founder_count", [1, 3])
def test_new_host_completes_the_quorum(direct_cluster, founder_count):
    direct_cluster.start_new_cluster(founder_count)
    leader_number = int(direct_cluster.get_json("status")["quorum"]["leader"].removeprefix("h"))
    new_number = founder_count + 1
    result = direct_cluster.join_host(new_number, direct_cluster.invite_host(new_number),
                                      "--set", 'watchdog_directory="absent"')
    assert result.returncode == 0, result.stderr
    direct_cluster.stop_hosts(leader_number)
    direct_cluster.start_hosts(new_number, *([1] if founder_count == 1 else []))
    direct_cluster.wait_for_hosts(*direct_cluster.daemons)
    direct_cluster.get_json("vm", "add", "db", "--memory-mib", 1024, "--vcpus", 1)
    assert direct_cluster.list_names("vm", via=new_number) == ["db"]


def test_second_join_refuses_the_state_of_the_first(direct_cluster, tmp_path):
    cluster = direct_cluster
    cluster.start_new_cluster(3)
    options = ["--set", f'state_directory="{tmp_path}/external"']
    assert cluster.join_host(4, cluster.invite_host(4), *options).returncode == 0
    cluster.get_json("host", "remove", "h4")
    shutil.rmtree(cluster.get_host_directory(4))
    token = cluster.invite_host(4)
    assert "empty it first" in cluster.join_host(4, token, *options).stderr
    assert cluster.list_names("host") == ["h1", "h2", "h3"]
    shutil.rmtree(tmp_path / "external")
    assert cluster.join_host(4, token, *options).returncode == 0
