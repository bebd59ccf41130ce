"""Nearest-rank percentiles."""

from collections.abc import Iterable


def compute_percentiles(samples: Iterable[float]) -> dict[str, float] | None:
    """Returns None if there is no sample."""
    values = sorted(samples)
    if not values:
        return None
    ranks = {"min": 0, "p50": 50, "p90": 90, "p99": 99, "max": 100}
    return {name: round(values[max((len(values) * percent + 99) // 100 - 1, 0)], 3)
            for name, percent in ranks.items()}
