# disks7-3: a second correction of an uncertain top image is refused

**Found by** a model tester, who corrected a second disk, or a typing error, in the same file. The refusal wrongly says that writes would be lost. The fix of [tools6-2](bug-tools6-2.md) caused it.

**Cause.** The first correction outdates each earlier file, also the one from which it was made.

**Why it stays.** That file cannot be told from an old inventory. Accepting both while the VM is in `error` would let an inventory remove a `<mirror>`, and boot the obsolete image. The error's remedy, an edit of the output of `vm export`, works. No fix was built.

**Test.** `SecondCorrectionInTheOperatorsFileIsAccepted` is expected to fail.
