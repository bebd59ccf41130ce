"""Faults of the second barrier on datastores."""

from ..network import STORAGE_NETWORKS, connect_links
from ..system import wait_until
from ..testbed import Testbed
from .runner import define_scenario


@define_scenario("registration-with-path-down", storage="iscsi")
def _register_with_path_down(testbed: Testbed) -> None:
    """a host rejoins with one iSCSI path down, runs a VM, and registers the path when it returns"""
    host = testbed.choose_host()
    name = next(name for name, vm in testbed.get_vms().items() if vm["host"] == host.name)

    def count_keys() -> int:
        return host.run_script(f"sg_persist -n -k /dev/mapper/{name}").count("    0x")

    with testbed.expect_failover(host):
        testbed.partition_hosts([host], ["cluster", "storage2"])
    with testbed.record_fault("heal", [host]):
        connect_links(["cluster"], [host.index])
    testbed.wait_for_hosts()
    path_count = len(STORAGE_NETWORKS) * len(testbed.hosts)
    wait_until(lambda: count_keys() == path_count - 1, "only the working path is registered")
    testbed.migrate_vm(name, host)
    testbed.heal_hosts([host])
    wait_until(lambda: count_keys() == path_count, "the returned path is registered")
    wait_until(lambda: "failed" not in host.run_script("multipath -l"), "each path is active")
    wait_until(lambda: not testbed.query_qfence("datastore", "show", name)["unprotected_vms"],
               f"{name} has a second barrier")
    testbed.wait_for_writes()


@define_scenario("fence-without-answer")
def _fence_without_answer(testbed: Testbed) -> None:
    """a host loses its power while the storage is unreachable, so its fence stays unconfirmed"""
    host = testbed.choose_host()
    survivors = [other for other in testbed.hosts if other != host]

    def is_reported() -> bool:
        return any(f"the fence of {host.name} is unconfirmed" in warning
                   for warning in testbed.query_qfence("status")["warnings"])

    with testbed.expect_failover(host):
        testbed.cut_power([host])
        testbed.black_out_hosts(survivors, STORAGE_NETWORKS)
        wait_until(is_reported, "the status reports the fence")
        testbed.heal_hosts(survivors)
    wait_until(lambda: not is_reported(), "the fence is confirmed")


@define_scenario("datastore-test")
def _test_datastores(testbed: Testbed) -> None:
    """`qfence datastore test` passes on a drained host, which then takes a VM again"""
    host = testbed.choose_host()
    name = next(name for name, vm in testbed.get_vms().items() if vm["host"] == host.name)
    with testbed.record_fault("request", [host], op="drain"):
        testbed.run_qfence("host", "drain", host.name, "--wait")
    for datastore in testbed.query_qfence("datastore", "list")["datastores"]:
        host.run_script(f"qfence datastore test {datastore['name']}")
    testbed.run_qfence("host", "undrain", host.name)
    testbed.migrate_vm(name, host)
