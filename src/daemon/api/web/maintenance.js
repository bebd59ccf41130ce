// Drains, host labels and rebalancing.

import { sendRequest } from './api.js';
import { confirmChange, readBasis } from './changes.js';
import { reportError, showDialog } from './dialogs.js';
import { createDetail, createElement, createScrollingTable, createTable, createText, getElement } from './dom.js';
import { formatQuantity, splitNames } from './format.js';
import { isAdmin, view } from './view.js';

const REBALANCE_PATH = 'cluster/rebalance';

const describeBlockedVm = ({ vm, reason }) => `${vm} cannot move: ${reason}`;

// After an undrain, the API lists a host only while VMs have yet to return to it.
async function checkDrains(hostNames, isDrain) {
  const drains = (await sendRequest('GET', 'drains')).drains.filter(({ host }) => hostNames.includes(host));
  if (drains.filter(({ draining }) => draining).length !== (isDrain ? hostNames.length : 0)) {
    return { severity: 'bad', text: isDrain ? 'a host was undrained or removed' : 'a host was drained again', isFinal: true };
  }
  const remainingCount = drains.reduce((sum, drain) => sum + drain.remaining_vm_count, 0);
  const offlineHost = !isDrain && view.hosts.find((host) => hostNames.includes(host.name) && (host.state !== 'online' || host.silent || host.quarantined));
  if (offlineHost) {
    const state = (offlineHost.state !== 'online' && offlineHost.state) || (offlineHost.silent ? 'silent' : 'quarantined');
    return { severity: 'warning', text: `undrained, but ${offlineHost.name} is ${state}`, isFinal: remainingCount === 0 };
  }
  if (remainingCount === 0) {
    return { severity: 'good', text: isDrain ? 'no VM remains' : 'it accepts VMs', isFinal: true };
  }
  const remaining = `${formatQuantity(remainingCount, 'VM')} remaining`;
  const blocked = drains.flatMap((drain) => drain.blocked);
  return blocked.length > 0
    ? { severity: 'bad', text: `${remaining}, ${blocked.length} blocked; ${describeBlockedVm(blocked[0])}` }
    : { severity: 'active', text: `in progress, ${remaining}` };
}

// `kind` is 'host' or 'rack'.
export const listHosts = (kind, name) => view.hosts.filter((host) => (kind === 'rack' ? host.rack : host.name) === name);

function makeDrainChange(verb, kind, name, options = {}) {
  const selectors = listHosts(kind, name).map((host) => host.name);
  return {
    verb, name, subjects: [`${kind}s/${name}`], path: `cluster/${verb.toLowerCase()}`, body: { selectors, ...options },
    checkProgress: () => checkDrains(selectors, verb === 'Drain'),
  };
}

export async function confirmDrain(kind, name) {
  const basis = await readBasis(() => sendRequest('GET', `vms?view=spec&${kind}=${name}`),
    (list) => list.vms.map((vm) => [vm.name, vm.live_migration]), () => confirmDrain(kind, name));
  const { vms } = basis.value;
  const describeVms = (effect, isLive) => {
    const names = vms.filter((vm) => Boolean(vm.live_migration) === isLive).map((vm) => vm.name);
    return createElement('p', { className: 'scroll short' }, `${effect}: ${names.join(', ') || 'no VM'}.`);
  };
  const checkbox = createElement('input', { type: 'checkbox' });
  confirmChange(() => makeDrainChange('Drain', kind, name, { force: checkbox.checked }), [
    describeVms('Stops, then starts on another host', false), describeVms('Migrates, and keeps running', true),
    createElement('label', {}, checkbox, ' Force it, also if a VM cannot move or the majority needs these hosts.'),
  ], basis);
}

export async function confirmUndrain(kind, name, restores = false) {
  const hostNames = listHosts(kind, name).map((host) => host.name);
  const listMovedVms = ({ drains }) => drains.filter(({ host }) => hostNames.includes(host)).flatMap((drain) => drain.moved);
  const basis = await readBasis(() => sendRequest('GET', 'drains'), listMovedVms, () => confirmUndrain(kind, name, true));
  const vmNames = listMovedVms(basis.value);
  const checkbox = createElement('input', { type: 'checkbox', checked: restores && vmNames.length > 0 });
  confirmChange(() => makeDrainChange('Undrain', kind, name, { restore: checkbox.checked }), [
    createElement('p', {}, `${name} accepts VMs again while it is online.`),
    vmNames.length > 0 && createElement('label', {}, checkbox, ` Bring its VMs back, by a restart unless they have live_migration: ${vmNames.join(', ')}.`),
  ], { reopen: basis.reopen, checkUnchanged: () => !checkbox.checked || basis.checkUnchanged() });
}

// Sends the difference, so that a concurrent change of another label is kept.
export async function confirmLabels(name) {
  const { host: { labels } } = await sendRequest('GET', `hosts/${name}`);
  const input = createElement('input', { value: labels.join(' '), size: 60 });
  confirmChange(() => {
    const newLabels = splitNames(input.value);
    return {
      verb: 'Label', name, subjects: [`hosts/${name}`], method: 'PATCH', path: `hosts/${name}`,
      body: {
        add_labels: newLabels.filter((label) => !labels.includes(label)),
        remove_labels: labels.filter((label) => !newLabels.includes(label)),
      },
      checkProgress: async () => ({ severity: 'good', text: 'stored', isFinal: true }),
    };
  }, [createElement('label', {}, 'Labels ', input)]);
}

export async function loadDrains() {
  const { drains } = view.status.host_counts.draining > 0 ? await sendRequest('GET', 'drains') : { drains: [] };
  return [drains.length === 0 ? createText('muted', 'No host is draining.')
    : createTable(['Host', 'VMs remaining', 'Blocked'], drains.map((drain) =>
      [drain.host, drain.remaining_vm_count, drain.blocked.map(describeBlockedVm).map(createDetail)]))];
}

async function checkRebalancing() {
  const { running, moves } = await sendRequest('GET', REBALANCE_PATH);
  const text = `${running ? 'in progress' : 'ended'}, ${formatQuantity(moves.length, 'move')} remaining`;
  return running ? { severity: 'active', text } : { severity: moves.length > 0 ? 'warning' : 'good', text, isFinal: true };
}

async function confirmRebalancing() {
  const basis = await readBasis(() => sendRequest('GET', REBALANCE_PATH), (plan) => plan.running || plan.moves.map(({ vm }) => vm), confirmRebalancing);
  const { running, moves, utilization_before: before, utilization_after: after } = basis.value;
  const formatRange = (range) => `${range.lowest_percent}-${range.highest_percent}%`;
  const content = [
    createElement('p', {}, `${running ? 'Rebalancing is in progress.' : 'Only VMs with live_migration move, and none stops.'} `
      + `${formatQuantity(moves.length, 'move')} would take the hosts' load from ${formatRange(before)} to ${formatRange(after)}.`),
    moves.length > 0 && createScrollingTable(['VM', 'From', 'To', 'Method'],
      moves.map((move) => [move.vm, move.from, move.to,
        (move.live ? 'migration' : 'restart') + (move.wait_ms > 0 ? `, after ${Math.ceil(move.wait_ms / 1000)} s of probation` : '')])),
  ];
  if (!isAdmin() || (!running && moves.length === 0)) {
    showDialog('Rebalancing', content);
    return;
  }
  confirmChange(() => ({
    verb: running ? 'Cancel' : 'Start', method: running ? 'DELETE' : 'POST', name: 'rebalancing',
    subjects: [REBALANCE_PATH], path: REBALANCE_PATH, checkProgress: checkRebalancing,
  }), content, basis);
}

getElement('rebalance').onclick = () => confirmRebalancing().catch(reportError);
