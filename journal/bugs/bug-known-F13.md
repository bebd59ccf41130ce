# known-F13: the fix for a truncated SCSI key list had no test

**Found by** a model's reading.

**Result.** The code was right. `KeyListIsCompleteOrAnError` in `tests/unit/storage` answers READ KEYS with 1 to 8,191 keys, with the true length and with older LIO targets' truncated one. Each list is complete, or an error that leaves the fence unconfirmed.
