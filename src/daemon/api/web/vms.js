// The VM table. The server filters and pages, so its size does not depend on the cluster's.

import { readLocal } from './api.js';
import { confirmBulkChange, showBulkActions } from './bulk-changes.js';
import { createChangeButton, isPending } from './changes.js';
import { reportError, showLiveDialog } from './dialogs.js';
import { createBadge, createButton, createDetail, createElement, createPropertyList, createRow, getElement, updateChildren } from './dom.js';
import { createEventTable } from './events.js';
import { formatCount, formatDuration, formatResources } from './format.js';
import { loadVmReadiness } from './readiness.js';
import { createUnknownText, mayChangeVm, view } from './view.js';
import { PRECONDITIONS_BY_VERB, confirmDisable, confirmEnable, confirmMove } from './vm-changes.js';

const PAGE_SIZE = 20;
const HOST_FAILED = 'host failed';
const RACK_PREFIX = 'rack ';
const VM_STATES = ['running', 'starting', 'queued', 'waiting', 'stopping', 'stopped', 'migrating', 'error', HOST_FAILED];
const confirmAsSelection = async (verb, name) => confirmBulkChange(verb, [(await readLocal(`vms/${name}`)).vm]);
const CONFIRMATIONS_BY_VERB = {
  Enable: confirmEnable,
  Disable: confirmDisable,
  Restart: (name) => confirmAsSelection('Restart', name),
  Release: (name) => confirmAsSelection('Release', name),
  Tag: (name) => confirmAsSelection('Tag', name),
  Untag: (name) => confirmAsSelection('Untag', name),
  Relocate: (name) => confirmMove('Relocate', name),
  Migrate: (name) => confirmMove('Migrate', name),
};

let cursors = []; // One for each page before the current one.
let shownPage = null;
let requestCount = 0;
let minRequestNumber = 0; // An earlier request has other filters or older data.

const createStateBadge = (vm) => createBadge(vm.host_failed ? HOST_FAILED : vm.guest_state ?? vm.state);

// The state tells enough about a VM that does not run, or has no check.
const createReadinessBadge = (vm) => ['running', 'migrating'].includes(vm.state) && (vm.has_ready_check || vm.readiness === 'booting' || vm.readiness === 'not_ready')
  && createBadge(vm.readiness);

const createAction = (verb, vm, revision) =>
  createChangeButton(verb, `vms/${vm.name}`, revision, () => CONFIRMATIONS_BY_VERB[verb](vm.name), PRECONDITIONS_BY_VERB[verb]?.(vm), mayChangeVm(verb, vm));

async function loadExplanation(name) {
  const [{ vm, rules, history, revision }, readiness] = await Promise.all([readLocal(`vms/${name}/explain`), loadVmReadiness(name)]);
  return [
    createPropertyList({
      State: createStateBadge(vm), Host: vm.host, Reason: vm.reason, Problem: vm.problem, 'Waits for the long lease': vm.long_lease_reason,
      Readiness: vm.readiness, 'Latest boots': vm.boot_durations_ms?.map((durationMs) => formatDuration(durationMs)).join(', '),
      Tags: vm.tags?.join(', '), Rules: rules.join(', '),
      'Other hosts that can start it': readiness,
    }),
    createElement('div', { className: 'scroll' }, createEventTable(history)),
    createElement('div', { className: 'controls' }, ...['Tag', 'Untag', 'Release'].map((verb) => createAction(verb, vm, revision))),
  ];
}

function createVmRow(vm, revision) {
  const { name } = vm;
  const readinessBadge = createReadinessBadge(vm);
  return createRow([
    [createButton(name, () => showLiveDialog(name, () => loadExplanation(name)), { className: 'link' }), createDetail(vm.tags?.join(', '))],
    isPending(`vms/${name}`, revision) ? createBadge('pending') : [
      createStateBadge(vm), ...(readinessBadge ? [' ', readinessBadge] : []), vm.queue_position && ` #${vm.queue_position}`,
      createDetail(vm.reason), vm.problem && createDetail(`Cannot be recovered safely: ${vm.problem}`),
    ],
    [vm.host, vm.target_host && ` → ${vm.target_host}`],
    vm.priority,
    [formatResources(vm), vm.restart_pending && createDetail('a changed definition awaits a restart')],
    vm.epoch,
    ['Enable', 'Disable', 'Restart', 'Relocate', 'Migrate'].map((verb) => createAction(verb, vm, revision)),
  ]);
}

// Without a `page`, the table reads "Unknown".
export function renderVms(page, error) {
  shownPage = page;
  updateChildren(getElement('vms'), page ? page.vms.map((vm) => createVmRow(vm, page.revision)) : [createRow([createUnknownText(error)])]);
  getElement('vm-count').textContent = page ? `${formatCount(page.total_count)} matching, page ${cursors.length + 1}` : '';
  getElement('vm-bulk').disabled = !page?.total_count || view.token.role === 'read_only';
  getElement('vm-previous').disabled = !page || cursors.length === 0;
  getElement('vm-next').disabled = !page?.next_cursor;
}

function getFilters() {
  const { state, host, ...filters } = Object.fromEntries(
    ['search', 'tag', 'state', 'readiness', 'host'].map((name) => [name, getElement(`vm-${name}`).value.trim()]));
  return {
    ...filters,
    ...(state === HOST_FAILED ? { host_failed: true } : { state }),
    ...(host.startsWith(RACK_PREFIX) ? { rack: host.slice(RACK_PREFIX.length) } : { host }),
  };
}

// The API lists VMs in the order of their creation, so the queue is sorted and paged here.
async function readPage() {
  const filters = getFilters();
  if (filters.state !== 'queued') {
    return readLocal('vms', { ...filters, limit: PAGE_SIZE, cursor: cursors.at(-1) });
  }
  const endIndex = (cursors.length + 1) * PAGE_SIZE;
  const list = await readLocal('vms', filters);
  list.vms.sort((left, right) => left.queue_position - right.queue_position);
  return { ...list, vms: list.vms.slice(endIndex - PAGE_SIZE, endIndex), next_cursor: endIndex < list.total_count };
}

export async function refreshVms() {
  const requestNumber = ++requestCount;
  const { page, error } = await readPage().then((result) => ({ page: result }), (reason) => ({ error: reason }));
  if (requestNumber < minRequestNumber || !view.isCurrent) {
    return;
  }
  minRequestNumber = requestNumber;
  if (page?.vms.length === 0 && cursors.length > 0) {
    showPage(cursors.slice(0, -1));
  } else {
    renderVms(page, error);
  }
}

function showPage(pageCursors) {
  cursors = pageCursors;
  minRequestNumber = requestCount + 1;
  getElement('vm-next').disabled = true;
  refreshVms();
}

// Clears the host filter if its host was removed.
export function setVmHosts(hosts) {
  const select = getElement('vm-host');
  const vmHosts = hosts.filter((host) => !host.witness);
  const names = ['', ...new Set(vmHosts.map(({ rack }) => RACK_PREFIX + rack)), ...vmHosts.map(({ name }) => name)];
  if (names.join() !== [...select.options].map(({ value }) => value).join()) {
    const selectedName = select.value;
    select.replaceChildren(...names.map((name) => new Option(name || 'any host', name, false, name === selectedName)));
  }
}

export function filterVms({ state = '', host = '' }) {
  getElement('vm-search').value = '';
  getElement('vm-tag').value = '';
  getElement('vm-state').value = state;
  getElement('vm-readiness').value = '';
  getElement('vm-host').value = host;
  getElement('vm-host').scrollIntoView({ block: 'center' });
  showPage([]);
}

getElement('vm-state').append(...VM_STATES.map((state) => new Option(state)));
getElement('vm-readiness').append(...['booting', 'ready', 'not_ready', 'unknown'].map((readiness) => new Option(readiness)));
const showFirstPage = () => showPage([]);
getElement('vm-search').oninput = showFirstPage;
getElement('vm-tag').oninput = showFirstPage;
getElement('vm-state').onchange = showFirstPage;
getElement('vm-readiness').onchange = showFirstPage;
getElement('vm-host').onchange = showFirstPage;
getElement('vm-bulk').onclick = () => readLocal('vms', getFilters()).then(({ vms }) => showBulkActions(vms), reportError);
getElement('vm-previous').onclick = () => showPage(cursors.slice(0, -1));
getElement('vm-next').onclick = () => showPage([...cursors, shownPage.next_cursor]);
window.addEventListener('pendingchange', () => renderVms(shownPage));
