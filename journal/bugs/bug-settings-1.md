# settings-1: `service_links` could not be unset

**Found by** a model. An empty list was refused.

**Cause.** A merge of settings cannot tell an empty list from an absent one.

**Fix.** `UpdateSettings` has `unset_service_links`, which needs feature version 2.

**Test.** `test_service_links.py`; it was an expected failure before.
