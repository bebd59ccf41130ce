// The parts of the page that show GET /v1/status and GET /v1/events.

import { createBadge, createBanner, createElement, createTable, createText, getElement, updateChildren } from './dom.js';
import { formatCount, formatDuration, formatQuantity, formatResources, formatTime } from './format.js';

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
    return createStatistic(label, 'Unknown', 'inactive', headroom ? 'while hosts are silent' : 'being computed');
  }
  const [worst] = headroom[domain].shortfalls;
  if (!worst) {
    return createStatistic(label, 'Survivable', 'good', 'every HA VM would fit');
  }
  const cause = worst.blocking_rules.length > 0
    ? `${formatResources(worst)} queued; see rule ${worst.blocking_rules[0]}` : `lacks ${formatResources(worst)}`;
  return createStatistic(label, 'At risk', 'warning',
    `${worst.name}: ${worst.loses_quorum ? 'no majority left' : cause}`);
}

function createStatistics(status) {
  const { quorum, host_counts: hosts, vm_counts: vms, racks, fences, recovery } = status;
  const formatRatio = (part, total) => `${formatCount(part)} / ${formatCount(total)}`;
  const silentCount = fences.filter((fence) => fence.state === 'silent' && fence.rack).length;
  const [onlineCount, hostCount] = ['online_count', 'host_count'].map((name) => racks.reduce((sum, rack) => sum + rack[name], 0));
  const runningCount = Math.max(0, vms.running + vms.migrating - recovery.waiting);
  const vmSeverity = recovery.waiting + vms.queued + vms.error > 0 ? 'warning' : 'good';
  const vmDetail = describeCounts({ ...vms, 'on failed hosts': recovery.waiting },
    ['on failed hosts', 'starting', 'waiting', 'queued', 'error', 'stopping', 'stopped'], 'none is down');
  return [
    createStatistic('Voters reached', formatRatio(quorum.reached, quorum.voter_count),
      quorum.has_quorum ? 'good' : 'bad', `needs ${quorum.needed}, ${quorum.leader ? `leader ${quorum.leader}` : 'no leader'}`),
    createStatistic('Hosts online', formatRatio(onlineCount, hostCount), onlineCount === hostCount ? 'good' : 'warning',
      describeCounts({ ...hosts, silent: silentCount }, ['silent', 'revoked', 'fenced', 'new', 'draining'], 'all renew their leases')),
    quorum.has_quorum
      ? createStatistic('VMs running', formatRatio(runningCount, vms.total), vmSeverity, vmDetail)
      : createStatistic('VMs running', 'Unknown', 'inactive', 'ask a host of the majority'),
    createHeadroomStatistic('host', status),
    createHeadroomStatistic('rack', status),
  ];
}

function createBanners({ quorum, stale, arming, warnings }) {
  const staleText = quorum.has_quorum
    ? 'No leader confirmed this view: it is possibly stale.'
    : `No quorum: this host reaches ${quorum.reached} of ${quorum.voter_count} voters and needs ${quorum.needed}. `
      + 'It refuses changes, and this view is possibly stale.';
  return [
    stale && createBanner('bad', staleText),
    quorum.cold_start && createBanner('bad', quorum.cold_start),
    ...warnings.map((text, index) => createBanner(arming.disarmed && index === 0 ? 'bad' : 'warning', text)),
  ].filter(Boolean);
}

function createQueue({ queue, vm_counts: { queued } }) {
  if (queued === 0) {
    return [createText('muted', 'No VM is queued.')];
  }
  return [
    createText('muted', `${formatQuantity(queued, 'VM')} queued`),
    createTable(['#', 'VM', 'Priority', 'Waiting'], queue.map((vm) =>
      [vm.queue_position, [vm.name, createText('detail', vm.reason)], vm.priority, formatDuration(vm.waiting_ms)])),
  ];
}

export function renderStatus(status) {
  document.title = `${status.cluster_name} - qfence`;
  getElement('cluster-name').textContent = status.cluster_name;
  getElement('source').textContent =
    `served by ${status.host} · lease ${formatDuration(status.lease_ms)} · revision ${status.revision}`;
  updateChildren(getElement('banners'), createBanners(status));
  updateChildren(getElement('overview'), createStatistics(status));
  updateChildren(getElement('queue'), createQueue(status));
}

export function createEventTable(events) {
  const describeSubject = ({ vm, host, epoch }) => (vm && host ? `${vm} on ${host}, epoch ${epoch}` : vm ?? host);
  return createTable(['Time', 'Event', 'Subject'], events.map((event) =>
    [formatTime(event.time_ms), createBadge(event.event), [describeSubject(event), createText('detail', event.reason)]]));
}

export function renderEvents({ events }) {
  updateChildren(getElement('events'), [createEventTable(events.reverse())]);
}
