# operator-17: a host with 0.4.0 refuses the retry of a corrected definition

**Found by** a model tester. The retry got 409 and "use a new key".

**Cause.** The key was bound to the hash of the corrected command.

**Fix.** From feature version 2 the hash is that of the request as it was sent, so a later release's corrections cannot repeat this. The reported case remains. A 0.4.0 replica hashes the stored command itself and has no `request_hash`, so the hashes agree only if the XML is stored uncorrected. A 0.4.0 host would then refuse to start a disk with a host cache, and run one with `io='threads'`, whose writes can outlive the fence. The retry changes nothing, and an upgraded host answers it correctly.

**Test.** None for the remaining case.

**Still open,** and expected to fail: `test_retry_on_an_earlier_release_reports_the_stored_request`.
