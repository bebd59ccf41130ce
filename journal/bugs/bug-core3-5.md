# core3-5: secrets that a read-only token still read

**Found by** a model tester of the fixes. Upper-case names, environment variables, OEM strings and a query in a source name passed.

**Cause.** [lead-15](bug-lead-15.md) matched lowercase text.

**Fix.** These elements are redacted whatever they hold.

**Test.** `test_secrets_are_redacted_and_a_redacted_export_erases_none` failed before.
