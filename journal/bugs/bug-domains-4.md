# domains-4: An unchanged inventory was always reported as updated

- **Found by** a model tester of the fixes of definitions. One of those fixes caused it.
- **Symptom.** After one backup, each apply and dry run reported a change of `libvirt_xml`.
- **Cause.** The stored XML inherits the devices' revision, but the response compared the request's XML without it.
- **Fix.** The comparison adds the revision as the entry does.
- **Cost.** None.
- **Test.** `tests/system/test_device_revisions.py`: test_repeated_inventory_is_unchanged_after_a_backup.
