# Each host exports its own view of the cluster, so cluster-wide rules aggregate by job. Use one
# scrape job for each cluster. Rules about the replicated state use only the leader's view, because
# a host in a minority keeps exporting an old one.
groups:
  - name: qfence
    rules:
      - alert: QfenceNoQuorum
        expr: max by (job) (qfence_voters_reached - qfence_voters_needed) < 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No host reaches a majority of voters. VMs stop when their leases end.

      - alert: QfenceNoLeader
        expr: max by (job) (qfence_has_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The cluster has no leader, so it recovers no VM. Run qfence status.

      # At least half of the tolerated losses have happened.
      - alert: QfenceQuorumAtRisk
        expr: |
          max by (job) (qfence_voters_reached - qfence_voters_needed) >= 0
            <= max by (job) (qfence_voters - qfence_voters_needed) / 2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The cluster can lose only {{ $value }} more voters.

      - alert: QfenceLowLeaseSlack
        expr: qfence_lease_slack_min_seconds < 0.4 * qfence_lease_seconds
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.instance }} came within {{ $value | printf "%.1f" }} s of stopping its VMs.
            Check its cluster links.

      - alert: QfenceVmsQueued
        expr: max by (job) (qfence_vms{state="queued"} and on (job, instance) qfence_is_leader == 1) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} VMs are queued. Run qfence vm list --state queued."

      - alert: QfenceVmsInError
        expr: max by (job) (qfence_vms{state="error"} and on (job, instance) qfence_is_leader == 1) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} VMs are no longer restarted. Run qfence vm list --state error."

      - alert: QfenceVmsWithProblem
        expr: max by (job) (qfence_vms_with_problem and on (job, instance) qfence_is_leader == 1) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} VMs cannot be recovered safely. Run qfence doctor."

      - alert: QfenceVmNotRecovered
        expr: |
          max by (job, vm, cause) (qfence_vm_down_seconds and on (job, instance) qfence_is_leader == 1) > 120
        labels: {severity: critical}
        annotations:
          summary: "VM {{ $labels.vm }} is still down: {{ $labels.cause }}. Run qfence vm explain."

      - alert: QfenceNoHeadroom
        expr: min by (job, domain) (qfence_loss_survivable and on (job, instance) qfence_is_leader == 1) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The loss of one {{ $labels.domain }} is not survivable. Run qfence status.

      - alert: QfenceDisarmed
        expr: |
          max by (job) (
            qfence_disarmed + qfence_arming_unconfirmed_hosts and on (job, instance) qfence_is_leader == 1
          ) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Hosts are disarmed, so their VMs would not be recovered. Run qfence status.

      - alert: QfenceHostsFenced
        expr: max by (job) (qfence_hosts{state="fenced"} and on (job, instance) qfence_is_leader == 1) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} hosts are fenced. Run qfence host list --state fenced."

      - alert: QfenceHostsDegraded
        expr: |
          max by (job, condition) (
            qfence_host_conditions{condition=~"hypervisor_unresponsive|link_down|quarantined|storage_failed"}
              and on (job, instance) qfence_is_leader == 1
          ) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} hosts are in the condition {{ $labels.condition }}."

      - alert: QfenceDatastoreUnavailable
        expr: |
          max by (job, datastore) (
            qfence_datastore_hosts{health=~"lost|unusable"} and on (job, instance) qfence_is_leader == 1
          ) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} hosts cannot use datastore {{ $labels.datastore }}. Run qfence datastore list."

      # The counter also shows a failure that a later attempt has repaired.
      - alert: QfenceStorageFenceFailed
        expr: |
          max by (job, datastore) (
            (qfence_datastore_overdue_fences > 0 or increase(qfence_datastore_fence_failures_total[15m]) > 0)
              and on (job, instance) qfence_is_leader == 1
          )
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: A fence on datastore {{ $labels.datastore }} failed, so VMs were recovered with one barrier.

      - alert: QfenceStateDiskFailing
        expr: qfence_state_disk_failing == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The state disk of {{ $labels.instance }} is full or failing. Run qfence doctor."

      # A fence takes one lease, which is at most 100 s. It may be overdue for lack of a leader.
      - alert: QfenceFenceOverdue
        expr: |
          max by (job) (
            qfence_vms_awaiting_fence and on (job, instance) qfence_voters_reached >= qfence_voters_needed
          ) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} VMs still wait for the fence of their host. Run qfence status."

      - alert: QfenceWatchdogDeviceFailed
        expr: qfence_watchdog_device_failed == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "The watchdog device of {{ $labels.instance }} fails, so the host takes no lease."

      - alert: QfenceWatchdogDisconnected
        expr: qfence_watchdog_connected == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no watchdog, so it can run no VM."
