"""The conversion of the storage's records."""

from qfence_testbed.evidence import drop_copied_records
from qfence_testbed.records import Record


def test_copy_of_a_record_counts_only_after_the_successors_first_write():
    records = [Record(*fields, error_count=0) for fields in (
        (1, "vm1", 7, 1), (2, "vm2", 9, 1), (3, "vm1", 7, 1), (4, "vm1", 8, 2), (5, "vm1", 7, 1),
        (6, "vm1", 8, 2))]
    assert [record.time_ns for record in drop_copied_records(records)] == [1, 2, 4, 5]
