# ci-4: the relay tests waited for one particular relay

**Found** by a full test run at a load average near 100: `test_requests_survive_the_loss_of_every_relay` saw no relays within 60 s of its setup.

**Cause.** The test expected each rack's last follower to be its relay. The leader begins with that host, but replaces one that stalls, and never returns to it.
In the failed run, r4-h24 had a relay's CPU time and memory, and r4-h26 had those of a plain follower. A pause of 3 s reproduces the replacement, but not one early
enough to fail the setup. After such a replacement the test also crashed the wrong host, and passed.

**Fix.** The test finds the relays by their streams, and crashes each current and former one. The product did not change.

**Test.** That test. After a forced replacement it crashed both hosts of that rack, and passed.
