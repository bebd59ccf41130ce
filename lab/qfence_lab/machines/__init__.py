"""The steps of a run on separate machines. The user runs each step and causes the faults."""
