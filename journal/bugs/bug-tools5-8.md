# tools5-8: a space in a disk's URL defeated the redaction of its query

**Found by** a model tester. It is the rest of [tools4-7](bug-tools4-7.md).

**Cause.** The redaction looked at one word.

**Fix.** In the refusal of a disk that another VM writes, it covers everything from the question mark to the URL's end.

**Test.** `test_audit_record_of_a_disk_conflict_has_no_url_query`, whose URL now has spaces. It failed before.
