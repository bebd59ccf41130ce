# tools2-6: `host drain --wait` failed on hosts of 0.4.0

**Found by** a model tester. The upgraded CLI stored the drain, and exited with 4.

**Cause.** 0.4.0 has no `/v1/drains`.

**Fix.** The CLI then derives the drains from `/v1/hosts`.

**Test.** `test_upgraded_cli_waits_for_a_drain`, which fails without the fix.
