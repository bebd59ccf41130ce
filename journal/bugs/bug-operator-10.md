# operator-10: doctor missed a rotation that had skipped a host

**Found by** a model tester of the operator's tools. The host kept its old key, and `doctor` passed.

**Cause.** Only a host with two keys counted as unfinished.

**Fix.** The command records a skipped host by listing its key twice, which every release accepts and reports. Comparing generations was rejected: rotating one host, or adding one, makes them differ too.

**Test.** `test_doctor_reports_a_skipped_host_until_its_key_is_rotated` failed on 0.5.0.
