# guests6-6: a host whose first listing hung shared no directory

**Found by** a model tester, who upgraded the hosts while a pool hung. No VM with a file on shared storage was recovered.

**Cause.** The whole output of a listing that timed out was discarded, and a directory counts as local until a host reports it as shared.

**Fix.** The shared directories in that output are reported, with the answers of the last complete listing.

**Cost.** None. A pool counts as shared only once a listing has named it.

**Test.** That of [guests6-5](bug-guests6-5.md).
