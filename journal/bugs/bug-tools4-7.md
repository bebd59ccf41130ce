# tools4-7: a read-only token read QEMU's arguments, and a disk's URL query

**Found by** a model tester.

**Cause.** The redaction matched `commandline` only with a namespace prefix. The refusal of a disk that another VM writes names it by its URL, and the audit trail keeps that text.

**Fix.** The element is matched by its local name. The audit trail and a VM's `problem` show no URL's query. They are redacted when they are read, which also covers the records that 0.5.0 stored.

**Test.** `test_qemu_arguments_without_a_prefix_are_redacted` and `test_audit_record_of_a_disk_conflict_has_no_url_query`. Both failed before.
