# known-E4: one client could use up the API

**Found by** a model's reading. Tests then showed a read-only token locking out the admin with stalled requests or event streams, and a flood without a token closing others' idle connections.

**Cause.** Every limit was shared.

**Fix.** A read-only token gets 7/8 of each limit. At the connection limit, the address with the most idle connections loses one. A limit for each address was rejected, since clients behind one proxy are ordinary. An admin token is not limited: it can stop the VMs anyway.

**Test.** Three tests in `tests/api/test_read_only_tokens.py` failed on 0.5.0.
