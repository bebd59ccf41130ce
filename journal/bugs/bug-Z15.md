# Z15: three ranges for the number of hosts

**Found by** a model's reading. The pages said 3 to 1,000, 1 to 1,000, and up to 2,048.

**Cause.** They meant the size that can recover a VM, the tested size, and `kMaxHostCount`.

**Fix.** The table of limits states all three.

**Test.** None; only texts changed.
