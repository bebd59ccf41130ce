"""Dense random faults on the full fleet, under Zipf load and in audit mode."""

import random

from qfence_lab.fleet import make_event, make_fleet

from .directed_scenarios import make_reads

RACKS = ("r1", "r2", "r3", "r4")
ACTION_WEIGHTS = {"crash": 6, "pause": 4, "partition": 5, "blackout": 2, "degrade": 1,
                  "saturate": 1, "kill_vm": 1}
# The weights of the sets of hosts that a fault affects.
SCOPE_WEIGHTS = {
    "hosts": {"host": 8, "hosts": 2},
    "leaders": {"host": 6, "hosts": 1, "leader": 3},
    "racks": {"host": 20, "hosts": 2, "leader": 2, "rack": 1, "leader-rack": 1},
    "majorities": {"host": 30, "hosts": 4, "leader": 4, "rack": 2, "half": 1, "all": 1},
    "stalls": {"host": 4, "leader": 1, "rack": 2, "half": 2, "all": 3},
    "relays": {"host": 3, "relay": 8, "relays": 2, "leader": 1},
}


class FaultGenerator:
    def __init__(self, document, profile, seed):
        self._random = random.Random(f"{profile} {seed}")
        self._scope_weights = SCOPE_WEIGHTS[profile]
        self._lease_s = document["cluster"].get("lease_ms", 45000) / 1000
        self._hosts = [f"{table['rack']}-h{index + 1}"
                       for table in document["hosts"] for index in range(table["count"])]
        # Each rack's first relay, and its successor.
        self._relays, self._next_relays = (
            [f"{table['rack']}-h{table['count'] - rank}" for table in document["hosts"]]
            for rank in range(2))
        self._vms = [f"{table['name']}-{index + 1}"
                     for table in document["vms"] for index in range(table["count"])]

    def draw_events(self, at_s):
        """Returns one fault, followed by its restart if it needs one."""
        action = self._draw_key(ACTION_WEIGHTS)
        if action == "kill_vm":
            return [make_event(at_s, action, vms=self._random.sample(self._vms, 5))]
        hosts = self._draw_selectors()
        # Harmless, near the deadline, or past the deadline.
        lease_fractions = self._random.choice([(0.05, 0.6), (0.7, 1.15), (1.2, 1.6)])
        for_s = round(self._lease_s * self._random.uniform(*lease_fractions), 2)
        return self._draw_fault(at_s, action, hosts, for_s)

    def draw_margin_events(self, at_s):
        """Returns a host's failure, and a short fault near the end of its fence margin."""
        choose, uniform = self._random.choice, self._random.uniform
        failure = make_event(at_s, "partition", hosts=[choose(self._hosts)],
                             one_way=choose([False, True]), for_s=1.5 * self._lease_s)
        return [failure, *self._draw_fault(
            at_s + self._lease_s + uniform(0, 0.4), choose(["crash", "pause", "blackout"]),
            choose([["leader"], ["leader"], self._relays]), round(uniform(0.2, 2.5), 2))]

    def _draw_fault(self, at_s, action, hosts, for_s):
        arguments = self._draw_arguments(action) | ({} if action == "crash" else {"for_s": for_s})
        events = [make_event(at_s, action, hosts=hosts, **arguments)]
        if action in ("crash", "pause"):
            events.append(self._draw_restart(at_s + for_s + 0.1, hosts))
        return events

    def _draw_restart(self, at_s, hosts):
        if hosts[0].startswith("leader"):  # The selector names other hosts by now.
            return make_event(at_s, "restart", hosts=["all"])
        # A cold start needs usable disks on two thirds of the voters.
        has_cold_starts = "rack" in self._scope_weights
        may_lose_disk = not has_cold_starts or all(name.startswith("r1") for name in hosts)
        disk = self._random.choice(["keep", "empty", "stale"]) if may_lose_disk else "keep"
        return make_event(at_s, "restart", hosts=hosts, disk=disk)

    def _draw_key(self, weights):
        return self._random.choices(list(weights), list(weights.values()))[0]

    def _draw_selectors(self):
        scope = self._draw_key(self._scope_weights)
        population, count = {"host": (self._hosts, 1), "hosts": (self._hosts, 3),
                             "relay": (self._relays + self._next_relays, 1),
                             "relays": (self._relays, len(RACKS)),
                             "rack": (RACKS, 1), "half": (RACKS, 2)}.get(scope, ([scope], 1))
        return self._random.sample(population, count)

    def _draw_arguments(self, action):
        choose = self._random.choice
        if action in ("crash", "pause"):
            return {"target": choose(["host", "host", "daemon", "watchdog"])}
        if action == "partition":
            return choose([{}, {}, {"one_way": True}, {"storage": True},
                           {"storage": True, "peers": []},
                           {"peers": self._random.sample(RACKS, choose([1, 2, 3]))}])
        if action == "degrade":
            return {"delay_ms": choose([50, 400, 1200]), "jitter_ms": choose([0, 200]),
                    "loss_percent": choose([0, 10, 30])}
        if action == "saturate":
            return {"link_mbit_s": choose([100, 1000]), "buffer_ms": choose([300, 1000])}
        return {}


def make_random_scenario(profile, seed, fault_count=130, fault_period_s=110, rate_per_s=100,
                         draw_events=FaultGenerator.draw_events, **fleet_options):
    document = make_fleet(**fleet_options)
    lease_s = document["cluster"].get("lease_ms", 45000) / 1000
    generator = FaultGenerator(document, profile, seed)
    heal_s = fault_period_s + 1.6 * lease_s + 2
    events = [make_event(0, "load", rate_per_s=rate_per_s, zipf=1.1, for_s=heal_s + 5,
                         mix={"enable": 2, "disable": 1, "relocate": 2}),
              *make_reads(heal_s + 5, ["db-1", "app-1", "dev-1"])]
    for index in range(fault_count):
        events += draw_events(generator, 1 + index * fault_period_s / fault_count)
    events += [make_event(heal_s, "heal"), make_event(heal_s, "restart", hosts=["all"])]
    return document | {"seed": seed, "duration_s": heal_s + lease_s + 17,
                       "events": sorted(events, key=lambda event: event["at_s"])}


def make_random_scenarios(seed):
    scenarios = {f"random-{profile}": make_random_scenario(profile, seed)
                 for profile in SCOPE_WEIGHTS}
    for profile in SCOPE_WEIGHTS:
        scenarios[f"small-random-{profile}"] = make_random_scenario(
            profile, seed, 25, 70, hosts_per_rack=3, vms_per_host=10)
        # Enough voters for several collector candidates.
        scenarios[f"medium-random-{profile}"] = make_random_scenario(
            profile, seed, 50, 70, hosts_per_rack=8, vms_per_host=10, renewal_mode="aggregated")
    defaults = make_random_scenario("leaders", seed, 40, 60, lease_ms=None, witness=None)
    del defaults["cluster"], defaults["storage"]
    return scenarios | {
        "small-random-default-lease": make_random_scenario(
            "stalls", seed + 1, 10, 150, 30, hosts_per_rack=3, vms_per_host=10, lease_ms=None),
        "small-random-kill-mode": make_random_scenario(
            "majorities", seed + 1, 25, 70, hosts_per_rack=3, vms_per_host=10,
            on_lease_loss="kill"),
        "random-margins": make_random_scenario("relays", seed, 28,
                                               draw_events=FaultGenerator.draw_margin_events),
        "random-aggregated": make_random_scenario("racks", seed + 1, renewal_mode="aggregated"),
        "random-heavy-load": make_random_scenario("majorities", seed + 1, 30, 40, rate_per_s=1500),
        # Each rack has two relays, and renewal is aggregated by default.
        "large-random-racks": make_random_scenario("racks", seed, 80, 70, hosts_per_rack=50,
                                                   vms_per_host=10),
        "random-default-settings": defaults}
