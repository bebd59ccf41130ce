# operator-15: a leftover ca.key.next locked every client out

**Found by** a model tester of the operator's tools. No client could verify any host after `rotate-keys --ca`.

**Cause.** The file was reused although an earlier CA had signed it.

**Fix.** It is replaced unless the current CA signed its cross certificate.

**Test.** `test_successor_of_an_earlier_ca_is_not_used` failed on 0.5.0.
