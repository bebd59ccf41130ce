"""Recoveries whose boots compete for rate-limited storage."""

import json

from libvirt_guests import run_virsh
from qfence_lab.boot_storm import read_boot_times
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until
from vm_processes import read_instances

APPS = [f"app-{number}" for number in range(1, 7)]
DATABASES = ["db-1", "db-2"]


def start_storm(start_lab, hypervisor="simvm", byte_rate=60_000_000, **cluster):
    """Crashes the host of DATABASES, which have the top priority, and of APPS."""
    stride = 10 if hypervisor == "simvm" else 1
    document = make_small_fleet(5 if hypervisor == "simvm" else 3, hypervisor=hypervisor, **cluster)
    group = {"memory_mib": 16, "vcpus": 1, "initial_hosts": ["r1"], "boot_load": "clean",
             "boot_load_stride": stride}
    document["vms"] = [group | {"name": "app", "count": len(APPS)},
                       group | {"name": "db", "count": len(DATABASES), "priority": 900}]
    document["storage"] = {"queue_order": "fifo", "max_bytes_per_s": byte_rate // stride}
    lab = start_lab(document)
    # Only a guest that has written replays the boot at its next start.
    wait_until(lambda: all(any(lab.cluster.block_service.get_image_path(name).read_bytes()[
        4096 * (hypervisor == "libvirt"):][:512]) for name in APPS + DATABASES))
    lab.inject("crash", hosts=["r1"])
    return lab


def list_throttled_vms(lab):
    return [name for name, vm in lab.get_vms(via="r2").items()
            if "boot admission" in (vm["reason"] or "")]


def list_booted_stand_ins(lab):
    """A stand-in's second record follows its boot load."""
    return {name for name in APPS + DATABASES for instance in read_instances(lab, name)[1:]
            if len(instance.write_times_ns) > 1}


def stop_and_list_in_ready_order(lab):
    times = read_boot_times(lab.stop())[1]
    return sorted(times, key=lambda name: times[name].ready_s)


def test_top_priority_is_ready_first_also_after_leader_change_and_daemon_restarts(start_lab):
    lab = start_storm(start_lab, byte_rate=40_000_000)
    wait_until(lambda: len(list_throttled_vms(lab)) >= 4)
    assert set(list_throttled_vms(lab)) <= set(APPS)
    assert lab.get_json("/v1/status")["throttled_boot_count"] >= 4
    survivors = ["r2", "r3", "r4", "r5"]
    lab.inject("crash", hosts=survivors, target="daemon")
    lab.inject("restart", hosts=survivors)

    def have_databases_booted():
        have_booted = list_booted_stand_ins(lab) >= set(DATABASES)
        assert list_throttled_vms(lab)
        return have_booted
    wait_until(have_databases_booted)
    assert not list_booted_stand_ins(lab) & set(APPS)
    wait_until(lambda: list_booted_stand_ins(lab) >= set(APPS))
    wait_until(lambda: not list_throttled_vms(lab))
    assert set(stop_and_list_in_ready_order(lab)[:2]) == set(DATABASES)


def test_hard_limit_is_reported_and_ends_when_it_is_removed(start_lab):
    lab = start_storm(start_lab, byte_rate=20_000_000, max_boots_per_datastore=1,
                      boot_admission=False)
    wait_until(lambda: len(list_throttled_vms(lab)) == 7)
    assert "max_boots_per_datastore=1 is a hard limit" in lab.run_cli("status").stdout
    assert lab.run_cli("cluster", "set", "max_boots_per_datastore=0").returncode == 0
    wait_until(lambda: not list_throttled_vms(lab))
    assert not list_booted_stand_ins(lab) & set(APPS)


def test_qemu_guests_boot_by_priority_and_keep_no_throttle(start_lab):
    lab = start_storm(start_lab, "libvirt")

    def list_request_limits(name):
        reply = run_virsh(lab, lab.get_vms()[name]["host"], "qemu-monitor-command", name,
                          '{"execute": "query-block"}')
        return [device["inserted"]["iops"] for device in json.loads("".join(reply))["return"]]
    name = wait_until(lambda: [name for name in list_throttled_vms(lab)
                               if list_request_limits(name) == [4]])[0]
    assert "<iotune>" not in run_virsh(lab, lab.get_vms()[name]["host"], "dumpxml", name)
    wait_until(lambda: not any(any(list_request_limits(name)) for name in APPS + DATABASES))
    order = stop_and_list_in_ready_order(lab)
    assert len(order) == 8 and set(order[:2]) == set(DATABASES)
