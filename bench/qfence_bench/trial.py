"""One repetition of one benchmark."""

import os
import random
import shutil
from collections.abc import Callable, Coroutine, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import Any, NamedTuple

from qfence_lab.console import Console
from qfence_lab.evidence import Evidence
from qfence_lab.fleet import make_fleet
from qfence_lab.lab import Lab
from qfence_lab.runner import run_scenario
from qfence_lab.scenario_parser import parse_scenario
from qfence_lab.schema import Table

FAST_LEASE_MS = 8000


class Measurement(NamedTuple):
    name: str
    value: float
    unit: str = ""
    target: float | None = None  # An upper bound.
    floor: float | None = None


class PromiseViolation(Exception):
    """The run does not count."""


class Trial:
    def __init__(self, host_count: int, seed: int, settings: Table, directory: Path,
                 keeps_evidence: bool) -> None:
        self.host_count = host_count
        self.seed = seed
        self.directory = directory
        self.random = random.Random(seed)
        self.is_large = host_count > 80  # The targets for 1,000 hosts apply.
        self._settings = settings
        self._keeps_evidence = keeps_evidence
        self._run_count = 0

    def make_document(self, lease_ms: int = FAST_LEASE_MS) -> Table:
        rack_count = 4 if self.host_count % 25 else 25
        document = make_fleet(self.host_count // rack_count, rack_count,
                              vms_per_host=12 if self.is_large else 40, lease_ms=lease_ms)
        document["cluster"] |= self._settings
        return document | {"seed": self.seed}

    def draw_fault_time(self) -> float:
        """Returns an at_s at a random phase of the lease renewals."""
        return self.random.uniform(2, 4)

    def run_events(self, events: list[Table], duration_s: float,
                   lease_ms: int = FAST_LEASE_MS) -> AbstractContextManager[Evidence]:
        return self.run_document(
            self.make_document(lease_ms) | {"events": events, "duration_s": duration_s})

    @contextmanager
    def run_document(self, document: Table,
                     observe: Callable[[Lab], Coroutine[Any, Any, None]] | None = None
                     ) -> Iterator[Evidence]:
        """Yields checked evidence. After an error, it is kept."""
        self._run_count += 1
        directory = self.directory / str(self._run_count)
        os.sync()  # Writeback of a build or an earlier run would compete with the hosts' fsyncs.
        evidence = run_scenario(parse_scenario(document), directory, Console(is_quiet=True),
                                observe)
        if not evidence.summary["all_held"] or evidence.summary["unexpected_exits"]:
            Console().report_summary(evidence.summary)
            raise PromiseViolation(f"the run failed its check; see {directory}")
        yield evidence
        if not self._keeps_evidence:
            shutil.rmtree(self.directory)
