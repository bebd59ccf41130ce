# domains-8: The guard killed an earlier domain with a VM's name

- **Found by** a model tester of the fixes of definitions. 0.5.0 has it too.
- **Symptom.** It did so if the VM's XML had no UUID, or after a start of the VM was refused on that host.
- **Cause.** A missing UUID matched every domain, and the guard forgot a tolerated domain while a supervisor held its name.
- **Fix.** It compares the derived UUID, and remembers tolerated domains by name and process id.
- **Cost.** None.
- **Test.** `tests/unit/daemon/running_original_test.cc`: VmWithoutUuidIsComparedByItsDerivedUuid; `tests/system/test_domain_guard.py`: test_earlier_domain_survives_a_supervisor_that_held_its_name.
