// The recorded incidents. Each downtime counts from the fault.

import { readLocal } from './api.js';
import { showLiveDialog } from './dialogs.js';
import { createBadge, createButton, createDetail, createElement, createScrollingTable, createTable, createText } from './dom.js';
import { formatCount, formatDuration, formatQuantity, formatTime } from './format.js';

const formatPhase = (durationMs) => (durationMs === null ? '–' : formatDuration(durationMs));

function describeOutcome(incident) {
  const { vm_count: vmCount, recovered_count: recovered, down_count: down, unready_count: unready, withdrawn_count: withdrawn } = incident;
  return [
    `${formatCount(recovered)} of ${formatQuantity(vmCount, 'VM')} back`,
    down > 0 && `${formatCount(down)} still down`,
    unready > 0 && `${formatCount(unready)} not ready`,
    withdrawn > 0 && `${formatCount(withdrawn)} disabled or removed`,
    incident.late_count > 0 && `${formatCount(incident.late_count)} missed the objective of ${formatDuration(incident.objective_ms)}`,
    incident.is_estimate && 'times are estimates, and the outage may have been longer',
  ].filter(Boolean).join(', ');
}

async function loadIncident(id) {
  const { incident, hosts, vms } = await readLocal(`incidents/${id}`);
  const isPending = ({ outcome }) => outcome !== 'recovered' && outcome !== 'withdrawn';
  vms.sort((left, right) => isPending(right) - isPending(left) || right.outage_ms - left.outage_ms);
  return [
    createElement('p', { className: incident.down_count + incident.unready_count > 0 ? 'bad' : '' }, describeOutcome(incident)),
    createScrollingTable(['Priority', 'Back', 'Running after', 'Ready after'], incident.priorities.map((group) =>
      [group.priority, `${formatCount(group.recovered_count)} of ${formatCount(group.vm_count)}`, formatPhase(group.running_ms), formatPhase(group.ready_ms)])),
    createScrollingTable(['Host', 'Fault', 'Fenced after', 'Reason'], hosts.map((host) => [
      host.host,
      formatTime(host.fault_time_ms),
      [host.fenced_time_ms === null ? (host.kind === 'fence' ? 'not fenced' : '–') : formatDuration(host.fenced_time_ms - host.fault_time_ms),
        host.early_fence_time_ms && createDetail(`short lease ended after ${formatDuration(host.early_fence_time_ms - host.fault_time_ms)}`)],
      [createDetail(host.reason), createDetail(host.watchdog_reason)],
    ])),
    createText('muted', 'Downtime lasts from the fault until the VM runs again. Its boot follows, and ends when it is ready.'),
    createScrollingTable(['VM', 'From', 'Outcome', 'Downtime', 'Ready after', 'To'], vms.map((vm) =>
      [vm.vm, vm.host, [createBadge(vm.outcome), createDetail(vm.reason)], formatDuration(vm.downtime_ms), formatPhase(vm.ready_ms), vm.recovery_host])),
  ];
}

export async function loadIncidents() {
  const { incidents } = await readLocal('incidents');
  if (incidents.length === 0) {
    return [createText('muted', 'No incident is recorded.')];
  }
  return [createTable(['Fault', 'Longest downtime', 'Ready after'], incidents.map((incident) => [
    [
      createButton(formatTime(incident.fault_time_ms), () => showLiveDialog(`Incident ${incident.id}`, () => loadIncident(incident.id)),
        { className: 'link', name: `incident-${incident.id}` }),
      createDetail(incident.host_count === 1 ? incident.first_host : `${incident.host_count} hosts of ${incident.racks.join(', ')}`),
      incident.kind !== 'fence' && createDetail(`${incident.kind.replaceAll('_', ' ')}${incident.is_planned ? ', planned' : ''}`),
    ],
    [incident.max_downtime_ms === null ? 'none' : formatDuration(incident.max_downtime_ms), createDetail(describeOutcome(incident))],
    formatPhase(incident.ready_ms),
  ]))];
}
