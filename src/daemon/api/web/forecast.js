// When the VMs would be ready after a failure, against recovery_objective_ms.

import { createBanner, createDetail, createElement, createScrollingTable, createTable, createText } from './dom.js';
import { formatDuration, formatQuantity } from './format.js';

const PHASE_LABELS = {
  failover: 'failover', io_drain: 'I/O drain', dependency: 'boot window of its dependency', start_throttle: 'start throttle',
  launch: 'launch', boot: 'boot', storage: 'wait for saturated storage',
};

const describeObjective = ({ verdict, late_vm_count: lateCount, unconfirmed_vm_count: unconfirmedCount }, objectiveMs) => (verdict === 'unknown'
  ? `the objective of ${formatDuration(objectiveMs)} is not confirmed for ${formatQuantity(unconfirmedCount, 'VM')}`
  : `${lateCount === 0 ? 'no VM' : formatQuantity(lateCount, 'VM')} would miss the objective of ${formatDuration(objectiveMs)}`);

const createGaps = ({ unmeasured_vm_count: unmeasured, unchecked_vm_count: unchecked, unmeasured_storage_vm_count: assumed }) => [
  unmeasured > 0 && createElement('p', { className: 'muted' }, `Unmeasured: ${formatQuantity(unmeasured, 'VM')} without a timed boot.`),
  unchecked > 0 && createElement('p', { className: 'muted' }, `Unchecked: ${formatQuantity(unchecked, 'VM')} without a ready check, counted until running.`),
  assumed > 0 && createElement('p', { className: 'muted' }, `Unmeasured storage: the boots of ${formatQuantity(assumed, 'VM')} take longer if they saturate it.`),
];

export function createReadyCell({ predicted_ready_ms: readyMs, basis, late_reason: lateReason }) {
  return readyMs === undefined ? '–'
    : [createText(lateReason ? 'bad' : '', formatDuration(readyMs)), basis !== 'measured' && createDetail(basis.replace('_', ' ')), createDetail(lateReason)];
}

export function createPlanForecast(forecast) {
  return !forecast ? [] : [
    createBanner(forecast.verdict === 'met' ? 'good' : 'warning',
      `Ready after ${formatDuration(forecast.predicted_ready_ms)}; ${describeObjective(forecast, forecast.objective_ms)}`),
    createTable(['Critical path', 'VM', 'Takes', 'Until'], forecast.critical_path.map((step) =>
      [PHASE_LABELS[step.phase], step.vm, formatDuration(step.duration_ms), formatDuration(step.end_ms)])),
    ...createGaps(forecast),
  ];
}

function createDomainForecast(domain, forecast, objectiveMs) {
  const { slowest_vm: slowest, late_vm_count: lateCount, late_vms: lateVms } = forecast;
  return !slowest ? [] : [
    createBanner(forecast.verdict === 'met' ? 'good' : 'warning',
      `Loss of one ${domain}: ready after ${formatDuration(slowest.predicted_ready_ms)}; ${describeObjective(forecast, objectiveMs)}`),
    createScrollingTable([lateCount > 0 ? 'Late VM' : 'Slowest VM', 'Without', 'Ready after'], (lateCount > 0 ? lateVms : [slowest]).map((vm) =>
      [[vm.vm, createDetail(vm.reason)], vm.lost, createReadyCell(vm)])),
  ];
}

export function createForecast({ forecast }) {
  if (!forecast) {
    return [createText('muted', 'Being computed.')];
  }
  const domains = ['host', 'rack'].flatMap((domain) => createDomainForecast(domain, forecast[domain], forecast.objective_ms));
  return domains.length === 0 ? [createText('muted', 'No failure would restart a VM.')] : [...domains, ...createGaps(forecast)];
}
