# history-15: a stream with since_ms hid a gap

**Found by** a model tester. Evicted events were omitted without a `gap` event.

**Cause.** Any `follow` parameter, even `false`, cleared the gap.

**Fix.** Only a stream without a starting point clears it.

**Test.** `StaleViewTest.StreamSinceATimeStartsWithItsGap`.
