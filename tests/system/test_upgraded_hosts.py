"""After a rolling upgrade, watchdogs and supervisors of both releases run side by side."""

from libvirt_guests import find_pids, run_virsh, wait_for_state
from previous_release import use_previous_release
from qfence_lab.evidence import NS_PER_S
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until
from test_datastores import run_checked
from test_running_domain import get_stored_xml, start_guest, take_snapshot, wait_for_write

LEASE_MS = 20_000  # A rebooted host rejoins after this time.
SHORT_LEASE_S = 11.5


def upgrade_daemons(lab):
    for host in lab.hosts:
        lab.inject("crash", hosts=[host], target="daemon")
        lab.inject("restart", hosts=[host])
        wait_until(lambda: lab.send_request("GET", "/readyz", via=host).is_ok)
    wait_until(lambda: lab.get_json("/v1/status")["feature_version"]["current"] == 3)


def upgrade_empty_host(lab, host):
    """Reboots it, which starts this build's watchdog."""
    incarnation = lab.get_hosts()[host]["incarnation"]
    lab.inject("shutdown", hosts=[host])
    wait_until(lambda: not lab.hosts[host].get_processes())
    lab.inject("restart", hosts=[host])
    wait_until(lambda: (record := lab.get_hosts(host)[host])["state"] == "online"
               and record["incarnation"] > incarnation)


def list_short_lease_hosts(lab):
    return [name for name, host in lab.get_hosts().items() if host["failover"]["lease"] == "short"]


def test_short_lease_needs_a_delay_and_the_new_watchdog(start_lab):
    document = make_small_fleet(vm_count=4, lease_ms=LEASE_MS)
    document["vms"][0]["initial_hosts"] = ["r1", "r2", "r3", "r4"]
    with use_previous_release():
        lab = start_lab(document)
    vms = lab.get_vms()
    upgrade_daemons(lab)
    lab.inject("crash_storage", for_s=0.1)
    upgrade_empty_host(lab, "r5-h1")
    assert {host["failover"]["long_lease"]["cause"] for host in lab.get_hosts().values()} == {
        "no_failover_delay"}

    run_checked(lab, "cluster", "set", "failover_delay_ms=10000")
    run_checked(lab, "vm", "add", "db", "--memory-mib", 16, "--vcpus", 1,
                "--initial-hosts", "r5-h1", "--wait")
    assert wait_until(lambda: list_short_lease_hosts(lab)) == ["r5-h1"]
    fault = lab.inject("crash", hosts=["r5-h1"], silent=True)
    wait_until(lambda: (vm := lab.get_vms("r1")["db"])["host"] != "r5-h1"
               and vm["state"] == "running")
    assert not list_short_lease_hosts(lab)
    assert all(lab.get_vms("r1")[name]["epoch"] == vm["epoch"] for name, vm in vms.items())

    evidence = lab.stop()
    # The checker has verified that db did not start before that deadline.
    lease_s = (evidence.leases["r5-h1"][-1].deadline_ns - fault["applied_ns"]) / NS_PER_S
    assert lease_s <= SHORT_LEASE_S


def test_guests_of_the_previous_release_follow_a_snapshot_and_migrate(start_lab):
    document = make_small_fleet(3, vm_count=1, hypervisor="libvirt", lease_ms=LEASE_MS)
    document["vms"][0]["initial_hosts"] = ["r1"]
    with use_previous_release():
        lab = start_lab(document)
        _, base = start_guest(lab)
    pids = find_pids(lab, "db")
    run_virsh(lab, "r1-h1", "backup-begin db /dev/stdin", xml=f"""<domainbackup mode='pull'>
        <server transport='unix' socket='{base}.socket'/></domainbackup>""")
    upgrade_daemons(lab)
    upgrade_empty_host(lab, "r2-h1")

    run_virsh(lab, "r1-h1", "domjobabort", "db")  # It fails unless the backup has continued.
    lab.inject("crash", hosts=["r1"], target="daemon")
    take_snapshot(lab, overlay := base.with_suffix(".snap"))
    wait_until(lambda: run_virsh(lab, "r1-h1", "domstate", "db") == ["paused"])
    lab.inject("restart", hosts=["r1"])
    wait_until(lambda: str(overlay) in get_stored_xml(lab))
    wait_for_write(overlay)
    assert find_pids(lab, "db") == pids

    for host in ("r2-h1", "r3-h1"):
        run_checked(lab, "vm", "migrate", "vm-1", "--to", host, "--wait")
        assert wait_for_state(lab, "vm-1", "running")["host"] == host
        wait_for_write(lab.cluster.block_service.get_image_path("vm-1"))
