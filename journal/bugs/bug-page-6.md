# page-6: the recovery panel mixed outages

**Found by** a model tester of the web page. A new failure was drawn on a finished incident's timeline, and the counts exceeded the timeline's.

**Cause.** A finished incident stayed current for 10 minutes. The counts cover every unfinished incident, and the timeline only the latest.

**Fix.** A later outage ends a finished incident's display, and the page states what each part covers. A finished incident stays in the counts for as long as a later one that overlaps it.

**Test.** `StaleViewTest.NewOutageIsNotShownOnTheTimelineOfAFinishedOne` and `RecoveredCountDoesNotFallDuringAnOutage`.
