// One atomic change of several VMs. The request lists the names that the operator has confirmed, so a
// VM that matches the filters only afterwards is not changed.

import { sendRequest } from './api.js';
import { confirmChange, readBasis } from './changes.js';
import { closeDialog, reportError, showDialog } from './dialogs.js';
import { createButton, createElement } from './dom.js';
import { formatCount, formatQuantity } from './format.js';
import { PRECONDITIONS_BY_VERB, describePreemption, isActive, isRunning, listMovingVms, listPlacements } from './vm-changes.js';
import { mayChangeVm } from './view.js';

const MAX_SEPARATE_READ_COUNT = 32;

const listNames = (vms) => vms.map(({ name }) => name);

// These compare a VM with its `original` at the confirmation: true is done, false is failed, null is pending.
const checkStarted = (vm, isChanged) => isActive(vm) && (isRunning(vm) ? isChanged : null);
const checkMoved = (vm, original) => checkStarted(vm, vm.host !== original.host);

const ACTIONS_BY_VERB = {
  Enable: { effect: 'Starts', checkVm: (vm) => checkStarted(vm, true) },
  Disable: { effect: 'Stops, and stays stopped', checkVm: (vm) => !vm.enabled && (vm.state === 'stopped' || null) },
  Restart: { effect: 'Stops, then starts again', checkVm: (vm, original) => checkStarted(vm, vm.epoch > original.epoch) },
  Relocate: { effect: 'Stops, then starts on another host', checkVm: checkMoved },
  Migrate: { effect: 'Keeps running, and moves to another host', checkVm: checkMoved },
  Release: {
    effect: 'Keeps running under plain libvirt, and is removed from qfence, which no longer recovers it',
    // A released VM is `stopping` until its watchdog has detached the guest.
    checkVm: (vm, original) => vm.isRemoved || (['running', 'stopping'].includes(vm.state) && vm.epoch === original.epoch && null),
  },
  Tag: { effect: 'Gets the tag', tagField: 'add_tags' },
  Untag: { effect: 'Loses the tag', tagField: 'remove_tags' },
};

// The list of all VMs is too large to read each second for a few of them.
async function readVms(names) {
  const readVm = (name) => sendRequest('GET', `vms/${name}`).then(({ vm }) => vm, (error) => (error.code === 'not_found' ? {} : Promise.reject(error)));
  const vms = names.length > MAX_SEPARATE_READ_COUNT ? (await sendRequest('GET', 'vms')).vms : await Promise.all(names.map(readVm));
  const vmsByName = new Map(vms.map((vm) => [vm.name, vm]));
  return names.map((name) => vmsByName.get(name) ?? { name, isRemoved: true, enabled: false, state: 'stopped', reason: 'it was removed' });
}

async function checkVms(originals, checkVm) {
  const vms = await readVms(listNames(originals));
  const [pending, failed] = [null, false].map((result) => vms.filter((vm, index) => checkVm(vm, originals[index]) === result));
  const describeVms = (label, [vm, ...others]) =>
    vm && `${formatCount(others.length + 1)} ${label} (${vm.name} is ${vm.state}${vm.host ? ` on ${vm.host}` : ''}${vm.reason ? `: ${vm.reason}` : ''})`;
  const isFinal = pending.length === 0;
  return {
    severity: (failed.length > 0 && 'bad') || (isFinal ? 'good' : 'active'),
    text: [`${formatCount(vms.length - pending.length - failed.length)} done`, describeVms('in progress', pending), describeVms('failed', failed)]
      .filter(Boolean).join(', '),
    isFinal,
  };
}

function describeTagChange(originals, tag, isAdded) {
  const unchangedCount = originals.filter((vm) => Boolean(vm.tags?.includes(tag)) === isAdded).length;
  const text = `${formatCount(originals.length - unchangedCount)} done${unchangedCount > 0 ? `, ${formatCount(unchangedCount)} unchanged` : ''}`;
  return { severity: 'good', text, isFinal: true };
}

export async function confirmBulkChange(verb, selectedVms) {
  const { effect, checkVm, tagField } = ACTIONS_BY_VERB[verb];
  const isMove = checkVm === checkMoved;
  const isApplicable = (vm) => !vm.isRemoved && (PRECONDITIONS_BY_VERB[verb]?.(vm) ?? true);
  const listRemainingVms = async () => (await readVms(listNames(selectedVms))).filter(isApplicable);
  const readSelection = () => readVms(listNames(selectedVms)).then((current) => (isMove ? listMovingVms(current) : current));
  const describeSelection = (current) => [(isMove ? listPlacements : listNames)(current), current.map(isApplicable)];
  const basis = await readBasis(readSelection, describeSelection, async () => {
    const remainingVms = await listRemainingVms();
    if (remainingVms.length === 0) {
      closeDialog();
      throw new Error(`${verb} no longer applies to any selected VM, so nothing was submitted.`);
    }
    await confirmBulkChange(verb, remainingVms);
  });
  const vms = basis.value;
  const names = listNames(vms);
  const tagInput = createElement('input');
  confirmChange(() => ({
    verb,
    name: vms.length > 1 ? formatQuantity(vms.length, 'VM') : names[0],
    subjects: names.map((name) => `vms/${name}`),
    path: 'vms/change',
    isIncomplete: tagField && !tagInput.value.trim(),
    body: {
      vms: names.slice(0, selectedVms.length),
      ...(tagField ? { action: 'set', [tagField]: [tagInput.value.trim()] } : { action: verb.toLowerCase() }),
    },
    checkProgress: async () => (tagField ? describeTagChange(basis.value, tagInput.value.trim(), verb === 'Tag') : checkVms(basis.value, checkVm)),
  }), [
    createElement('p', { className: 'scroll short' }, `${effect}: ${names.join(', ')}${vms.length > selectedVms.length ? ' (with affinity groups)' : ''}.`),
    verb === 'Enable' && await describePreemption(),
    tagField && createElement('label', {}, 'Tag ', tagInput),
  ], basis);
}

export function showBulkActions(vms) {
  const buttons = Object.keys(ACTIONS_BY_VERB).map((verb) => {
    const applicableVms = vms.filter(PRECONDITIONS_BY_VERB[verb] ?? Boolean).filter((vm) => mayChangeVm(verb, vm));
    return createButton(`${verb} ${formatCount(applicableVms.length)}`, () => confirmBulkChange(verb, applicableVms).catch(reportError),
      { disabled: applicableVms.length === 0 });
  });
  showDialog(`Change ${formatQuantity(vms.length, 'VM')}`,
    [createElement('p', {}, 'Each button counts the VMs to which its action applies. The next step names them.')], ...buttons);
}
