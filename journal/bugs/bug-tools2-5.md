# tools2-5: a failed start's reason showed secrets to a read-only token

**Found by** a model tester. A disk's URL query and an argument of QEMU appeared in `/v1/vms` and `/v1/events`.

**Cause.** QEMU's error quotes its arguments, and only the XML was redacted.

**Fix.** The host replaces each fragment of 8 bytes of a secret before it reports a stop or a failed migration, so the state never holds it. That also covers escaped and truncated quotations. An admin must read libvirt's log for the whole text. Reasons that 0.5.0 stored are unchanged.

**Test.** `test_reason_of_a_failed_start_quotes_no_secret_argument`, which fails without the fix.
