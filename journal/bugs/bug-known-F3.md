# known-F3: an unexplained freeze and election at 80 hosts

**Found by** a model's fault test. `random-majorities` with seed 9500 also had 18 liveness violations, once.

**Cause.** Unexplained. It did not recur in two runs of that seed, on 32 cores at a load average of 22 to 63.

| Version | Longest scheduling delay | Result |
|---|---|---|
| 0.5.0 | 36 ms | No such violation. The strict P5 check reported 8 commits without a quorum, logged within 2 ms, just after the end of one host's fault. |
| d60c016 | 103 ms | Passed. |
