# known-D9: slow launches and boots miss two minutes

**Found by** a model's fault test. Linux and UEFI guests took 242 to 373 s ([review-campaigns-0.5.md](review-campaigns-0.5.md)).

**Cause.** Emulation is suspected. No run with KVM exists.

**Fix.** None was attempted yet. It is open.

**Test.** None; it needs the testbed and several minutes.
