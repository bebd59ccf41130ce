"""The registry of scenario actions. Each module of this package registers its own:

    @register_action("reboot", {"hosts": HOSTS_FIELD})
    async def reboot_hosts(cluster: Cluster, fault: Fault) -> None:
        await cluster.power_off(fault.hosts)
        await cluster.power_on(fault.hosts)

The function returns once the fault is in force. Later events wait for it, so anything slow belongs
in a task: see Fault.completion.
"""

import asyncio
import functools
import importlib
import pkgutil
from collections.abc import Awaitable, Callable, Iterable, Mapping
from dataclasses import dataclass

from ..cluster import Cluster
from ..host import Host
from ..scenario import Scenario
from ..schema import Field, Table, parse_duration_s, parse_one_or_more_strings, parse_strings

# Machinery that costs time, so a run sets it up only if one of its events needs it.
FEATURES = frozenset({"storage_proxy", "stale_state", "preload"})
HOSTS_FIELD = Field(parse_strings, refers_to="selector")
VIA_FIELD = Field(parse_one_or_more_strings, "leader", "selector")
FOR_S_FIELD = Field(parse_duration_s, None)


@dataclass
class Fault:
    """One event while it is applied."""

    row: Table  # Its row of faults.jsonl: its keys, with `hosts` and `peers` resolved to names.
    hosts: list[Host]
    end: Callable[[], Awaitable[object]] | None = None  # Called after for_s.
    # A request in flight. The next event waits briefly for it; `lab inject` prints its result.
    completion: asyncio.Task[Table] | None = None

    def select_keys(self, *keys: str) -> Table:
        return {key: self.row[key] for key in keys if key in self.row}


ApplyFunction = Callable[[Cluster, Fault], Awaitable[None]]


@dataclass(frozen=True)
class Action:
    apply: ApplyFunction
    fields: Mapping[str, Field]
    validate: Callable[[Table, Scenario], None] | None  # Raises FieldError.
    list_features: Callable[[Table], Iterable[str]]


_actions: dict[str, Action] = {}


def register_action(
    name: str, fields: Mapping[str, Field],
    validate: Callable[[Table, Scenario], None] | None = None,
    list_features: Callable[[Table], Iterable[str]] = lambda arguments: (),
) -> Callable[[ApplyFunction], ApplyFunction]:
    def register(apply: ApplyFunction) -> ApplyFunction:
        _actions[name] = Action(apply, fields, validate, list_features)
        return apply
    return register


@functools.cache
def load_actions() -> Mapping[str, Action]:
    for module in pkgutil.iter_modules(__path__):
        importlib.import_module(f"{__name__}.{module.name}")
    return _actions
