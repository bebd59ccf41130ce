"""Scenarios for each lab action and key, and for the failures that the manual names."""

from qfence_lab.fleet import make_event, make_fleet, make_small_fleet

TARGETS = ("host", "daemon", "watchdog")


def make_load(for_s, **arguments):
    return make_event(0, "load", for_s=for_s, **{"rate_per_s": 20, "zipf": 1.1} | arguments)


def make_reads(for_s, vms, **arguments):
    return [make_event(0, "poll", path=f"/v1/vms/{vm}", for_s=for_s,
                       **{"client_count": 2, "interval_ms": 100} | arguments) for vm in vms]


def make_request(at_s, op, vm, via, **arguments):
    return make_event(at_s, "request", op=op, vm=vm, via=via, **arguments)


def make_scenario(*events, fleet=None, settle_s=18):
    """The default fleet is eight hosts in four racks, and a witness."""
    last_s = max(event["at_s"] + event.get("for_s", 0) for event in events
                 if event["action"] not in ("load", "poll"))
    return (fleet or make_small_fleet(4, 2, 40, witness=True)) | {
        "events": list(events), "duration_s": last_s + settle_s}


def make_process_scenarios():
    for target in TARGETS:
        yield f"crash-{target}", make_scenario(
            make_load(15), make_event(2, "crash", hosts=["leader-rack"], target=target))
        yield f"short-pause-{target}", make_scenario(
            make_load(15), make_event(1, "pause", hosts=["leader"], target=target, for_s=5),
            make_event(10, "pause", hosts=["all"], target=target, for_s=4))
        yield f"long-pause-{target}", make_scenario(
            make_load(20), make_event(2, "pause", hosts=["leader"], target=target, for_s=14))
        yield f"restart-offsets-{target}", make_scenario(
            make_load(15), make_event(1, "crash", hosts=["r1"], target=target),
            *(make_event(1 + offset_s, "restart", hosts=[f"r1-h{index + 1}"])
              for index, offset_s in enumerate((0, 3, 6.7, 7.3, 8, 8.5))),
            fleet=make_small_fleet(3, 6, 90))
    # From the longest tolerated blackout to beyond the deadline.
    for name, lease_s, pauses_s in (("", 8, (6, 6.5, 6.7, 6.9, 7.2, 9)),
                                    ("default-lease-", 45, (36, 37, 38, 39, 40, 47))):
        yield f"{name}offsets-pause-watchdog", make_scenario(make_load(2 * lease_s), *(
            make_event(1 + 0.37 * index, "pause", hosts=[f"r1-h{index + 1}"], target="watchdog",
                       for_s=for_s) for index, for_s in enumerate(pauses_s)),
            fleet=make_small_fleet(3, 6, 90, lease_ms=1000 * lease_s, failover_delay_ms=0),
            settle_s=lease_s + 10)
    yield "crash-watchdog-of-paused-daemon", make_scenario(
        make_event(1, "pause", hosts=["r1"], target="daemon", for_s=12),
        make_event(1, "crash", hosts=["r1"], target="watchdog"))
    yield "restart-all-daemons", make_scenario(make_load(15), *(
        event for at_s in (1, 7, 13) for event in (
            make_event(at_s, "crash", hosts=["all"], target="daemon"),
            make_event(at_s + 1, "restart", hosts=["all"]))))
    yield "restart-daemon-in-bare-majority", make_scenario(
        make_event(1, "crash", hosts=["r1", "r2"]),
        make_event(13, "crash", hosts=["leader"], target="daemon"),
        make_event(14, "restart", hosts=["r3", "r4"]))
    yield "repeated-kill-vm", make_scenario(
        *(make_event(1 + 2 * index, "kill_vm", vms=["vm-1", "vm-2"]) for index in range(12)),
        settle_s=35)
    # The Join of the first reboot still waits on the leader when its watchdog is gone.
    yield "second-reboot-before-fence", make_scenario(
        make_load(20), make_event(1, "crash", hosts=["r1"]), make_event(2, "restart", hosts=["r1"]),
        make_event(7.8, "crash", hosts=["r1"]),
        *(make_event(8.8 + 0.1 * index, "restart", hosts=[f"r1-h{index + 1}"])
          for index in range(6)), fleet=make_small_fleet(3, 6, 90))
    yield "second-failure", make_scenario(
        make_load(20), make_event(1, "crash", hosts=["r1"]), make_event(9.4, "crash", hosts=["r2"]))
    yield "leader-failure-in-recovery", make_scenario(
        make_load(20), make_event(1, "partition", hosts=["leader-rack"]),
        make_event(8.8, "crash", hosts=["leader"]))


def make_disk_scenarios():
    for disk in ("keep", "empty", "stale"):
        yield f"cold-start-{disk}", make_scenario(
            make_load(20), make_event(5, "crash", hosts=["all"]),
            make_event(6, "restart", hosts=["r1"], disk=disk),
            make_event(7, "restart", hosts=["all"]), settle_s=25)
        yield f"daemon-disk-{disk}", make_scenario(
            make_load(15), make_event(4, "crash", hosts=["leader-rack"], target="daemon"),
            make_event(5, "restart", hosts=["all"], disk=disk))
        # Only r1 to r3 store the request. Then r3 loses it, and is connected to r4 and r5.
        yield f"forgotten-request-{disk}", make_scenario(
            make_event(1, "partition", hosts=["r4", "r5"], for_s=5),
            make_request(4, "disable", "vm-1", "r1-h1"), make_event(5, "crash", hosts=["r3"]),
            make_event(5.5, "partition", hosts=["r1", "r2"], for_s=12),
            make_event(6, "restart", hosts=["r3"], disk=disk),
            make_request(12, "disable", "vm-2", "r4-h1"), fleet=make_small_fleet(), settle_s=25)
    yield "cold-start-without-rack", make_scenario(
        make_load(20), make_event(3, "crash", hosts=["all"]),
        make_event(5, "restart", hosts=["r1", "r2", "r3", "witness"]), settle_s=40)
    # The blackout makes r1 the leader. Later only the witness grants r2 the longer lease, and its
    # daemon is killed before it has stored that setting.
    yield "forgotten-longer-lease", make_scenario(
        make_load(30), make_event(0, "blackout", hosts=["r2"], for_s=4),
        make_event(8, "disk_fault", hosts=["witness"], mode="stall", delay_ms=5000, for_s=4),
        make_event(8.3, "set", lease_ms=20000, via="r1"),
        make_event(9, "partition", hosts=["r1"], peers=["r2"]),
        make_event(11.9, "crash", hosts=["r2"]),
        make_event(11.9, "crash", hosts=["witness"], target="daemon"),
        make_event(12, "restart", hosts=["witness"]),
        fleet=make_small_fleet(2, witness=True), settle_s=30)
    yield "rolling-empty-disks", make_scenario(make_load(35), *(
        event for index, rack in enumerate(("r1", "r2", "witness", "r3", "r4")) for event in (
            make_event(1 + 7 * index, "crash", hosts=[rack]),
            make_event(2 + 7 * index, "restart", hosts=[rack], disk="empty"))))


def make_network_scenarios():
    others = ["r2", "r3", "r4", "witness"]
    for name, action, arguments in (
            ("receive-only", "partition", {"hosts": ["leader-rack"], "one_way": True}),
            ("send-only", "partition", {"hosts": others, "peers": ["r1"], "one_way": True}),
            ("partial-partition", "partition", {"hosts": ["leader"], "peers": ["r1", "r2"]}),
            ("cut-with-storage", "partition", {"hosts": ["r1"], "storage": True, "for_s": 12}),
            ("storage-cut", "partition", {"hosts": ["r1"], "peers": [], "storage": True,
                                          "for_s": 45}),
            ("path-failover", "partition", {"hosts": ["r1"], "peers": [], "storage": True,
                                            "for_s": 20}),
            ("storage-cut-all", "partition", {"hosts": ["all"], "peers": [], "storage": True,
                                              "for_s": 45}),
            ("long-blackout", "blackout", {"hosts": ["all"], "for_s": 12}),
            ("delay", "degrade", {"hosts": ["all"], "delay_ms": 1500, "for_s": 20}),
            ("jitter-and-loss", "degrade", {"hosts": ["all"], "delay_ms": 300, "jitter_ms": 400,
                                            "loss_percent": 30, "for_s": 20}),
            ("saturation", "saturate", {"hosts": ["leader-rack"], "link_mbit_s": 1000,
                                        "buffer_ms": 2000, "for_s": 20})):
        yield name, make_scenario(make_load(15), make_event(2, action, **arguments))
    stall = make_event(2, "blackout", hosts=["all"], for_s=15)
    yield "stall-with-late-rack", make_scenario(
        make_load(45), stall, make_event(2, "blackout", hosts=["r1"], for_s=35))
    yield "stall-with-storage", make_scenario(
        make_load(45), stall,
        make_event(1.5, "partition", hosts=["all"], peers=[], storage=True, for_s=20))
    yield "stall-with-dead-rack", make_scenario(
        make_load(45), stall, make_event(10, "crash", hosts=["r1"]), settle_s=37)
    yield "stall-with-restarted-daemons", make_scenario(
        make_load(30), stall, make_event(10, "crash", hosts=["all"], target="daemon"),
        make_event(16, "restart", hosts=["all"]))
    yield "repeated-blackouts", make_scenario(make_load(35), *(
        make_event(1 + 9.13 * index, "blackout", hosts=[selector], for_s=6)
        for index, selector in enumerate(("all", "leader", "leader-rack", "all"))))
    yield "ring", make_scenario(make_load(15), *(
        make_event(1, "partition", hosts=[f"r{index + 1}"], peers=[f"r{(index + 2) % 5 + 1}"])
        for index in range(5)), make_event(8, "kill_vm", vms=["vm-9", "vm-10"]),
        fleet=make_small_fleet())
    yield "heal-offsets", make_scenario(make_load(15), *(
        make_event(1, "partition", hosts=[f"r1-h{index + 1}"], for_s=for_s)
        for index, for_s in enumerate((6.4, 6.8, 7.2, 7.6, 8, 8.4))),
        fleet=make_small_fleet(3, 6, 90))
    # The delay keeps grants in transit, so the paused daemons read them only after the cut.
    for mode in ("all_to_all", "aggregated"):
        yield f"minority-after-pause-{mode}", make_scenario(
            make_load(20, via=["r1"]),
            make_event(0, "degrade", hosts=["r1"], delay_ms=300, for_s=3),
            make_event(3, "pause", hosts=["r1"], target="daemon", for_s=6.5),
            make_event(8, "blackout", hosts=["r1"], for_s=14),
            fleet=make_small_fleet(4, 4, 40, witness=True, renewal_mode=mode))
    yield "minority-requests", make_scenario(
        make_load(25, via=["r1", "r2"]), make_event(2, "partition", hosts=["r1", "r2"]),
        make_request(2, "disable", "vm-40", "r1-h1"), make_request(6, "disable", "vm-39", "r2"),
        make_request(6, "disable", "vm-38", "witness"), make_event(18, "heal"))


def make_combined_scenarios():
    storage_cut = {"peers": [], "storage": True}
    every_vm = [f"vm-{index + 1}" for index in range(40)]
    for name, action, arguments in (
            ("delay", "degrade", {"hosts": ["all"], "delay_ms": 1000, "jitter_ms": 500}),
            ("loss", "degrade", {"hosts": ["all"], "delay_ms": 200, "loss_percent": 20}),
            ("saturation", "saturate", {"hosts": ["r2", "r3"], "link_mbit_s": 100,
                                        "buffer_ms": 1000}),
            ("storage-cut", "partition", {"hosts": ["r2"], **storage_cut}),
            ("partial-partition", "partition", {"hosts": ["r2"], "peers": ["r3"]})):
        fault = make_event(1, action, for_s=30, **arguments)
        yield f"crash-during-{name}", make_scenario(
            make_load(25, rate_per_s=5), fault, make_event(6, "crash", hosts=["r1"]))
        yield f"kill-vm-during-{name}", make_scenario(fault, make_event(6, "kill_vm", vms=every_vm))
    yield "kill-vm-without-daemon", make_scenario(
        make_event(1, "crash", hosts=["r1"], target="daemon"),
        make_event(1, "pause", hosts=["r2"], target="watchdog", for_s=3),
        make_event(2, "kill_vm", vms=every_vm), make_event(3, "restart", hosts=["all"]))
    yield "witness-as-only-relay", make_scenario(
        make_load(25), make_event(1, "partition", hosts=["r1", "r2"], peers=["r3", "r4"]),
        make_event(10, "pause", hosts=["leader"], target="daemon", for_s=3))
    yield "flapping-host", make_scenario(make_load(40), *(
        make_event(1 + 11 * index, "blackout", hosts=["r1-h1"], for_s=9) for index in range(4)),
        fleet=make_small_fleet(3, 1, 48))


def make_small_cluster_scenarios():
    yield "one-host", make_scenario(
        make_load(15), make_event(2, "crash", hosts=["all"]),
        make_event(3, "restart", hosts=["all"]), fleet=make_small_fleet(1))
    yield "two-hosts-and-witness", make_scenario(
        make_load(30), make_event(2, "crash", hosts=["leader"]),
        make_event(14, "restart", hosts=["all"], disk="empty"),
        make_event(20, "crash", hosts=["leader"]), fleet=make_small_fleet(2, witness=True))
    yield "three-hosts-lose-majority", make_scenario(
        make_load(25), make_event(2, "crash", hosts=["r1", "r2"]),
        make_event(14, "restart", hosts=["all"]), fleet=make_small_fleet(3))
    yield "even-split-without-witness", make_scenario(
        make_load(25), make_event(2, "partition", hosts=["r1", "r2"], for_s=15),
        fleet=make_small_fleet(4))
    yield "five-hosts-lose-two-disks", make_scenario(
        make_load(30), make_event(4, "crash", hosts=["r1", "r2"]),
        make_event(5, "restart", hosts=["r1"], disk="empty"),
        make_event(5, "restart", hosts=["r2"], disk="stale"),
        make_event(10, "crash", hosts=["r3", "r4"]), fleet=make_small_fleet())


def make_default_lease_scenarios():
    fleet = make_small_fleet(4, 2, 40, witness=True, lease_ms=None)
    yield "default-lease-blackout", make_scenario(
        make_load(50), make_event(2, "blackout", hosts=["all"], for_s=38), fleet=fleet, settle_s=55)
    yield "default-lease-host-blackouts", make_scenario(
        make_load(50), make_event(13, "pause", hosts=["witness"], for_s=12),
        *(make_event(15, "blackout", hosts=[f"r{index + 1}-h1"], for_s=for_s)
          for index, for_s in enumerate((11, 20, 38))), fleet=fleet, settle_s=55)
    yield "default-lease-congestion", make_scenario(
        make_event(1, "degrade", hosts=["all"], delay_ms=5000, loss_percent=30, for_s=70),
        fleet=fleet, settle_s=55)
    yield "default-lease-second-failure", make_scenario(
        make_event(21, "crash", hosts=["r1"]), make_event(67, "crash", hosts=["r2"]),
        fleet=fleet | {"vms": [fleet["vms"][0] | {"boot_ms": 20000}]}, settle_s=76)


def make_shortage_fleet():
    """Six hosts that are 92% full, with the VMs of each priority spread over all of them."""
    return make_small_fleet(3, 2) | {"vms": [
        {"name": name, "count": count, "memory_mib": memory_mib, "vcpus": vcpus,
         "priority": priority, "boot_ms": 300, "initial_hosts": ["r1", "r2", "r3"]}
        for name, count, memory_mib, vcpus, priority in (
            ("low", 30, 1024, 1, 100), ("high", 6, 1024, 6, 900), ("medium", 24, 1024, 2, 500),
            ("large", 6, 4864, 4, 700))]}


def make_preemption_scenario():
    """Of the VMs of r1, `high` fits once `mobile` has migrated, and `next` only in place of `low`.
    The relocation then finds `low` queued."""
    return make_scenario(
        make_event(0, "crash", hosts=["r1"]), make_request(13, "relocate", "low-1", "r2"),
        settle_s=12, fleet=make_small_fleet(4, witness=True, preemption=True) | {"vms": [
            {"name": name, "count": 1, "memory_mib": 1024 * memory_gib, "vcpus": 1,
             "priority": priority, "live_migration": name == "mobile", "initial_hosts": [rack]}
            for name, memory_gib, priority, rack in (
                ("high", 8, 900, "r1"), ("next", 7, 800, "r1"), ("mobile", 4, 1000, "r2"),
                ("fixed", 8, 1000, "r2"), ("large", 12, 1000, "r3"), ("low", 6, 100, "r4"),
                ("other", 8, 1000, "r4"))]})


def make_placement_scenarios():
    yield "shortage", make_scenario(
        make_event(1, "crash", hosts=["r1-h1"]), make_event(2.5, "crash", hosts=["r1-h2"]),
        fleet=make_shortage_fleet())
    yield "shortage-with-preemption", make_preemption_scenario()
    yield "shortage-with-freed-capacity", make_scenario(
        make_event(1, "partition", hosts=["r1"]), make_request(13, "disable", "large-3", "r2"),
        make_request(14, "disable", "low-4", "r2"), make_request(16, "enable", "low-4", "r3"),
        fleet=make_shortage_fleet())
    yield "shortage-under-load", make_scenario(
        make_load(18), make_event(1, "partition", hosts=["r1"]), fleet=make_shortage_fleet(),
        settle_s=27)
    yield "shortage-until-rejoin", make_scenario(
        make_event(1, "partition", hosts=["r1"], for_s=13), fleet=make_shortage_fleet())
    yield "requests-in-recovery", make_scenario(
        make_event(1, "partition", hosts=["r1"]),
        make_request(1.1, "relocate", "low-3", "r2", to="r1-h1"),
        make_request(4, "disable", "high-1", "r2"),
        make_request(4, "relocate", "high-2", "r2", to="r3-h1"),
        make_request(5, "relocate", "high-1", "r2"),
        make_request(12, "relocate", "low-4", "r2", to="r1-h2"),
        make_request(12, "relocate", "large-3", "r2", to="r3-h2"), fleet=make_shortage_fleet())


def make_full_size_scenarios():
    yield "full-even-split", make_scenario(
        make_load(15, rate_per_s=100, vms=["dev"]), make_event(2, "partition", hosts=["r1", "r2"]),
        fleet=make_fleet())
    yield "full-blackout-and-relay", make_scenario(
        make_load(25, rate_per_s=100), make_event(1, "blackout", hosts=["all"], for_s=6),
        make_event(12, "partition", hosts=["r1", "r2"], peers=["r3", "r4"]), fleet=make_fleet())
    yield "full-saturated-leader", make_scenario(
        make_load(40, rate_per_s=100),
        make_event(1, "saturate", hosts=["leader"], link_mbit_s=1000, buffer_ms=1000, for_s=40),
        make_event(10, "crash", hosts=["r1-h1", "r2-h1"]), fleet=make_fleet())
    yield "full-leader-crashes", make_scenario(
        make_load(30, rate_per_s=100),
        *(make_event(1 + 6 * index, "crash", hosts=["leader"]) for index in range(5)),
        fleet=make_fleet())
    yield "full-rack-fails-twice", make_scenario(
        make_load(25, rate_per_s=100), make_event(1, "partition", hosts=["r1"], for_s=8.6),
        make_event(9.5, "crash", hosts=["r2-h1"]), make_event(12, "crash", hosts=["r1"]),
        fleet=make_fleet())
    yield "full-cold-start", make_scenario(
        make_load(20, rate_per_s=100), make_event(3, "crash", hosts=["all"]),
        make_event(5, "restart", hosts=["r1"], disk="stale"),
        make_event(5, "restart", hosts=["all"]), fleet=make_fleet(), settle_s=25)


def make_directed_scenarios():
    return dict([*make_default_lease_scenarios(),
                 *make_process_scenarios(), *make_disk_scenarios(), *make_network_scenarios(),
                 *make_combined_scenarios(), *make_small_cluster_scenarios(),
                 *make_placement_scenarios(), *make_full_size_scenarios()])
