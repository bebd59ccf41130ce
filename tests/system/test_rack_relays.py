"""The log of a cluster that is large enough to have a relay in each rack."""

import os

import pytest

from qfence_lab.fleet import make_small_fleet
from qfence_lab.limits import count_cores
from qfence_lab.live import wait_until

pytestmark = pytest.mark.large_lab

RACKS = ("r1", "r2", "r3", "r4")
# Relays start above 100 voters. Fewer than 8 cores cannot run so many within a relay's timeout.
HOSTS_PER_RACK, DAEMON_OPTIONS = (
    (26, {}) if count_cores() >= 8 else (6, {"rack_relay_min_voters": 24}))


def list_followers(lab, rack):
    return [host for host in lab.resolve_selector(rack) if host != lab.get_leader()]


def count_descriptors(lab, host):
    return len(os.listdir(f"/proc/{lab.hosts[host].daemon.pid}/fd"))


def list_relays(lab, rack):
    """A relay has a stream to each follower of its rack, and the other followers do not. The leader
    replaces a relay that stalls, which then keeps its streams and is listed too."""
    counts = {host: count_descriptors(lab, host) for host in list_followers(lab, rack)}
    return [host for host in counts if counts[host] > min(counts.values()) + HOSTS_PER_RACK // 2]


def start_lab_with_relays(start_lab):
    lab = start_lab(make_small_fleet(len(RACKS), HOSTS_PER_RACK, vm_count=40)
                    | {"daemon": DAEMON_OPTIONS})
    wait_until(lambda: all(list_relays(lab, rack) for rack in RACKS))
    return lab


def test_requests_survive_the_loss_of_every_relay(start_lab):
    lab = start_lab_with_relays(start_lab)
    relays = [host for rack in RACKS for host in list_relays(lab, rack)]
    lab.inject("crash", hosts=relays)
    for rack in RACKS:
        # This entry is too large for a datagram.
        vms = [{"name": f"{rack}-{index * 7919}", "memory_mib": 1 + index, "vcpus": 1,
                "enabled": False} for index in range(1000)]
        via = next(host for host in list_followers(lab, rack) if host not in relays)
        assert lab.send_request("POST", "/v1/vms/apply", {"vms": vms}, via=via).is_ok
    wait_until(lambda: all(lab.get_hosts()[relay]["state"] == "fenced" for relay in relays))
    assert lab.stop().get_fenced_hosts() == set(relays)


def test_rack_with_empty_disks_catches_up(start_lab):
    lab = start_lab_with_relays(start_lab)
    rack = next(rack for rack in RACKS if lab.get_leader() not in lab.resolve_selector(rack))
    lab.inject("crash", hosts=[rack])
    assert lab.inject("request", op="disable", vm="vm-1", via="leader")["result"] == "ok"
    lab.inject("restart", hosts=[rack], disk="empty")
    for host in lab.resolve_selector(rack):
        assert not lab.get_vms(via=host)["vm-1"]["enabled"]
