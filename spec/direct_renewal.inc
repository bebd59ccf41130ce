/* All-to-all renewal: the newest renewal, and the newest grant of each voter, are in flight. */

byte renewal;
byte grant[3];

inline advance_direct_timers() {
  advance_core_timers();
  COUNT_DOWN(renewal);
  COUNT_DOWN_ALL(grant)
}

inline receive_renewal(voter) {
  renewal > 0 && MAY_GRANT(voter) -> expiry[voter] = LEASE + MARGIN; grant[voter] = renewal
}

inline receive_grant(voter) {
  grant[voter] > 0 ->
  granted[voter] = MAX(granted[voter], (BUG == deadline_from_acknowledgement -> LEASE : grant[voter]))
}

active proctype Network() {
  do
  :: renewal = LEASE
  :: d_step { receive_renewal(0) }
  :: d_step { receive_renewal(1) }
  :: d_step { receive_renewal(2) }
  :: d_step { receive_grant(0) }
  :: d_step { receive_grant(1) }
  :: d_step { receive_grant(2) }
  od
}
