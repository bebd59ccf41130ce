// Drains and rebalancing.

import { sendRequest } from './api.js';
import { confirmChange } from './changes.js';
import { reportError, showDialog } from './dialogs.js';
import { createDetail, createElement, createScrollingTable, createTable, createText, getElement } from './dom.js';
import { formatQuantity } from './format.js';
import { view } from './view.js';

const REBALANCE_PATH = 'cluster/rebalance';

const makeHostChange = (verb, name, checkProgress) =>
  ({ verb, name, subject: `hosts/${name}`, path: `hosts/${name}/${verb.toLowerCase()}`, checkProgress });
const describeBlockedVm = ({ vm, reason }) => `${vm} cannot move: ${reason}`;

async function checkDrain(name) {
  const drain = (await sendRequest('GET', 'drains')).drains.find(({ host, draining }) => host === name && draining);
  if (!drain) {
    return { severity: 'bad', text: 'it was undrained or removed', isFinal: true };
  }
  if (drain.remaining_vm_count === 0) {
    return { severity: 'good', text: 'no VM remains', isFinal: true };
  }
  const remaining = `${formatQuantity(drain.remaining_vm_count, 'VM')} remaining`;
  return drain.blocked.length > 0
    ? { severity: 'bad', text: `${remaining}, ${drain.blocked.length} blocked; ${describeBlockedVm(drain.blocked[0])}` }
    : { severity: 'active', text: `in progress, ${remaining}` };
}

export async function confirmDrain(name) {
  const { vms } = await sendRequest('GET', `vms?view=spec&host=${name}`);
  const describeVms = (effect, isLive) => {
    const names = vms.filter((vm) => Boolean(vm.live_migration) === isLive).map((vm) => vm.name);
    return createElement('p', {}, `${effect}: ${names.join(', ') || 'no VM'}.`);
  };
  confirmChange(() => makeHostChange('Drain', name, () => checkDrain(name)),
    [describeVms('Stops, then starts on another host', false), describeVms('Migrates, and keeps running', true)]);
}

export async function confirmUndrain(name) {
  confirmChange(() => makeHostChange('Undrain', name, async () => ({ severity: 'good', text: 'it accepts VMs', isFinal: true })),
    [createElement('p', {}, `${name} accepts VMs again. Those that have left it do not return.`)]);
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
  const { running, moves, utilization_before: before, utilization_after: after } = await sendRequest('GET', REBALANCE_PATH);
  const formatRange = (range) => `${range.lowest_percent}-${range.highest_percent}%`;
  const content = [
    createElement('p', {}, `${running ? 'Rebalancing is in progress.' : 'Only VMs with live_migration move, and none stops.'} `
      + `${formatQuantity(moves.length, 'move')} would take the hosts' load from ${formatRange(before)} to ${formatRange(after)}.`),
    moves.length > 0 && createScrollingTable(['VM', 'From', 'To', 'Method'],
      moves.map((move) => [move.vm, move.from, move.to, move.live ? 'migration' : 'restart'])),
  ];
  if (view.isReadOnly || (!running && moves.length === 0)) {
    showDialog('Rebalancing', content);
    return;
  }
  confirmChange(() => ({
    verb: running ? 'Cancel' : 'Start', method: running ? 'DELETE' : 'POST', name: 'rebalancing',
    subject: REBALANCE_PATH, path: REBALANCE_PATH, checkProgress: checkRebalancing,
  }), content);
}

getElement('rebalance').onclick = () => confirmRebalancing().catch(reportError);
