# tools-7: overlapping key rotations left certificates of an untrusted CA

**Found by** a model tester. `rotate-keys --ca` exited with 0, and up to 3 of 5 hosts then failed verification.

**Cause.** Each step replaced a host's keys or the trusted CAs unconditionally, and the last step checked only host names.

**Fix.** A rotation verifies at its end that each host has the key that it certified. The old CA is dropped only if no key has changed since that read. Each change of a host's keys is conditional on those keys and on the CAs, so a delayed step cannot undo a later one. Two `--ca` commands on one machine exclude each other by a file lock. The leader checks the conditions from feature version 2; before that, only the answering host checks the one for the CAs. Cost: overlapping rotations can both fail, and must be repeated.

**Test.** `tests/system/test_overlapping_commands.py`.
