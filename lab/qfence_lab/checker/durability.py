"""P4: acknowledged requests form one order that survives, and refused ones have no effect."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from operator import itemgetter

from ..evidence import Evidence
from ..schema import Table
from .history import History


def describe_request(evidence: Evidence, request: Table) -> str:
    return (f"{request['op']} {request['vm']} (via {request['via']} at "
            f"{evidence.format_time(request['invoke_ns'])})")


def check_durability(history: History) -> Iterator[str]:
    evidence = history.evidence
    acknowledged = []
    for request in evidence.requests:
        if request["result"] == "ok" and not request.get("revision"):
            yield f"{describe_request(evidence, request)} was acknowledged without a revision"
        elif request["result"] == "ok":
            acknowledged.append(request)
    for revision, count in Counter(request["revision"] for request in acknowledged).items():
        if count > 1:
            yield f"revision {revision} was acknowledged for {count} requests"
    yield from _check_real_time_order(evidence, acknowledged)
    if evidence.final:
        yield from _check_final_read(evidence, evidence.final, acknowledged)


def _check_real_time_order(evidence: Evidence, acknowledged: list[Table]) -> Iterator[str]:
    latest: Table | None = None  # Of the requests with a lower revision, the last one invoked.
    for request in sorted(acknowledged, key=itemgetter("revision")):
        if latest and request["complete_ns"] < latest["invoke_ns"]:
            yield (f"{describe_request(evidence, request)} got revision {request['revision']}, but "
                   f"the later {describe_request(evidence, latest)} got {latest['revision']}")
        if not latest or request["invoke_ns"] > latest["invoke_ns"]:
            latest = request


def _check_final_read(evidence: Evidence, final: Table, acknowledged: list[Table]) -> Iterator[str]:
    last_changes: dict[str, Table] = {}
    for request in sorted(acknowledged, key=itemgetter("revision")):
        if request["revision"] <= final["revision"]:
            if request["op"] in ("enable", "disable"):
                last_changes[request["vm"]] = request
        elif request["complete_ns"] < final["time_ns"]:
            yield (f"{describe_request(evidence, request)} got revision {request['revision']}, but "
                   f"the final read has only revision {final['revision']}")
    # Other clients may have changed or removed VMs without a row in requests.jsonl.
    if evidence.inventory.get("interactive") or evidence.get_faults("api"):
        return
    # A request with an unknown outcome may take effect at any later time.
    possible_values = defaultdict(set)
    for request in evidence.requests:
        if request["result"] == "unknown" and request["op"] in ("enable", "disable"):
            possible_values[request["vm"]].add(request["op"] == "enable")
    for name, vm in evidence.vms.items():
        change = last_changes.get(name)
        expected = change["op"] == "enable" if change else vm.get("enabled", True)
        if name not in evidence.final_vms:
            yield f"{name} was registered, but is missing from the final read"
        elif evidence.final_vms[name]["enabled"] not in {expected, *possible_values[name]}:
            cause = describe_request(evidence, change) if change else "its registration"
            yield (f"{name} is {'disabled' if expected else 'enabled'} in the final read, but its "
                   f"last acknowledged change is {cause}")
