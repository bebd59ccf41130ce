# guests-12: a paused clone of a managed guest is destroyed

- **Found by:** A model tester.
- **How it showed:** `qfenced` destroyed it within 30 s, and `import libvirt` omitted it.
- **Cause:** The clone inherited a marker that named no domain.
- **Fix:** The marker has the domain's name, and a persistent domain is never managed. A transient clone of a guest that 0.5.0 started still has a marker without a name.
- **Cost:** None.
- **Test:** `RenamedCloneIsUnmanaged` in tests/unit/libvirt/definition_changes_test.cc.
