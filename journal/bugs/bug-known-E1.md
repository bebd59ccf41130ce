# known-E1: a client trusts a removed host's key

**Found by** a model's reading. A test server with that key, at that host's address, received the admin token.

**Cause.** Certificates do not expire, and clients do not know the member list.

**Why it stays open.** A removal changes nothing that a client holds: `ca.pem` and its token. A server with the removed key, at its old address, therefore gives the client the same inputs as before the removal. Only a new CA, which `cluster rotate-keys --ca` creates, or certificates that expire can change that. Expiry would lock clients out of a cluster whose clock is wrong, or that was off for long. Proving the token without sending it would need a new protocol, which browsers and scripts do not speak.

**Test.** `test_client_sends_no_token_to_a_removed_host` is expected to fail.

**Attempt.** The CLI that removes a host recorded its identity beside `ca.pem`, and refused it afterwards. That protects no other client, and two tests that query a removed host then failed, so it was not merged.
