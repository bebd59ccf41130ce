# record-5: a second plan preempted a further VM

**Found by** a model tester. Two victims sufficed, but a third VM was stopped and restarted on its own host.

**Cause.** Each plan assigned the capacity that was being freed anew, so a small VM took that of a large one.

**Fix.** A plan passes its claims to the next, which keeps them while their hosts will have room and no stop is overdue there. A new leader has no claims, so an election during the victims' shutdown can still preempt again.

**Test.** `StopOrderTest.LaterPlansPreemptNoFurtherVm` failed before, and the tester's script passes.
