# Z13: the formula for a start on SCSI was 3.5 s short

**Found by** a model's reading. It gave 46.5 s at the default lease, against a measured 50 s.

**Cause.** It subtracted the whole stop budget. The voters suspect a host by the budget's base alone, without the device's share.

**Fix.** The formula subtracts the base. It gives 50 s and 17 s, and `docs/performance.md` has 50.0 to 50.1 s and 16.8 to 17.1 s.

**Test.** None; only texts changed.
