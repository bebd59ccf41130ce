# known-A4, known-F14: firmware state is not flushed, and nobody is told

- **Found by:** A model's reading of the earlier journal and the code.
- **How it showed:** Not reproduced. A failed open or flush of the UEFI variables was ignored, TPM state was never flushed, and `root_squash` had no test.
- **Cause:** The writeback thread opened its file once, and discarded every result.
- **Fix:** `FirmwareFlusher` flushes both four times a second, repeats a failed step, and reports it as the VM's `problem`.
- **Cost:** One flush for each change of the TPM state.
- **Test:** `ImageUpkeepTest.ReportsAndRepeatsAFailedFlushOfFirmwareState` and `FlushesVariablesAsTheirOwnerWhereRootIsSquashed`. No power loss was tested. `test_uefi_variables_are_durable_once_they_are_written` is expected to fail: it shows that QEMU caches those writes.
- **Remaining:** A power loss still discards the last 250 ms. Direct I/O would close that interval for UEFI variables, but OVMF writes them one byte at a time: two boots of its 2022.11 release under QEMU made about 17,400 and 4,400 writes, each of which would stop the guest for a round trip to the server. A rewrite of its whole store of 528 KiB would take minutes. swtpm 0.7 has no option to flush, and the supervisor cannot delay another process's write, so a shorter interval would only narrow the gap.
