// The VM table. The server filters and pages, so its size does not depend on the cluster's.

import { readLocal } from './api.js';
import { showDialog, showNotification, submitChange } from './dialogs.js';
import { createBadge, createButton, createElement, createPropertyList, createRow, getElement, updateChildren } from './dom.js';
import { formatCount, formatResources } from './format.js';
import { createEventTable } from './overview.js';

const PAGE_SIZE = 20;
const VM_STATES = ['running', 'starting', 'queued', 'waiting', 'stopping', 'stopped', 'migrating', 'error'];

let hosts = [];
let cursors = []; // One for each page before the current one.
let requestCount = 0;

const reportError = (error) => showNotification('bad', error.message);

async function showExplanation(name) {
  const { vm, rules, history } = await readLocal(`vms/${name}/explain`);
  showDialog(name, [
    createPropertyList({ State: createBadge(vm.state), Host: vm.host, Reason: vm.reason, Rules: rules.join(', ') }),
    createElement('div', { className: 'scroll' }, createEventTable(history)),
  ]);
}

function confirmDisable({ name }) {
  showDialog(`Disable ${name}`, ['The VM stops, and stays stopped until it is enabled.'],
    { Disable: () => submitChange('vms', name, 'disable') });
}

function confirmRelocation(vm) {
  const candidates = hosts.filter((host) => host.name !== vm.host && host.state === 'online' && !host.silent && !host.draining
    && host.memory_mib - host.used_memory_mib >= vm.memory_mib && host.vcpus - host.used_vcpus >= vm.vcpus);
  const select = createElement('select', {}, new Option('any other host', ''), ...candidates.map(({ name }) => new Option(name)));
  const submitMove = (operation) => () => submitChange('vms', vm.name, operation, { to: select.value });
  showDialog(`Relocate ${vm.name}`, [
    createElement('p', {}, 'Relocation stops the VM, then starts it on the destination. Migration keeps it running.'),
    createElement('label', {}, 'Destination ', select),
  ], { Migrate: submitMove('migrate'), Relocate: submitMove('relocate') });
}

function createVmRow(vm) {
  const isActive = vm.enabled && !['stopped', 'error'].includes(vm.state);
  return createRow([
    createButton(vm.name, () => showExplanation(vm.name).catch(reportError), { className: 'link' }),
    Object.assign(createBadge(vm.host_failed ? 'host failed' : vm.state), { title: vm.reason ?? '' }),
    [vm.host, vm.target_host && ` → ${vm.target_host}`],
    vm.priority,
    formatResources(vm),
    vm.epoch,
    [
      createButton('Enable', () => submitChange('vms', vm.name, 'enable'), { disabled: isActive }),
      createButton('Disable', () => confirmDisable(vm), { disabled: !vm.enabled }),
      createButton('Relocate', () => confirmRelocation(vm), { disabled: !isActive }),
    ],
  ]);
}

function showPage(pageCursors) {
  cursors = pageCursors;
  refreshVms().catch(reportError);
}

export async function refreshVms() {
  const requestNumber = ++requestCount;
  const page = await readLocal('vms', {
    search: getElement('vm-search').value.trim(),
    state: getElement('vm-state').value,
    host: getElement('vm-host').value,
    limit: PAGE_SIZE,
    cursor: cursors.at(-1),
  });
  if (requestNumber !== requestCount) {
    return; // A later request has other filters or newer data.
  }
  updateChildren(getElement('vms'), page.vms.map(createVmRow));
  getElement('vm-count').textContent = `${formatCount(page.total_count)} matching, page ${cursors.length + 1}`;
  Object.assign(getElement('vm-previous'), { disabled: cursors.length === 0, onclick: () => showPage(cursors.slice(0, -1)) });
  const nextCursors = [...cursors, page.next_cursor];
  Object.assign(getElement('vm-next'), { disabled: !page.next_cursor, onclick: () => showPage(nextCursors) });
}

export function setVmHosts(allHosts) {
  const previousNames = hosts.map(({ name }) => name).join();
  hosts = allHosts.filter((host) => !host.witness);
  const names = hosts.map(({ name }) => name);
  if (names.join() !== previousNames) {
    updateChildren(getElement('vm-host'), [new Option('any host', ''), ...names.map((name) => new Option(name))]);
  }
}

export function filterVmsByHost(name) {
  getElement('vm-search').value = '';
  getElement('vm-state').value = '';
  getElement('vm-host').value = name;
  getElement('vm-host').scrollIntoView({ block: 'center' });
  showPage([]);
}

getElement('vm-state').append(...VM_STATES.map((state) => new Option(state)));
const showFirstPage = () => showPage([]);
getElement('vm-search').oninput = showFirstPage;
getElement('vm-state').onchange = showFirstPage;
getElement('vm-host').onchange = showFirstPage;
