# record-1: a VM lost its claim while it shut down

**Found by** a model tester. In a clean reboot, a lower priority started in the room that was made for a VM with a slow shutdown. With preemption, the victim was stopped twice.

**Cause.** A VM that was stopping without a destination was no demand of the next plan.

**Fix.** Such a VM keeps capacity by its priority, as the VM of a silent host does, until its stop is overdue.

**Test.** `StopOrderTest` failed before, and the tester's script passes.
