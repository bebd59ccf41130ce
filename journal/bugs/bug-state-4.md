# state-4: a read-only token read the values of `<qemu:override>`

**Found by** a model tester.

**Cause.** libvirt puts those values into QEMU's `-device` arguments, but only `<qemu:commandline>` was redacted.

**Fix.** Values of the type `string` are redacted too. Numbers and booleans are not: a failure's reason would lose each word such as `true`.

**Cost.** A read-only token's export of such a VM cannot be applied.

**Test.** `test_strings_of_device_overrides_are_redacted`, which failed before.
