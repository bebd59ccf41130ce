// Enable, disable, relocate and migrate.

import { readLocal, sendRequest } from './api.js';
import { confirmChange, readBasis } from './changes.js';
import { createElement } from './dom.js';
import { createMigrationWarnings } from './readiness.js';
import { view } from './view.js';

const readExplanation = (name) => sendRequest('GET', `vms/${name}/explain`);
const createParagraph = (text) => createElement('p', {}, text);
const makeChange = (verb, name, checkProgress, body) =>
  ({ verb, name, subjects: [`vms/${name}`], path: `vms/${name}/${verb.toLowerCase()}`, body, checkProgress });

export const listPlacements = (vms) => vms.map(({ name, host }) => [name, host]);
export const isActive = (vm) => vm.enabled && !['stopped', 'error'].includes(vm.state);
export const isRunning = (vm) => vm.state === 'running' && !vm.host_failed && !vm.target_host;

export const PRECONDITIONS_BY_VERB = {
  Enable: (vm) => !isActive(vm),
  Disable: (vm) => vm.enabled,
  Restart: isRunning,
  Relocate: (vm) => isActive(vm) && !['stopping', 'migrating'].includes(vm.state),
  Migrate: isRunning,
  Release: isRunning,
};

function describePendingVm(vm) {
  const isBlocked = vm.state === 'queued' || vm.host_failed || vm.overdue;
  return { severity: isBlocked ? 'warning' : 'active', text: `in progress, ${vm.state}: ${vm.reason}` };
}

// A move names its `source`, and its `destination` if the operator chose one.
async function checkStart(name, source, destination) {
  const { vm } = await readExplanation(name);
  if (!isActive(vm)) {
    return { severity: 'bad', text: `failed, ${vm.state}: ${vm.reason}`, isFinal: true };
  }
  if (!isRunning(vm)) {
    return describePendingVm(vm);
  }
  if (vm.host !== source && (!destination || vm.host === destination)) {
    return { severity: 'good', text: `running on ${vm.host}`, isFinal: true };
  }
  // Unlike the VM's history, its event has the hypervisor's message.
  const { events } = await sendRequest('GET', `events?vm=${name}&limit=1`);
  return { severity: 'bad', text: `failed, it runs on ${vm.host}: ${events[0]?.reason ?? vm.reason}`, isFinal: true };
}

async function checkStop(name) {
  const { vm } = await readExplanation(name);
  if (vm.enabled) {
    return { severity: 'bad', text: 'it was enabled again', isFinal: true };
  }
  return vm.state === 'stopped' ? { severity: 'good', text: 'stopped', isFinal: true } : describePendingVm(vm);
}

// Reports an unfinished member first, then a failed one.
async function checkMove(vms, destination) {
  const results = await Promise.all(vms.map(({ name, host }) => checkStart(name, host, destination)));
  const result = results.find(({ isFinal }) => !isFinal) ?? results.find(({ severity }) => severity === 'bad');
  return result && vms.length > 1 ? { ...result, text: `${vms[results.indexOf(result)].name}: ${result.text}` } : result ?? results[0];
}

// `selectedVms`, and then the active members of their affinity groups. Rules that share a VM form one group.
export async function listMovingVms(selectedVms) {
  const rules = (await sendRequest('GET', 'rules')).rules.filter(({ kind }) => kind === 'affinity');
  const { vms } = rules.length > 0 ? await sendRequest('GET', 'vms') : { vms: [] };
  const groups = new Set(rules.map(({ vms: members = [], tags = [] }) => new Set([...members,
    ...(tags.length > 0 ? vms : []).filter((vm) => vm.tags?.some((tag) => tags.includes(tag))).map(({ name }) => name)])));
  const names = new Set(selectedVms.map(({ name }) => name));
  for (const name of names) {
    for (const group of [...groups].filter((members) => members.has(name))) {
      groups.delete(group);
      group.forEach((member) => names.add(member));
    }
  }
  selectedVms.forEach(({ name }) => names.delete(name));
  return [...selectedVms, ...vms.filter((vm) => names.has(vm.name) && isActive(vm))];
}

export async function describePreemption() {
  const { settings } = await sendRequest('GET', 'settings');
  return settings.preemption && createParagraph('If no host has capacity, preemption stops VMs of a lower priority.');
}

export async function confirmEnable(name) {
  confirmChange(() => makeChange('Enable', name, () => checkStart(name)), [
    createParagraph(`${name} starts on a host that has capacity.`),
    await describePreemption(),
  ]);
}

export async function confirmDisable(name) {
  confirmChange(() => makeChange('Disable', name, () => checkStop(name)),
    [createParagraph(`${name} stops, and stays stopped until it is enabled.`)]);
}

// `verb` is Relocate or Migrate.
export async function confirmMove(verb, name, destination = '') {
  const select = createElement('select', {}, new Option('any other host', ''));
  const basis = await readBasis(async () => listMovingVms([(await sendRequest('GET', `vms/${name}`)).vm]),
    listPlacements, () => confirmMove(verb, name, select.value));
  const vms = basis.value;
  const sumField = (field) => vms.reduce((sum, vm) => sum + vm[field], 0);
  const candidates = view.hosts.filter((host) => host.name !== vms[0].host && host.state === 'online' && !host.silent && !host.draining
    && host.memory_mib - host.used_memory_mib >= sumField('memory_mib') && host.vcpus - host.used_vcpus >= sumField('vcpus'));
  select.append(...candidates.map((host) => new Option(host.name, host.name, false, host.name === destination)));
  const effect = verb === 'Migrate' ? 'Keeps running, and moves to the destination' : 'Stops, then starts on the destination';
  confirmChange(() => {
    const to = select.value;
    return makeChange(verb, name, () => checkMove(vms, to), { to });
  }, [
    createParagraph(`${effect}: ${vms.map((vm) => vm.name).join(', ')}${vms.length > 1 ? ' (an affinity group)' : ''}.`),
    createElement('label', {}, 'Destination ', select),
    ...(verb === 'Migrate' ? createMigrationWarnings(await readLocal('readiness', { vm: name })) : []),
  ], basis);
}
