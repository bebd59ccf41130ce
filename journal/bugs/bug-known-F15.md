# known-F15, known-F17, known-F18, known-F19: gaps in the tests

**Found by** a model's reading. None is a known fault of the programs.

- known-F15: five older fixes have no test: the witness's mark directory, the refusal of alarm-only devices, a migration target's zero linger, the sync of a new state directory, and the conflict with suspend.
- known-F17: three checks were weakened after failures: the testbed's reads after an election, the simulator's limit during a rebalancing, and one packing ratio.
- known-F18: Ceph's blocklist was not confirmed in its source, SMB and CephFS were only read, the SCSI and mount table parsers have no fuzzer, and nothing ran on physical hardware.
- known-F19: the tests against earlier releases need `QFENCE_BUILD_PREVIOUS_RELEASE=1`, and some others need user namespaces.

**Fix.** For known-F17, the testbed [checks those reads again](../loosened-testbed-tests.md), and the other two are test-13 and test-18 of [the loosened tests](../loosened-tests.md).
For known-F19, `.ci/run` sets that variable. The rest was not attempted, and is open.

**Test.** None.
