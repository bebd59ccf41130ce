# history-8: (also clients-10) an event stream stayed on a cut-off host

**Found by** two model testers. `events --follow` printed neither the fence nor a warning.

**Cause.** The event routes never asked whether the host was current.

**Fix.** A list has `stale`. A stream opens only after a linearizable read, and ends once such reads have failed for 10 s, so the CLI moves on. That costs one read for each list, and one every 2 s on a host with streams.

**Test.** `StaleViewTest.StreamOutlastsAShortStallAndEndsInALongOne` and `HostThatIsBehindIsNotReadyAndMarksItsEvents`.
