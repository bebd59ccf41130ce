# clients-17: an empty list was acknowledged and ignored

**Found by** a model tester. Four `set` commands exited with 0 and kept the old list.

**Cause.** A protobuf message cannot tell an empty list, string or number from an absent one, and these commands treat an absent field as unchanged.

**Fix.** The CLI sends the empty value. After a linearizable read, the API refuses it, with the remedy, unless the stored field is empty too. This covers strings and numbers, and needs no new log format. Cost: one more round trip for changes of hosts, datastores and settings.

**Test.** `test_empty_value_is_refused_unless_the_field_is_empty` in `tests/system/test_empty_arguments.py`.
