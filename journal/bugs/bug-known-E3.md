# known-E3: a leader with 0.4.0 checks neither the token nor `If-Match`

- **Found by:** a model's reading.
- **How it showed:** During an upgrade, a lagging host committed a change with a removed token, and an outdated `If-Match` was
  accepted.
- **Cause:** Only the leader checked these conditions.
- **Fix:** Below feature version 1, the receiving host checks both after a linearizable read.
- **Cost and limits:** One more round trip for each change until that upgrade ends. Two edits within one commit time can still
  both pass, and a host with 0.4.0 checks nothing: only the released leader could order them, and refusing `If-Match` would end
  `vm set` during the upgrade.
- **Test:** `EarlierLeaderTest`.

**Still open,** and expected to fail: `EarlierLeaderKnownIssueTest.SimultaneousChangeFailsTheEntityTag`.
