# Each host exports its own view of the cluster, so cluster-wide rules aggregate by job. Use one
# scrape job for each cluster. Rules about the replicated state use only the leader's view, because
# a host in a minority keeps exporting an old one.
#
# Alerts read recorded series, which keep their last value while their source is not scraped, so
# that no alert resolves for lack of data. They end when the scrape target is removed.
groups:
  - name: qfence
    rules:
      - record: qfence:leader_view
        expr: |
          max without (instance) (
            (
              label_replace(
                {__name__=~"qfence_vms|qfence_vms_with_problem|qfence_vm_down_seconds|qfence_vm_not_ready_seconds|qfence_hosts|qfence_hosts_without_service_link|qfence_host_conditions|qfence_long_lease_hosts|qfence_loss_survivable|qfence_forecast_late_vms|qfence_disarmed|qfence_arming_unconfirmed_hosts|qfence_datastore_hosts|qfence_datastore_overdue_fences"},
                "metric", "$1", "__name__", "qfence_(.+)")
              or label_replace(
                increase(qfence_datastore_fence_failures_total[15m]), "metric", "recent_fence_failures", "", "")
            ) and on (job, instance) qfence_is_leader == 1
          )
          or (qfence:leader_view unless on (job) qfence_is_leader == 1) and on (job) up
          # A leader exports no headroom and no forecast while it computes them.
          or (
            qfence:leader_view{metric="loss_survivable"}
              unless on (job, domain) (qfence_loss_survivable and on (job, instance) qfence_is_leader == 1)
            or qfence:leader_view{metric="forecast_late_vms"}
              unless on (job, domain) (qfence_forecast_late_vms and on (job, instance) qfence_is_leader == 1)
          ) and on (job) up

      - record: qfence:best_view
        expr: |
          label_replace(max by (job) (qfence_voters_reached - qfence_voters_needed), "metric", "spare_voters", "", "")
          or label_replace(max by (job) (qfence_voters - qfence_voters_needed), "metric", "max_spare_voters", "", "")
          or label_replace(max by (job) (qfence_has_leader), "metric", "has_leader", "", "")
          or label_replace(
            max by (job) (
              qfence_vms_awaiting_fence and on (job, instance) qfence_voters_reached >= qfence_voters_needed
            ), "metric", "vms_awaiting_fence", "", "")
          or qfence:best_view and on (job) up

      - record: qfence:host_view
        expr: |
          max by (job, instance, metric) (
            label_replace(
              {__name__=~"qfence_lease_seconds|qfence_lease_slack_min_seconds|qfence_state_disk_failing|qfence_watchdog_connected|qfence_watchdog_device_failed"},
              "metric", "$1", "__name__", "qfence_(.+)")
          )
          or qfence:host_view and on (job, instance) up

      - alert: QfenceNotScraped
        expr: max by (job) (up) == 0 and on (job) qfence:best_view
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No host answers Prometheus, so the other alerts show the last known state.

      - alert: QfenceNoQuorum
        expr: max by (job) (qfence:best_view{metric="spare_voters"}) < 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No host reaches a majority of voters. VMs pause or stop when their leases end.

      - alert: QfenceNoLeader
        expr: max by (job) (qfence:best_view{metric="has_leader"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The cluster has no leader, so it recovers no VM. Run qfence status.

      # At least half of the tolerated losses have happened.
      - alert: QfenceQuorumAtRisk
        expr: |
          max by (job) (qfence:best_view{metric="spare_voters"}) >= 0
            <= max by (job) (qfence:best_view{metric="max_spare_voters"}) / 2
          # The loss of the quorum does not resolve it.
          or 0 * max by (job) (ALERTS{alertname="QfenceQuorumAtRisk", alertstate="firing"})
            and on (job) qfence:best_view{metric="spare_voters"} < 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The cluster can lose only {{ $value }} more voters.

      - alert: QfenceLowLeaseSlack
        expr: |
          min by (job) (
            qfence:host_view{metric="lease_slack_min_seconds"}
              < on (job, instance) 0.4 * qfence:host_view{metric="lease_seconds"}
          )
        labels: {severity: warning}
        annotations:
          summary: >-
            A host came within {{ $value | printf "%.1f" }} s of stopping its VMs.
            Run qfence host list, and check the cluster links.

      - alert: QfenceVmsQueued
        expr: max by (job) (qfence:leader_view{metric="vms", state="queued"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} VMs are queued. Run qfence vm list --state queued."

      - alert: QfenceVmsInError
        expr: max by (job) (qfence:leader_view{metric="vms", state="error"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} VMs are no longer restarted. Run qfence vm list --state error."

      - alert: QfenceVmsWithProblem
        expr: max by (job) (qfence:leader_view{metric="vms_with_problem"}) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} VMs cannot be recovered safely. Run qfence doctor."

      - alert: QfenceVmNotRecovered
        expr: max by (job, vm, cause) (qfence:leader_view{metric="vm_down_seconds"}) > 120
        labels: {severity: critical}
        annotations:
          summary: "VM {{ $labels.vm }} is still down: {{ $labels.cause }}. Run qfence vm explain."

      - alert: QfenceVmNotReady
        expr: max by (job, vm) (qfence:leader_view{metric="vm_not_ready_seconds"}) > 60
        labels: {severity: critical}
        annotations:
          summary: "VM {{ $labels.vm }} runs but is not ready. Run qfence vm explain."

      - alert: QfenceNoHeadroom
        expr: min by (job, domain) (qfence:leader_view{metric="loss_survivable"}) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The loss of one {{ $labels.domain }} is not survivable. Run qfence status.

      - alert: QfenceObjectiveAtRisk
        expr: max by (job, domain) (qfence:leader_view{metric="forecast_late_vms"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} VMs would miss the recovery objective after the loss of their {{ $labels.domain }}. Run qfence status."

      - alert: QfenceDisarmed
        expr: max by (job) (qfence:leader_view{metric=~"disarmed|arming_unconfirmed_hosts"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Hosts are disarmed, so their VMs would not be recovered. Run qfence status.

      - alert: QfenceHostsFenced
        expr: max by (job) (qfence:leader_view{metric="hosts", state="fenced"}) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} hosts are fenced. Run qfence host list --state fenced."

      - alert: QfenceHostsDegraded
        expr: |
          max by (job, condition) (
            qfence:leader_view{metric="host_conditions", condition=~"hypervisor_unresponsive|link_down|quarantined|storage_failed"}
          ) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} hosts are in the condition {{ $labels.condition }}."

      # The other causes follow from the configuration, or have alerts of their own.
      - alert: QfenceHostsOnLongLease
        expr: |
          max by (job, cause) (
            qfence:leader_view{metric="long_lease_hosts", cause=~"late_renewals|no_storage_filter|slot_failed|starting|unstable"}
          ) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} hosts would fail over late: {{ $labels.cause }}. Run qfence cluster failover."

      - alert: QfenceServiceLinkLost
        expr: max by (job) (qfence:leader_view{metric="hosts_without_service_link"}) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} hosts have lost the network of their VMs. Run qfence status."

      - alert: QfenceDatastoreUnavailable
        expr: max by (job, datastore) (qfence:leader_view{metric="datastore_hosts", health=~"lost|unusable"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} hosts cannot use datastore {{ $labels.datastore }}. Run qfence datastore list."

      # The counter also shows a failure that a later attempt has repaired.
      - alert: QfenceStorageFenceFailed
        expr: max by (job, datastore) (qfence:leader_view{metric=~"datastore_overdue_fences|recent_fence_failures"}) > 0
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: A fence on datastore {{ $labels.datastore }} failed, so VMs were recovered with one barrier.

      - alert: QfenceStateDiskFailing
        expr: max by (job, instance) (qfence:host_view{metric="state_disk_failing"}) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The state disk of {{ $labels.instance }} is full or failing. Run qfence doctor."

      # VMs count from their host's silence or revocation, and the fence follows within one lease,
      # which is at most 100 s. It may be overdue for lack of a leader.
      - alert: QfenceFenceOverdue
        expr: max by (job) (qfence:best_view{metric="vms_awaiting_fence"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} VMs still wait for the fence of their host. Run qfence status."

      - alert: QfenceWatchdogDeviceFailed
        expr: max by (job, instance) (qfence:host_view{metric="watchdog_device_failed"}) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "The watchdog device of {{ $labels.instance }} fails, so the host takes no lease."

      - alert: QfenceWatchdogDisconnected
        expr: max by (job, instance) (qfence:host_view{metric="watchdog_connected"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no watchdog, so it can run no VM."
