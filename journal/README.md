# Journal

Each file records one design decision: the problem, the options that were tried, their numbers, and what failed.
An entry describes the code of its time; [the manual](../README.md#manual) describes today's. [bugs/](bugs) has one note for each bug.

## Leases and consensus

- [The lease protocol: revocation, voter changes and length changes](lease-protocol.md)
- [Deleting lease mechanisms, and the recovery under delay](lease-simplification.md)
- [The short lease in the replicated state and the host agent](early-release.md)
- [Aggregated rounds](aggregated-rounds.md)
- [Renewal traffic: idle cost, retries and recovery under loss](renewal-traffic.md)
- [The grant record](grant-record.md)
- [Delayed renewals of a dead host](delayed-renewals.md)
- [Committing a fence at the end of its margin](delayed-commit.md)
- [The majority's side of the short lease](short-lease-majority.md)
- [Verifying the short lease as a whole](short-lease-verification.md)
- [Which images an early start needs fenced](fence-coverage.md)
- [The short lease with failed OSDs, and with other watchdog devices](short-lease-gaps.md)
- [The short lease's tolerances on real storage](short-lease-tolerances.md)
- [The grace period after a stall](stall-grace.md)
- [Resuming after a stall](resuming-after-stalls.md)
- [When a host that renews its lease is revoked](revoking-renewing-hosts.md)
- [A frozen host that returns while it is being revoked](revoking-returned-hosts.md)
- [Elections with 1,000 voters and 10 s round trips](elections.md)
- [Which restarted voters count](restarted-voters.md)
- [A second fault in a bare majority](bare-majority.md)
- [Voters that forget](stale-disks.md)
- [The latency of one commit](commit-latency.md)
- [One leader, 1,000 followers](log-fan-out.md)
- [Removing the log's speed work](log-simplification.md)
- [Rack relays](rack-relays.md)
- [The node: relays, requests and the leader's state](node.md)
- [The leader evaluates a request, and replicas apply its effect](state-deltas.md)
- [Disks are records](disk-records.md)
- [Peer transport](peer-transport.md)
- [Peer authentication](peer-authentication.md)

## Fencing and storage

- [Image keys and labels, on the host's side](image-labels.md)
- [The 26 ways in which 0.6.0 could lose data](data-loss-rows.md)
- [The watchdog's processes, timers and files](watchdog.md)
- [A watchdog protocol that can change](watchdog-protocol.md)
- [The watchdog's side of the short lease](short-lease-watchdog.md)
- [The device's share of the stop budget](device-stop-budget.md)
- [Pause or kill on the loss of a lease](pause-mode.md)
- [A freeze that is verified](verified-freeze.md)
- [When a stop counts](stop-confirmation.md)
- [The storage fence on Ceph, SCSI and NFSv4](storage-fence.md)
- [Slots on the block service and on Ceph, and the fence before an early start](slot-stores.md)
- [The fence and the slots on NFSv4](nfs-fence.md)
- [The fast fence and the slots on iSCSI](iscsi-fence.md)
- [When the loss of storage moves a VM](datastore-health.md)
- [Keeping a replaced cluster off the storage](cluster-claims.md)
- [The block service: nbdkit or a server of our own](block-service.md)

## Cluster state and placement

- [Representation of the replicated state](cluster-state.md)
- [The cost of applying a recovery](cluster-apply-cost.md)
- [Large states: parse once, and work off the fencing thread](large-states.md)
- [Definitions apart from the hot state](stored-definitions.md)
- [Planning on a copy, and incremental admission](planning-on-a-copy.md)
- [The feature version](feature-version.md)
- [Checks before a request is stored](admission.md)
- [Storage that a VM writes beside its images](secondary-storage.md)
- [A bulk restart and its preview](bulk-restart-order.md)
- [Returns after several drains, and a failure during a drain](drain-history.md)
- [Refused drains, rolls, and the stop of all VMs](rolling-maintenance.md)
- [Hosts report what they offer](host-offers.md)
- [One problem and one solver for every placement](placement-solver.md)
- [Packing in a shortage](placement-packing.md)
- [Spreading or best fit](placement-spreading.md)
- [Making room, and rebalancing](rebalancing.md)
- [Failback](failback.md)
- [Migrations at the link's speed](migration-scheduling.md)
- [Starts on slow hosts](slow-hosts.md)
- [Placement after a restart of the whole cluster](cluster-restart.md)
- [A start throttle that ends gradually](start-throttle.md)
- [Boot admission](boot-admission.md)
- [Memory of the daemon and the watchdog](memory.md)

## Guests

- [Where libvirt runs](libvirt-driver.md)
- [From the placements to the last VM's first write](launch-path.md)
- [The idle cost of 40 guests, and qfence's share of a launch](idle-supervisors.md)
- [Accepting only definitions that can be recovered](accepting-definitions.md)
- [Following the running domain](following-the-domain.md)
- [A QMP proxy in the supervisor](qmp-proxy.md)
- [Restarting hung guests](guest-health.md)
- [Ready, not only running](readiness.md)
- [The recovery forecast](forecast.md)
- [Releasing and importing running guests](releasing-guests.md)

## Operation

- [Keeping the API out of a recovery's way](api-load.md)
- [Removed tokens, concurrent edits and the API's memory](api-preconditions.md)
- [The operator role and expiring tokens](delegation.md)
- [Tags and selectors](tags-and-selectors.md)
- [Incidents: record an outage instead of reconstructing it](incidents.md)
- [Notifications: compare conditions, do not queue events](notifications.md)
- [What screenshots of the web page showed](web-page.md)
- [A web page that does not mislead during an outage](web-page-outcomes.md)
- [Disaster recovery: backups that are newest, and restores that succeed](disaster-recovery.md)
- [Telling an upgrade from a shutdown](packaging.md)
- [Caveats that excused an unsafe default](unsafe-defaults.md)

## Build and tests

- [The source layout and the build time](layout-and-build.md)
- [CI's schedule](ci.md)
- [The deterministic simulator](simulator.md)
- [Running a cluster of real processes on one machine](lab.md)
- [Network faults without privileges](lab-network.md)
- [The lab did not restart a libvirtd that crashed](lab-libvirtd-crash.md)
- [A strict checker without false alarms](checker.md)
- [One Python checker, and the lab's libraries](one-checker.md)
- [The testbed](testbed.md)
- [Tests that were loosened before 0.6.0](loosened-tests.md)
- [Loosened tests of the testbed](loosened-testbed-tests.md)

## Measurements

- [Where the time goes](where-the-time-goes.md)
- [Baseline](baseline.md)
- [Measurements up to 0.4.0](measurements-0.4.0.md)
- [The stand-in targets, against 0.4.0](targets-0.5.md)
- [What the fixes of 0.6.0 cost](costs-0.6.0.md)
- [1,000 hosts on 32 cores, and tuning attempts at 80](large-lab.md)
- [Runs on separate machines](separate-machines.md)
- [2,000 hosts on the short lease](two-thousand-hosts.md)
- [A rack of QEMU guests on Ceph](ceph-rack.md)
- [What we take from other HA managers](peers.md)

## Reviews

- [Fault campaigns for 0.5.0](review-campaigns-0.5.md)
- [Following the manual as a new user](review-new-user.md)
- [Review of the fences and the freeze against outside sources](review-outside-sources.md)
- [Model review: an independent check of the promises](review-promises.md)
- [Review of 0.5.0's promises](review-promises-0.5.md)
- [Model review: external specifications](review-specifications.md)
- [Model review: the speed work after f79cca3](review-speed-work.md)
- [Model review of the structure](review-structure.md)
