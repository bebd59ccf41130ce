"""Checks the promises P1 to P5 against the evidence files of a run, and nothing else."""
