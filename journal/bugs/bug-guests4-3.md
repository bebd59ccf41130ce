# guests4-3: the definition that an adoption removed returns

**Found by** a model tester. After `import libvirt`, a snapshot or backup, and a restart of libvirtd, the domain was persistent again. The VM could not start on that host, although it had no `problem`.

**Cause.** libvirt keeps the definition of a running domain in memory after `virDomainUndefine`, and saves it at the end of each job.

**Fix.** `remove_definition` marks the definition first. A start or incoming migration removes a marked one, and refuses any other as before. A running guest with a marked definition counts as managed.
A periodic removal was rejected: a backup tool's `dumpxml --inactive` has the mark too, and an operator may define that XML after removing the VM.

**Remains.** A guest that 0.5.0 adopted has no mark. `doctor` lists its definition, with the remedy.

**Cost.** None. **Test.** `test_vm_starts_although_libvirt_has_saved_its_removed_definition_again`, which failed before the fix.
