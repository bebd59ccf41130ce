# A watchdog protocol that can change

An upgrade leaves the old watchdog running, since its restart kills the VMs. That of 0.4.0 decodes
positionally, and closes the connection after a trailing byte or an unknown type. So no message could gain a field,
and following a live definition, failure classes and device errors all needed one.

| option | result |
|---|---|
| protobuf-lite | Rejected on paper: it would be most of the code in locked memory, and the old encoding would have to stay beside it. |
| A second socket, or a version file in the runtime directory | Rejected on paper: both are stale after a downgrade. |
| Try the new version, and fall back when the connection closes | Rejected on paper: a closed connection also means a dead watchdog, which ends the incarnation. |
| Offer the version with a message that 0.4.0 decodes and ignores | Chosen: an empty `WatchdogInfo`, sent in the wrong direction. |

The new encoding is the old one with a length before each record, so one list of fields serves both. A daemon of 0.4.0
never makes the offer, and is answered in its own version. We ran two process tests with the new client against the released watchdog.

Most new values concern only the daemon and the driver. They travel as attributes that the watchdog forwards without
interpreting them, so the next release can add some without a restart of the watchdog, and the audited code does not grow.
A failure class is a prefix of the error text instead, because it must also pass the old watchdog.
