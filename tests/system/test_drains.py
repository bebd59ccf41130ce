"""Which drains are refused, and how a drain makes room and orders its stops."""

from qfence_lab.fleet import make_small_fleet


def make_vms(name, count, memory_mib=1024, **fields):
    return {"name": name, "count": count, "memory_mib": memory_mib, "vcpus": 1,
            "write_interval_ms": 100, "initial_hosts": ["all"], **fields}


def get_hosts_by_vm(lab):
    return {name: vm["host"] for name, vm in lab.get_vms().items()}


def test_drain_is_refused_without_capacity_or_majority(start_lab):
    lab = start_lab(make_small_fleet(5) | {"vms": [make_vms("vm", 13, 4096, live_migration=True)]})
    assert lab.run_cli("host", "drain", "r1", "--wait").returncode == 0
    placement = get_hosts_by_vm(lab)
    for options in ([], ["--dry-run"]):
        for racks, expected_text in ((["r2"], "the drain cannot finish"),
                                     (["r2", "r3"], "the majority needs these hosts")):
            result = lab.run_cli("host", "drain", *racks, *options)
            assert result.returncode == 1 and expected_text in result.stderr, result
            assert "--force" in result.stderr
    assert lab.send_request("POST", "/v1/hosts/r2-h1/drain", via="r4").status == 409
    assert get_hosts_by_vm(lab) == placement

    result = lab.run_cli("host", "drain", "r2", "--force", "--wait")
    assert result.returncode == 4 and "1 VM cannot move" in result.stderr


def test_drain_makes_room_by_migrating_other_vms(start_lab):
    lab = start_lab(make_small_fleet(4) | {"vms": [
        make_vms(name, count, memory_mib, live_migration=True) for name, count, memory_mib
        in (("large", 4, 6144), ("medium", 4, 3072), ("small", 8, 1024))]})
    result = lab.run_cli("host", "drain", "r1", "--wait")
    assert result.returncode == 0, result
    assert "r1-h1" not in get_hosts_by_vm(lab).values()
    events = lab.get_json("/v1/events")["events"]
    assert any("displaced" in event for event in events)
    assert not any(event["event"] == "stopping" for event in events)


def test_drain_stops_a_vm_only_when_it_may_start(start_lab):
    lab = start_lab(make_small_fleet(3) | {"vms": [
        make_vms("vm", 8, boot_ms=500, live_migration=False, initial_hosts=["r1"])]})
    revision = lab.inject("set", max_starts_per_cluster=2)["revision"]
    assert lab.run_cli("host", "drain", "r1", "--wait").returncode == 0
    down_vms, peak_count = set(), 0
    for event in lab.get_json(f"/v1/events?after={revision}")["events"]:
        if event["event"] == "stopping":
            down_vms.add(event["vm"])
        elif event["event"] == "ready":
            down_vms.discard(event["vm"])
        peak_count = max(peak_count, len(down_vms))
    assert peak_count == 2


def test_one_restore_ends_a_series_of_drains_or_names_the_full_host(start_lab):
    lab = start_lab(make_small_fleet(4) | {"vms": [make_vms("vm", 12, live_migration=True)]})
    placement, racks = get_hosts_by_vm(lab), ["r1", "r2", "r3", "r4"]
    for rack in racks:
        assert lab.run_cli("host", "drain", rack, "--wait").returncode == 0
        assert lab.run_cli("host", "undrain", rack).returncode == 0
    assert lab.run_cli("host", "undrain", *racks, "--restore", "--wait").returncode == 0
    assert get_hosts_by_vm(lab) == placement

    assert lab.run_cli("host", "drain", "r1", "--wait").returncode == 0
    assert lab.run_cli("host", "undrain", "r1").returncode == 0
    assert lab.run_cli("vm", "add", "large", "--memory-mib", 16384, "--vcpus", 1,
                       "--wait").returncode == 0
    result = lab.run_cli("host", "undrain", "r1", "--restore", "--wait")
    assert result.returncode == 4 and "no capacity on its original host r1-h1" in result.stderr
