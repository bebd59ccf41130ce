# state-3: `doctor` blamed the client's configuration for a missing founder

**Found by** a model tester. With one founder down, `doctor` took 28 s, and its only advice was to check the client configuration. Neither `cluster init` nor `cluster restore` said that every host must start.

**Cause.** A majority was reached, so `doctor` read the keys, which needs a leader. That read's timeout replaced all findings.

**Fix.** During a cold start it reads no keys, and names the missing hosts. Any other timeout of that read is added to the findings. `cluster init` and `cluster restore` name the condition.

**Test.** `test_doctor_names_the_founder_that_has_not_started`. Its scenario showed the wrong advice before.
