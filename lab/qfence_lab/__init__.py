"""Runs a qfence cluster of real processes on one machine, injects faults and checks promises."""
