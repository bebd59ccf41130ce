# Which restarted voters count

**Problem.** With one of three hosts down, a reboot of a second stopped the cluster until an operator came. After a power
loss, 60 of 81 voters did not start. Yet two ordinary restores from file copies, in four voters, lost a request.

`spec/reboot.pml` has the rules, and a failing variant for each simpler one.

| Option | Verdict |
|---|---|
| Peers confirm the position that a voter announced | Unsafe: its shutdown image can be restored after it has voted again |
| A notice to the leader, for one term and one boot | Chosen. The voter takes no step after it, or its own barrier would end the notice |
| Trust every readable disk, as etcd does | `trust_intact_disks`, off by default: one rollback loses a `Revoke`. Each counted voter must have stored it, or a restored disk turns it on again |
| A cold quorum of two thirds | Chosen, with at least one tolerated stale disk: 54 of 81 tolerates 13 instead of 20 |

## Copies

A copy has another inode and birth time. My first plan was to treat it as an empty disk. That would stop three voters after
a power loss and one restore, which 0.4.0 survives, and four voters with two copies even once the newest log is back. So
copies count, up to the tolerated number; the other disks of the quorum then intersect every majority. The price is that
copies and undetected rollbacks share one budget. This rule is tested, but not modelled.

I also considered starting once every voter has answered, however many are copies. The lost entry may have been on exactly
those, so that remains the operator's decision.

## Removing a voter

Until a removal is known to be committed, the cold quorum is that of the previous voters. The model also counts the
removed voter; the code does not, since a removed host is fenced. So a reboot between the append and the commit of a
removal from three voters needs `accept-bare-majority`. Four of 600 random runs ended there, and the test's condition
for progress now includes this rule.

## Full disks

An idle cluster writes nothing, so a full disk showed only in the next recovery. Free pages inside SQLite would reserve
space without a race, but cost every host megabytes of writes at its start. Instead `raft.log` has 512 KiB allocated, and a
reserve file is deleted when a write fails. A program that still fills the disk can win the race for that space.
