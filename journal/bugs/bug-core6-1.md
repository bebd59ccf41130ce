# core6-1: a refused `host remove` left a healthy host fenced

**Found by** a model tester. With one of four voters down, the dry run passed. The command then fenced the host, and was refused. 0.5.0 does so with three voters;
[the check of core2-1](bug-core2-1.md) extended it to even counts.

**Cause.** The command retires the host first, and the leader checks the voters only at the removal.

**Fix.** Before the retirement, and in a dry run, the CLI refuses if the other hosts that are neither silent nor [shutting down](bug-core7-1.md) are no majority. If the removal is refused for another reason, such as a failing disk,
the error says that the host stays fenced, and names `host undrain`.

**Cost.** The check uses the answering host's view, so a host that cannot reach the others refuses too. The dry run does not check the disks.

**Test.** `test_removal_retires_no_needed_voter` and `test_removal_that_needs_a_failing_disk_is_refused` failed before. The tester's script passes.
