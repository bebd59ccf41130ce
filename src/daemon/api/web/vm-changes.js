// Enable, disable, relocate and migrate.

import { sendRequest } from './api.js';
import { confirmChange } from './changes.js';
import { createElement } from './dom.js';
import { view } from './view.js';

const readExplanation = (name) => sendRequest('GET', `vms/${name}/explain`);
const createParagraph = (text) => createElement('p', {}, text);
const makeChange = (verb, name, checkProgress, body) =>
  ({ verb, name, subject: `vms/${name}`, path: `vms/${name}/${verb.toLowerCase()}`, body, checkProgress });

export const isActive = (vm) => vm.enabled && !['stopped', 'error'].includes(vm.state);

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
  if (vm.state !== 'running' || vm.host_failed || vm.target_host) {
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

// The VM and the active members of its affinity group. Rules that share a VM form one group.
async function listMovingVms(name) {
  const { rules } = await sendRequest('GET', 'rules');
  const names = new Set([name]);
  for (const member of names) {
    rules.filter((rule) => rule.kind === 'affinity' && rule.vms.includes(member))
      .forEach((rule) => rule.vms.forEach((other) => names.add(other)));
  }
  const documents = await Promise.all([...names].map((member) => sendRequest('GET', `vms/${member}`)));
  return documents.map(({ vm }) => vm).filter((vm) => vm.name === name || isActive(vm));
}

export async function confirmEnable(name) {
  const { settings } = await sendRequest('GET', 'settings');
  confirmChange(() => makeChange('Enable', name, () => checkStart(name)), [
    createParagraph(`${name} starts on a host that has capacity.`),
    settings.preemption && createParagraph('If none has, preemption stops VMs of a lower priority.'),
  ]);
}

export async function confirmDisable(name) {
  confirmChange(() => makeChange('Disable', name, () => checkStop(name)),
    [createParagraph(`${name} stops, and stays stopped until it is enabled.`)]);
}

// `verb` is Relocate or Migrate.
export async function confirmMove(verb, name) {
  const vms = await listMovingVms(name);
  const sumField = (field) => vms.reduce((sum, vm) => sum + vm[field], 0);
  const candidates = view.hosts.filter((host) => host.name !== vms[0].host && host.state === 'online' && !host.silent && !host.draining
    && host.memory_mib - host.used_memory_mib >= sumField('memory_mib') && host.vcpus - host.used_vcpus >= sumField('vcpus'));
  const select = createElement('select', {}, new Option('any other host', ''), ...candidates.map((host) => new Option(host.name)));
  const effect = verb === 'Migrate' ? 'Keeps running, and moves to the destination' : 'Stops, then starts on the destination';
  confirmChange(() => {
    const to = select.value;
    return makeChange(verb, name, () => checkMove(vms, to), { to });
  }, [
    createParagraph(`${effect}: ${vms.map((vm) => vm.name).join(', ')}${vms.length > 1 ? ' (an affinity group)' : ''}.`),
    createElement('label', {}, 'Destination ', select),
  ]);
}
