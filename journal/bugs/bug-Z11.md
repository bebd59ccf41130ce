# Contradictions about the watchdog in the manual: Z4, Z11, Z12 and Z22

**Found by** a model's reading. The acceptance test allowed twice the timeout for drivers that are budgeted with one (Z11). The unit and the manual page gave a restarting daemon the whole lease (Z4). One page omitted the stop budget's minimum (Z12). qfence's own hook seemed to turn off readiness checks (Z22).

**Cause.** The pages were not updated with the code. Z22 is no bug: `has_qemu_hook` skips `qemu.d/qfence`.

**Fix.** The pages now state what the code does. A host that passed the old acceptance test must be compared with the stricter limit.

**Test.** None; only text changed.
