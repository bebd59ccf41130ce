"""Finds the last known leader in the daemons' event logs, which works during any fault."""

from collections import Counter
from collections.abc import Iterable

from .host import Host
from .json_lines import parse_rows


class LeaderTracker:
    def __init__(self, hosts: Iterable[Host]) -> None:
        self._hosts = list(hosts)
        self._offsets: Counter[str] = Counter()
        self._election_times_ns: Counter[str] = Counter()

    def find_leader(self) -> Host:
        """Returns the last elected host. The witness is skipped: it hands over at once."""
        candidates = [host for host in self._hosts if not host.spec.is_witness]
        for host in candidates:
            self._read_new_rows(host)
        return max(candidates, key=lambda host: self._election_times_ns[host.name])

    def _read_new_rows(self, host: Host) -> None:
        try:
            with open(host.event_log_path, "rb") as file:
                file.seek(self._offsets[host.name])
                content = file.read()
        except FileNotFoundError:
            return
        self._offsets[host.name] += content.rfind(b"\n") + 1
        for line in content.splitlines() if b'"elected"' in content else []:
            for row in parse_rows(line) if b'"elected"' in line else []:
                if row.get("event") == "elected":
                    self._election_times_ns[host.name] = row["time_ns"]
