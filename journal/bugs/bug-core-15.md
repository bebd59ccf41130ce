# core-15 = operator-22: a voter that had missed joins took no part in a cold start

**Found by** two model testers. Enough voters were up, but no leader was elected.

**Cause.** Votes travelled only as datagrams, which a host cannot authenticate from an unknown member. It does not know that member's address either, so only the newer host can connect.

**Fix.** A host opens a stream to an earlier member from which it has had no datagram since its start, 5 s after its first message. Doing so for every silent peer was rejected: the end of a long stall would begin with a handshake between each pair.

**Test.** `PeerTransportTest.VoteReachesAStaleHostThatCannotAuthenticateDatagrams` failed before.
