"""A second checker of lab evidence, and the fault campaign that feeds it.

The checker was written from the evidence format alone, and shares no code with the lab. Only the
campaign imports from qfence_lab, to build and format scenario documents.
"""
