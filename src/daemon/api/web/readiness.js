// Which hosts can start each VM.

import { readLocal } from './api.js';
import { showLiveDialog } from './dialogs.js';
import { createBanner, createDetail, createElement, createScrollingTable, getElement } from './dom.js';
import { formatCount, formatQuantity } from './format.js';
import { view } from './view.js';

let readiness = { revision: -1 }; // Its size grows with the cluster, so it is read once for each revision.

export async function loadVmReadiness(name) {
  const { vms: [vm] } = await readLocal('readiness', { vm: name });
  return createElement('div', {}, formatCount(vm.other_host_count), ...vm.obstacles.map((text) => createElement('div', {}, createDetail(text))));
}

export const createMigrationWarnings = ({ migration_obstacles: blockers }) => blockers.map((text) => createBanner('warning', text));

async function loadReadiness() {
  if (readiness.revision < view.status.revision) {
    readiness = await readLocal('readiness');
  }
  const vms = readiness.vms.filter((vm) => vm.obstacles.length > 0 || vm.other_host_count === 0)
    .sort((left, right) => left.other_host_count - right.other_host_count);
  const unrecoverableCount = vms.filter((vm) => vm.other_host_count === 0).length;
  return [
    unrecoverableCount > 0 ? createBanner('bad', `No other host can start ${formatQuantity(unrecoverableCount, 'VM')}.`)
      : createBanner('good', 'Every VM can start on another host, given free capacity.'),
    ...createMigrationWarnings(readiness),
    vms.length > 0 && createScrollingTable(['VM', 'Other hosts', 'What the rest lack'],
      vms.map((vm) => [vm.name, vm.other_host_count, vm.obstacles.map(createDetail)])),
  ];
}

getElement('eligible-hosts').onclick = () => showLiveDialog('Eligible hosts', loadReadiness);
