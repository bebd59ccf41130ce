// The parts of the page that show GET /v1/status.

import { createBadge, createBanner, createButton, createDetail, createElement, createScrollingTable, createTable, createText, getElement, updateChildren } from './dom.js';
import { createFailover } from './failover.js';
import { createForecast } from './forecast.js';
import { formatCount, formatDuration, formatQuantity, formatResources } from './format.js';
import { filterVms } from './vms.js';

const STATISTIC_LABELS = ['Voters reached', 'Hosts online', 'VMs running', 'Loss of any one host', 'Loss of any one rack'];

function createStatistic(label, value, severity, detail) {
  return createElement('div', { className: `card statistic ${severity}` },
    createText('muted', label), createElement('strong', {}, value), createText('muted', detail));
}

function describeCounts(counts, names, fallback) {
  return names.filter((name) => counts[name] > 0)
    .map((name) => `${formatCount(counts[name])} ${name}`).join(', ') || fallback;
}

function createHeadroomStatistic(domain, { headroom, fences }) {
  const label = `Loss of any one ${domain}`;
  if (!headroom || fences.length > 0) {
    return createStatistic(label, 'Unknown', 'inactive', fences.length > 0 ? 'while hosts are silent' : 'being computed');
  }
  const [worst, ...others] = headroom[domain].shortfalls;
  if (!worst) {
    return createStatistic(label, 'Survivable', 'good', 'every HA VM would fit');
  }
  const cause = worst.blocking_rules.length > 0
    ? `${formatResources(worst)} queued; see rule ${worst.blocking_rules[0]}` : `lacks ${formatResources(worst)}`;
  return createStatistic(label, 'At risk', 'warning',
    `${worst.name}${others.length > 0 ? ` (or ${formatQuantity(others.length, 'other')})` : ''}: ${worst.loses_quorum ? 'no majority left' : cause}`);
}

function createStatistics(status) {
  const { quorum, host_counts: hosts, vm_counts: vms, racks, fences, recovery } = status;
  const formatRatio = (part, total) => `${formatCount(part)} / ${formatCount(total)}`;
  const silentCount = fences.filter((fence) => fence.state === 'silent' && fence.rack).length;
  const [onlineCount, hostCount] = ['online_count', 'host_count'].map((name) => racks.reduce((sum, rack) => sum + rack[name], 0));
  const unreachedCount = quorum.voter_count - quorum.reached; // This precedes silence by a quarter of the lease.
  const runningCount = Math.max(0, vms.running + vms.migrating - recovery.waiting - status.guests_not_executing);
  const vmSeverity = recovery.waiting + status.guests_not_executing + status.down_vms.length + vms.queued + vms.error
    + status.readiness_counts.not_ready > 0 ? 'warning' : 'good';
  // Only a revocation shows that a host has failed: the serving host may be the only one that cannot reach it.
  const countVms = (state) => fences.reduce((sum, fence) => sum + (fence.state === state ? fence.vm_count : 0), 0);
  const impairedCounts = {
    'on failed hosts': countVms('revoked'),
    [`on hosts that ${status.host} cannot reach`]: countVms('silent'),
    'paused, blocked or unconfirmed': status.guests_not_executing,
    booting: status.readiness_counts.booting,
    'not ready': status.readiness_counts.not_ready,
  };
  const vmDetail = describeCounts({ ...vms, ...impairedCounts },
    [...Object.keys(impairedCounts), 'starting', 'waiting', 'queued', 'error', 'stopping', 'stopped'], 'none is down');
  return [
    createStatistic('Voters reached', formatRatio(quorum.reached, quorum.voter_count),
      unreachedCount === 0 ? 'good' : 'warning', `needs ${quorum.needed}, leader ${quorum.leader ?? 'unknown'}`),
    createStatistic('Hosts online', formatRatio(onlineCount, hostCount), onlineCount === hostCount && unreachedCount === 0 ? 'good' : 'warning',
      describeCounts({ ...hosts, silent: silentCount }, ['silent', 'revoked', 'fenced', 'new', 'draining'],
        unreachedCount === 0 ? 'all renew their leases' : `no answer from ${formatQuantity(unreachedCount, 'voter')}`)),
    createStatistic('VMs running', formatRatio(runningCount, vms.total), vmSeverity, vmDetail),
    createHeadroomStatistic('host', status),
    createHeadroomStatistic('rack', status),
  ];
}

function createQueue({ queue, vm_counts: { queued } }) {
  if (queued === 0) {
    return [createText('muted', 'No VM is queued.')];
  }
  return [
    createElement('div', { className: 'heading' },
      createText('muted', `${formatQuantity(queued, 'VM')} queued${queued > queue.length ? `; the first ${queue.length}:` : ''}`),
      createButton('Show all', () => filterVms({ state: 'queued' }))),
    createTable(['#', 'VM', 'Priority', 'Waiting'], queue.map((vm) =>
      [vm.queue_position, [vm.name, createDetail(vm.reason)], vm.priority, formatDuration(vm.waiting_ms)])),
  ];
}

function createDownVms({ down_vms: vms }) {
  return vms.length === 0 ? [] : [createScrollingTable(['Down longest', 'State', 'Downtime'], vms.map((vm) => [
    [vm.vm, createDetail(vm.reason)],
    [createBadge(vm.state), vm.needs_operator && createDetail('needs an operator')],
    formatDuration(vm.downtime_ms),
  ]))];
}

function createDatastores({ datastores }) {
  if (datastores.length === 0) {
    return [createText('muted', 'No datastore is declared.')];
  }
  return [createTable(['Name', 'Type', 'Hosts', 'VMs', 'Storage fences'], datastores.map((datastore) => [
    [datastore.name, ...datastore.problems.map(createDetail)],
    datastore.spec.type,
    describeCounts(datastore.host_counts, ['available', 'lost', 'unusable', 'unknown'], 'none'),
    [datastore.vm_count, datastore.unprotected_vm_count > 0 && createDetail(`${datastore.unprotected_vm_count} without a storage barrier`)],
    datastore.fences.length === 0 ? 'none pending'
      : datastore.fences.map(({ host, error }) => createDetail(`${host ?? 'removed host'}: ${error ?? 'pending'}`)),
  ]))];
}

export function renderStatus(status) {
  updateChildren(getElement('banners'), status.warnings.map((text, index) =>
    createBanner(status.arming.disarmed && index === 0 ? 'bad' : 'warning', text)));
  updateChildren(getElement('overview'), createStatistics(status));
  updateChildren(getElement('failover'), createFailover(status));
  updateChildren(getElement('forecast'), createForecast(status));
  updateChildren(getElement('queue'), createQueue(status));
  updateChildren(getElement('down-vms'), createDownVms(status));
  updateChildren(getElement('datastores'), createDatastores(status));
}

export function renderUnknownStatus() {
  ['banners', 'down-vms'].forEach((id) => getElement(id).replaceChildren());
  updateChildren(getElement('overview'), STATISTIC_LABELS.map((label) => createStatistic(label, 'Unknown', 'inactive', '')));
}
