# clients-3, clients-4: empty arguments consumed a flag or widened a selection

**Found by** a model tester. `--idempotency-key= --dry-run` stored a removal, and `vm remove , --tag web` removed every VM of the tag.

**Cause.** CLI11 drops an empty value after `=` and a list without elements. An option then takes the next word, whatever it is, and a positional argument counts as absent.

**Fix.** Each such value becomes an explicit empty word before parsing. An option refuses a value that starts with `--`, which covers an unquoted empty variable. `datastore add --hosts ""`, which meant all hosts, is refused. Cost: an idempotency key cannot start with `--`.

**Test.** `tests/system/test_empty_arguments.py`.
