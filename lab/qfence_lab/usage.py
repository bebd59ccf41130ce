"""CPU time and memory of one program, summed over its restarts."""

from .processes import Process
from .schema import Table


class UsageMeter:
    def __init__(self) -> None:
        self._cpu_times_s: dict[Process, float] = {}
        self._startup_cpu_s = 0.0
        self._peak_rss_mib = 0.0
        self._last_rss_mib = 0.0

    def sample_process(self, process: Process | None) -> None:
        if process and (usage := process.measure_usage()):
            self._cpu_times_s[process], peak_rss_mib, self._last_rss_mib = usage
            self._peak_rss_mib = max(self._peak_rss_mib, peak_rss_mib)

    def mark_start(self) -> None:
        """Excludes the CPU time sampled so far."""
        self._startup_cpu_s = sum(self._cpu_times_s.values())

    def summarize_usage(self, duration_s: float) -> Table:
        cpu_s = sum(self._cpu_times_s.values()) - self._startup_cpu_s
        return {"cpu_s": round(cpu_s, 4), "cpu_percent": round(100 * cpu_s / duration_s, 3),
                "peak_rss_mib": round(self._peak_rss_mib, 1),
                "final_rss_mib": round(self._last_rss_mib, 1)}
