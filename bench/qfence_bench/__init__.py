"""Measures the performance targets on real processes, with the checker on."""
