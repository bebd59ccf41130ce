# known-E1: a client trusts a removed host's key

**Found by** a model's reading. A test server with that key, at that host's address, received the admin token.

**Cause.** Certificates do not expire, and clients do not know the member list.

**Fix.** None was attempted yet. It is open.

**Test.** `test_client_sends_no_token_to_a_removed_host` is expected to fail.

**Attempt.** The CLI that removes a host recorded its identity beside `ca.pem`, and refused it afterwards. That protects no other client, and two tests that query a removed host then failed, so it was not merged.
