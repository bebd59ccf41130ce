# clients-18: (also known-B12) a failed message was dropped when its condition ended

**Found by** a model tester, and a model's reading. The receiver never learned of the condition, and `status` warned without end.

**Cause.** Each attempt described only the difference from the last delivery.

**Fix.** From feature version 2 on, the state keeps the failed message, and the leader repeats it if a new one would omit one of its changes. That costs one log entry for each distinct failed message. Below that version, a `test` message ends the warning. An `error` that ends before any attempt is found in the VM's history of 12 transitions, and reported as `vms_failed`. A lack of headroom, or a start that was only late, has no such record, and is still not reported if it ends first.

**Test.** `NotificationTest.RepeatsAFailedMessageAfterTheHeadroomHasReturned` and `RepeatsAFailedMessageAfterItsVmHasReturned`. `ReportsEachErrorOnceEvenIfItEndsBeforeAnAttempt` failed before.

**Still open,** and expected to fail: `ViewKnownIssueTest.WebhookReportsAShortageThatEndedBetweenTwoAttempts`.
