# domains-6: The real path of a linked disk got a second writer

- **Found by** a model tester of the fixes of definitions. 0.5.0 has it too.
- **Symptom.** A VM named its disk through a link. The hook and the guard admitted a domain with the real path.
- **Cause.** The hook resolved a VM's path only below `/dev`, and the guard resolved none.
- **Fix.** Both resolve every path for a new domain, on threads with a timeout of 2 s.
- **Cost.** A hung path delays an unmanaged start by up to 4 s, and can hide other links. A domain that ran before the VM or the daemon is still compared as text.
- **Test.** `tests/system/test_domain_guard.py`: test_copy_with_another_path_of_the_disk_is_refused_and_killed.
