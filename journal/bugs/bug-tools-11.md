# tools-11: one stored VM with a problem made the export unusable

**Found by** a model tester. After an upgrade, `vm apply` of the export exited with 2.

**Cause.** The CLI refused invalid domain XML itself, although the cluster accepts an unchanged definition.

**Fix.** If a file's only errors concern domain XML, `apply` leaves the verdict to the cluster, whose errors it reports with their lines. `validate` still reports all of them.

**Test.** `tests/system/test_command_outcomes.py`
