// How soon hosts fail over, what keeps any on the long lease, and the changes of delays and holds.

import { readLocal, sendRequest } from './api.js';
import { confirmChange, createChangeButton } from './changes.js';
import { reportError } from './dialogs.js';
import { createDetail, createElement, createScrollingTable, getElement } from './dom.js';
import { formatCount, formatDuration, formatQuantity } from './format.js';
import { listHosts } from './maintenance.js';

const DEFAULT_HOLD_MINUTES = 60;
const STORED = { severity: 'good', text: 'stored', isFinal: true };

const describeCause = ({ reason, detail }) => (detail ? `${reason} (${detail})` : reason);
// The API names what is wrong with any other text.
const parseNumber = (text) => (/^\d+$/.test(text.trim()) ? Number(text) : text);

export function describeHostFailover(failover) {
  if (!failover?.failover_ms) {
    return '';
  }
  const { failover_ms: timeMs, long_lease: cause, uncovered_vm_count: vmCount, hold } = failover;
  return [
    `${formatDuration(timeMs)} on the ${failover.lease} lease${cause ? `, because ${describeCause(cause)}` : ''}`,
    cause?.resolution,
    vmCount > 0 && `${formatQuantity(vmCount, 'VM')} would wait for the long one`,
    hold && `its hold ends in ${formatDuration(hold.remaining_ms)}`,
  ].filter(Boolean).join('; ');
}

const createGroupRow = (noun) => (group) => [
  [formatQuantity(group.count, noun),
    createDetail(group.names.join(', ') + (group.count > group.names.length ? ` and ${formatCount(group.count - group.names.length)} more` : ''))],
  [createElement('span', { className: group.is_fault ? 'bad' : '' }, describeCause(group)), createDetail(group.resolution)],
];

export function createFailover({ failover, arming }) {
  if (arming.disarmed) {
    return [createElement('p', { className: 'bad' }, 'No host fails over while the cluster is disarmed.')];
  }
  const { short_lease_host_count: hostCount, long_lease_vm_count: vmCount } = failover;
  const longTime = formatDuration(failover.long_failover_ms);
  const summary = hostCount === 0 ? `VMs are released ${longTime} after their host falls silent.`
    : `${formatQuantity(hostCount, 'host')} on the short lease: VMs are released ${formatDuration(failover.short_failover_ms)} after their host falls silent.`
      + (vmCount > 0 ? ` ${formatQuantity(vmCount, 'VM')} would wait for ${longTime}.` : '');
  const rows = [...failover.long_lease_hosts.map(createGroupRow('host')), ...failover.uncovered_vms.map(createGroupRow('VM'))];
  return [createElement('p', {}, summary), rows.length > 0 && createScrollingTable(['On the long lease', 'Because'], rows)];
}

async function checkHolds(hostNames) {
  const holds = (await sendRequest('GET', 'failover')).holds.filter(({ host }) => hostNames.includes(host));
  if (holds.length < hostNames.length) {
    return { severity: 'bad', text: 'a hold has expired or was ended', isFinal: true };
  }
  const pendingCount = holds.filter((hold) => !hold.is_complete).length;
  return pendingCount === 0 ? { severity: 'good', text: 'on the long lease', isFinal: true }
    : { severity: 'active', text: `waiting for ${formatQuantity(pendingCount, 'host')}` };
}

async function confirmHold(kind, name) {
  const input = createElement('input', { value: DEFAULT_HOLD_MINUTES, size: 6, inputMode: 'numeric' });
  const selectors = listHosts(kind, name).map((host) => host.name);
  confirmChange(() => ({
    verb: 'Hold', name, subjects: [`${kind}s/${name}`], path: 'cluster/hold',
    body: { selectors, duration_ms: Math.round(60000 * Number(input.value)) }, checkProgress: () => checkHolds(selectors),
  }), [
    createElement('p', {}, `${name} keeps the long lease, so that work on a switch neither pauses nor restarts its VMs as soon.`),
    createElement('label', {}, 'Expires after ', input, ' minutes'),
  ]);
}

async function confirmUnhold(kind, name) {
  confirmChange(() => ({
    verb: 'Unhold', name, subjects: [`${kind}s/${name}`], path: 'cluster/unhold', body: { selectors: [name] }, checkProgress: async () => STORED,
  }), [createElement('p', {}, `${name} returns to the short lease.`)]);
}

// `rack` is null for the cluster.
async function confirmDelay(rack) {
  const { failover, racks } = await readLocal('failover');
  const current = racks.find(({ name }) => name === rack);
  const value = !rack ? failover.failover_delay_ms : (current.has_own_delay ? current.failover_delay_ms : '');
  const input = createElement('input', { value, size: 8, inputMode: 'numeric' });
  const path = rack ? `racks/${rack}` : 'settings';
  confirmChange(() => ({
    verb: 'Set', name: `the failover delay of ${rack ?? 'the cluster'}`, subjects: [path], method: rack ? 'PUT' : 'PATCH', path,
    body: rack && input.value.trim() === '' ? {} : { failover_delay_ms: parseNumber(input.value) }, checkProgress: async () => STORED,
  }), [
    createElement('p', {}, 'How long a host may be silent on both the cluster network and its storage. 0 keeps the long lease.'
      + (rack ? ` An empty field selects the cluster's ${failover.failover_delay_ms} ms.` : '')),
    createElement('label', {}, 'failover_delay_ms ', input),
  ]);
}

// `kind` is 'host' or 'rack'.
export function createFailoverButtons(kind, name, revision) {
  const subject = `${kind}s/${name}`;
  return [
    createChangeButton('Hold', subject, revision, () => confirmHold(kind, name)),
    listHosts(kind, name).some((host) => host.failover?.hold) && createChangeButton('Unhold', subject, revision, () => confirmUnhold(kind, name)),
    kind === 'rack' && createChangeButton('Failover delay', subject, revision, () => confirmDelay(name)),
  ];
}

getElement('failover-delay').onclick = () => confirmDelay(null).catch(reportError);
