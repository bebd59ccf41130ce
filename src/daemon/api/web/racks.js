// The grid of hosts, and a host's dialog. The tiles are updated in place, so that a refresh of
// 1,000 hosts creates no element.

import { readLocal } from './api.js';
import { createChangeButton } from './changes.js';
import { closeDialog, showLiveDialog } from './dialogs.js';
import { createButton, createElement, createPropertyList, createText, getElement } from './dom.js';
import { createFailoverButtons, describeHostFailover } from './failover.js';
import { formatDuration, formatMemory, formatQuantity, getPercent } from './format.js';
import { confirmDrain, confirmLabels, confirmUndrain, listHosts } from './maintenance.js';
import { runPlan } from './plan.js';
import { needsConfirmation } from './timeline.js';
import { view } from './view.js';
import { filterVms } from './vms.js';

const DENSE_HOST_COUNT = 200;
const LOW_SLACK_FRACTION = 0.4; // As in the alert QfenceLowLeaseSlack.

const tilesByHost = new Map();
const summariesByRack = new Map();
let layoutKey = '';

const needsUndrain = (host) => host.draining || host.quarantined;
const findFence = (host) => view.status.fences.find((fence) => fence.host === host.name);

// Returns [severity, text].
function classifyHost(host) {
  const countdown = host.fence_in_ms !== null && `fence in ${formatDuration(host.fence_in_ms)}`;
  const conditions = [
    [needsConfirmation(findFence(host)), 'bad', 'needs confirm-off'],
    [host.state === 'revoked', 'bad', countdown || 'revoked'],
    [host.state !== 'online', 'inactive', host.state],
    [view.status.paused && host.name === view.status.host, 'warning', 'paused'],
    [host.silent, 'warning', countdown || 'silent'],
    [!host.storage_ok, 'warning', 'no storage'],
    [!host.hypervisor_ok, 'warning', 'no libvirtd'],
    [host.quarantined, 'warning', 'quarantined'],
    [host.disarmed, 'warning', 'disarmed'],
    [host.links.length > 1 && host.links.some((link) => !link.up), 'warning', 'link down'],
    [host.failover?.long_lease?.is_fault, 'warning', 'long lease'],
    [host.lease_slack_ms === 0, 'warning', 'lease regained'],
    [(host.lease_slack_ms ?? Infinity) < LOW_SLACK_FRACTION * view.status.lease_ms, 'warning', `slack ${formatDuration(host.lease_slack_ms)}`],
    [host.probation_ms > 0 && !host.draining && !host.leaving, 'notice', `probation ${formatDuration(host.probation_ms)}`],
    [host.draining || host.leaving, 'notice', host.vm_count > 0 ? 'draining' : 'drained'],
    [host.failover?.hold, 'notice', 'held'],
  ];
  return conditions.find(([applies]) => applies)?.slice(1) ?? ['good', 'online'];
}

const createNavigationButton = (label, navigate) => createButton(label, () => {
  closeDialog();
  navigate();
});

async function loadRackDetails(name) {
  const { racks, revision } = view.status;
  const hosts = listHosts('rack', name);
  return [
    createElement('p', {}, describeRack(racks.find((rack) => rack.name === name))),
    createElement('div', { className: 'controls' },
      createNavigationButton('Show VMs', () => filterVms({ host: `rack ${name}` })),
      createNavigationButton('Plan its loss', () => runPlan(name)),
      createChangeButton('Drain', `racks/${name}`, revision, () => confirmDrain('rack', name), hosts.some((host) => !host.draining)),
      createChangeButton('Undrain', `racks/${name}`, revision, () => confirmUndrain('rack', name), hosts.some(needsUndrain)),
      ...createFailoverButtons('rack', name, revision)),
  ];
}

// A host without a majority cannot report, so this follows from its lease.
function describeVmsOfFailingHost(host) {
  const effect = view.status.on_lease_loss === 'pause' ? 'paused' : 'killed';
  return host.state === 'revoked' ? `${effect}, unless the host is down; they start elsewhere after its fence`
    : `${effect} before its lease ends, unless it reaches a majority`;
}

async function loadHostDetails(name) {
  const { host, revision } = await readLocal(`hosts/${name}`);
  const fence = findFence(host);
  return [createPropertyList({
    State: `${classifyHost(host)[1]}, incarnation ${host.incarnation}${host.leader ? ', leader' : ''}`,
    'Pending fence': fence?.reason,
    Failover: describeHostFailover(host.failover),
    Rack: host.rack,
    Labels: host.labels.join(', '),
    VMs: `${host.vm_count}${fence && !needsConfirmation(fence) ? `, ${describeVmsOfFailingHost(host)}` : ''}`,
    Memory: `${formatMemory(host.used_memory_mib)} of ${formatMemory(host.memory_mib)}`,
    vCPUs: `${host.used_vcpus} of ${host.vcpus}`,
    'Smallest recent lease slack': host.lease_slack_ms !== null && formatDuration(host.lease_slack_ms),
    Links: host.links.map((link) => `${link.address} ${link.up ? 'up' : 'down'}`).join(', '),
    'Last fence': host.last_fence_reason,
  }), !host.witness && createElement('div', { className: 'controls' },
    createNavigationButton('Show VMs', () => filterVms({ host: name })),
    createNavigationButton('Plan its loss', () => runPlan(name)),
    createChangeButton('Label', `hosts/${name}`, revision, () => confirmLabels(name)),
    !host.draining && createChangeButton('Drain', `hosts/${name}`, revision, () => confirmDrain('host', name)),
    needsUndrain(host) && createChangeButton('Undrain', `hosts/${name}`, revision, () => confirmUndrain('host', name)),
    ...createFailoverButtons('host', name, revision))];
}

function updateLayout(hosts) {
  const key = hosts.map((host) => `${host.rack}/${host.name}`).join();
  if (key === layoutKey) {
    return;
  }
  layoutKey = key;
  const gridsByRack = new Map();
  const container = getElement('racks');
  container.replaceChildren();
  tilesByHost.clear();
  container.classList.toggle('dense', hosts.length > DENSE_HOST_COUNT);
  const getSortKey = (host) => `${Number(host.witness)} ${host.rack} ${host.name}`;
  const { compare } = new Intl.Collator('en', { numeric: true });
  for (const { name, rack } of [...hosts].sort((left, right) => compare(getSortKey(left), getSortKey(right)))) {
    if (!gridsByRack.has(rack)) {
      const title = rack ? createButton(rack, () => showLiveDialog(rack, () => loadRackDetails(rack)), { className: 'link' }) : 'Witness';
      gridsByRack.set(rack, createElement('div', { className: 'hosts' }));
      summariesByRack.set(rack, createText('muted', ''));
      container.append(createElement('div', { className: 'rack' },
        createElement('div', { className: 'heading' }, createElement('h3', {}, title), summariesByRack.get(rack)),
        gridsByRack.get(rack)));
    }
    tilesByHost.set(name, gridsByRack.get(rack).appendChild(
      createElement('button', { name, onclick: () => showLiveDialog(name, () => loadHostDetails(name)) },
        createElement('b', {}, name), createElement('span'))));
  }
}

function updateTile(tile, host) {
  const [severity, state] = classifyHost(host);
  const loadPercent = Math.max(getPercent(host.used_memory_mib, host.memory_mib), getPercent(host.used_vcpus, host.vcpus));
  const slack = host.lease_slack_ms === null ? 'unknown' : formatDuration(host.lease_slack_ms);
  const className = `host ${severity}${host.leader ? ' leader' : ''}`;
  const title = `${host.name}: ${state}, ${formatQuantity(host.vm_count, 'VM')}, load ${loadPercent}%, lease slack ${slack}`;
  if (tile.title !== title || tile.className !== className) {
    Object.assign(tile, { className, title });
    tile.style.setProperty('--load', `${loadPercent}%`);
    tile.lastChild.textContent = severity === 'good' && !host.witness ? `${loadPercent}% · ${slack}` : state;
  }
}

function describeRack(rack) {
  return [
    `${rack.online_count}/${rack.host_count} online`,
    formatQuantity(rack.vm_count, 'VM'),
    rack.online_count > 0 && `memory ${getPercent(rack.used_memory_mib, rack.memory_mib)}%`,
    rack.min_lease_slack_ms > 0 && `slack ${formatDuration(rack.min_lease_slack_ms)}`,
  ].filter(Boolean).join(' · ');
}

export function renderRacks({ racks }, hosts) {
  updateLayout(hosts);
  hosts.forEach((host) => updateTile(tilesByHost.get(host.name), host));
  racks.forEach((rack) => summariesByRack.get(rack.name)?.replaceChildren(describeRack(rack)));
}

export function renderUnknownRacks(hosts, pausedHostName) {
  updateLayout(hosts);
  for (const [name, tile] of tilesByHost) {
    const [severity, state] = name === pausedHostName ? ['warning', 'paused'] : ['unknown', 'unknown'];
    Object.assign(tile, { className: `host ${severity}`, title: `${name}: ${state}` });
    tile.style.setProperty('--load', '0%');
    tile.lastChild.textContent = state;
  }
  summariesByRack.forEach((summary) => summary.replaceChildren());
}
