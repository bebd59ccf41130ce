# planning-1: admission control refused a disable that only frees capacity

- **Found by:** A model tester, as a regression of an earlier fix.
- **How it showed:** Disabling a dependency with or after its dependents was refused if a queued VM would take the capacity.
- **Cause:** The check ignored whether a dependent stays active.
- **Fix:** A disable is checked only if an active HA VM starts after the disabled one.
- **Cost:** None.
- **Test:** `DependencyWithoutActiveDependentsCanBeDisabled`.
