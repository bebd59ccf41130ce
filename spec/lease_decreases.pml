/* Successive decreases of the lease length, and the entry that ends the record of longer leases.
 * lease_length.pml relies on that record: a restarted voter assumes only `longest`.
 */

#include "timers.inc"

mtype = { none, request_between_decision_and_entry, expiry_not_awaited, expiry_is_reachable };

byte length = 3;
byte longest = 3;
byte older_lease_expiry;  /* The leader's bound on the leases from before the latest change. */
byte deadline;            /* Of a holder. */
bool is_expiry_decided;

active proctype Cluster() {
  do
  :: d_step { deadline = MAX(deadline, length) }
  :: d_step { COUNT_DOWN(deadline); COUNT_DOWN(older_lease_expiry) }
  :: d_step {  /* SetLease. */
       length > 1 && (!is_expiry_decided || BUG == request_between_decision_and_entry) ->
       length--;
       older_lease_expiry = longest
     }
  :: d_step {
       longest > length && (older_lease_expiry == 0 || BUG == expiry_not_awaited) ->
       is_expiry_decided = true
     }
  :: d_step { is_expiry_decided -> is_expiry_decided = false; longest = length }
  :: assert(deadline <= longest && !(BUG == expiry_is_reachable && longest == 1))
  od
}
