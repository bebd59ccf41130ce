# core4-3: a shared parent directory hid a local mount

**Found by** a model tester. `images` was shared and `images/ssd` local. A VM in the latter booted another host's copy. In a mixed cluster, 0.6.0 applied a relocation that 0.5.0 refused. It was a regression from [restore-1](bug-restore-1.md).

**Cause.** A host reported a probed shared directory as a shared tree, also with a local mount below it, and a shared ancestor overruled the answer "local".

**Fix.** "Local" wins, as in 0.5.0. Such a directory is reported as `shared directory PATH/.`, which says nothing about those below, so an unprobed one also counts as local.

**Test.** `LocalDirectoryBelowASharedOneIsLocal`, `DirectoryThatIsSharedAloneDoesNotCoverItsChildren` and `test_listing_reports_no_shared_tree_above_a_local_mount`. The unit tests failed before, and the other fails on the previous commit's programs.
