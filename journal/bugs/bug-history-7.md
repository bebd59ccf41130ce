# history-7, clients-7: a repeated `vm set` was refused although it was stored

**Found by** a model tester. After another change of the VM, the repetition got "use a new key".

**Cause.** The key was bound to the hash of the body, which the CLI rebuilds from a read. `rule set` and `import libvirt` rebuild theirs too.

**Fix.** The CLI sends an `Idempotency-Fingerprint` of what the operator typed. From feature version 2 the API stores its hash as the command's `request_hash`, and recognizes a retry before any check against the state. If the body cannot be rebuilt, because the VM is removed or the domain adopted, a dry run with both headers returns the first outcome. Below version 2 the old hash stays, because a retry can reach a host with 0.5.0.

**Test.** `tests/system/test_command_outcomes.py` and `tests/system/test_import_and_release.py`.
