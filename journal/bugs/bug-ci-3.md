# ci-3: a lab's guest stayed queued if its host failed at once

**Found** by a model: `test_frozen_guest_releases_its_image_lock_to_its_successor` failed twice in a row, with "directory ... is not shared".

**Cause.** The lab's hosts share a local directory, which qfence accepts only for hosts with one boot id. A host reports that id with its first listing
of offers. A guest that the test started at once was running before that listing in 2 of 8 runs, and the test then cut its host off. Waiting for that
host is correct: the directory is local, and nothing showed that the other hosts had the same one.

**Fix.** A lab with libvirt is ready only once each host has reported its boot id. That covers every test that fails a new guest's host.

**Test.** `test_each_libvirt_host_has_reported_its_boot_id` failed before.
