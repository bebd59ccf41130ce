# operator-6: a key rotation turned a tolerated blackout into a fence

**Found by** a model tester of the operator's tools. The host learned the new keys 25 s after its network had returned.

**Cause.** A key mismatch opened a stream only if none existed, and the old one waited for TCP's backoff.

**Fix.** A mismatch also replaces a stream that has been silent for 5 s, at most every 3 s.

**Test.** `PeerTransportTest.KeyMismatchReplacesASilentStream` failed before.
