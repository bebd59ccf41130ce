# planning-4: admission control refuses a setting that starts a queued VM (refuted)

- **Found by:** A model tester, as a change from 0.5.0.
- **How it showed:** `cluster set preemption=true` was refused in an outage.
- **Cause:** The start of the queued VM enlarges a shortfall, which admission control promises to refuse for every request.
- **Failed attempt:** Such settings were exempted. That weakened the promise, and was undone. The refusal names its remedy, `admission_control=false`.
- **Test:** `SettingThatEnlargesAShortfallNeedsAdmissionControlOff`.
