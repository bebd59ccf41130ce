"""The leader fails between `host join` and the first start of the new host."""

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
