# connectors-14: no start checks libvirt's schema

**Found by** a model tester. A VM with `<read-only/>` instead of `<readonly/>` wrote that disk.

**Cause.** The start lacks `VIR_DOMAIN_START_VALIDATE`, which might refuse XML from libvirt's status file.

**Fix.** The API and `vm validate` refuse a name that is one character, a transposition or its case away from one of 19 that affect the VM's data. Validation at the start was rejected, because it would first fail in a failover. So was the schema of the answering host, which may have another libvirt, or none.

**Cost.** Such XML was accepted before. A stored one still starts.

**Tests.** `tests/unit/libvirt/spelling_test.cc`, which also tries every name of the installed schemas, and `test_definition_that_cannot_start_is_refused_or_corrected_when_stored`.

**Still open** for other unknown names, and expected to fail: `SpellingKnownIssueTest.RefusesAnUnknownName`.
