// The latest recovery: its progress, its milestones, and the VMs recovered over time.

import { createBadge, createElement, createTable, createText } from './dom.js';
import { formatCount, formatDuration, formatQuantity, formatTime } from './format.js';

const STAGES = [
  ['recovered', 'good', 'running again'], ['booting', 'active', 'booting'], ['not_ready', 'bad', 'not ready'], ['starting', 'active', 'starting'],
  ['queued', 'warning', 'queued'], ['waiting', 'bad', 'awaiting a fence'],
  ['stopped', 'bad', 'stopped'],
];
const MAX_LISTED_RACK_COUNT = 2;
const PLOT = { left: 46, right: 396, top: 10, bottom: 112, width: 400, height: 130 };

function createProgressBar(counts) {
  const stages = STAGES.filter(([name]) => counts[name] > 0);
  const createSegment = ([name, severity]) => {
    const segment = createText(severity, '');
    segment.style.flexGrow = counts[name];
    return segment;
  };
  return [
    createElement('div', { className: 'bar' }, ...stages.map(createSegment)),
    createElement('ul', { className: 'legend' }, ...stages.map(([name, className, label]) =>
      createElement('li', { className }, `${formatCount(counts[name])} ${label}`))),
  ];
}

function mergeRacks(racks) {
  const listValues = (field) => racks.map((rack) => rack[field]).filter(Boolean);
  const getEarliest = (field) => listValues(field).length > 0 && Math.min(...listValues(field));
  return {
    name: `${racks.length} racks`,
    first_fault_time_ms: getEarliest('first_fault_time_ms'),
    first_revoked_time_ms: getEarliest('first_revoked_time_ms'),
    first_early_fence_time_ms: getEarliest('first_early_fence_time_ms'),
    first_fenced_time_ms: getEarliest('first_fenced_time_ms'),
    last_fenced_time_ms: Math.max(...listValues('last_fenced_time_ms')),
    fenced_count: listValues('fenced_count').reduce((sum, count) => sum + count, 0),
  };
}

function listMilestones({ racks, progress, ready_progress: readyProgress }) {
  const milestones = [
    ...(racks.length > MAX_LISTED_RACK_COUNT ? [mergeRacks(racks)] : racks).flatMap((rack) => [
      [rack.first_fault_time_ms, 'fault', `first host of ${rack.name}`, 'bad'],
      [rack.first_revoked_time_ms, 'revoked', `first host of ${rack.name}`, 'bad'],
      [rack.first_early_fence_time_ms !== rack.first_fenced_time_ms && rack.first_early_fence_time_ms, 'short lease ended', `first host of ${rack.name}`, 'inactive'],
      [rack.first_fenced_time_ms, 'fenced', `first host of ${rack.name}`, 'inactive'],
      [rack.fenced_count > 1 && rack.last_fenced_time_ms, 'fenced', `${rack.fenced_count} hosts of ${rack.name}`, 'inactive'],
    ]),
    [progress[0]?.time_ms, 'running', 'first VM'],
    [progress.length > 1 && progress.at(-1).time_ms, 'running', formatQuantity(progress.at(-1)?.recovered ?? 0, 'VM')],
    [readyProgress.at(-1)?.time_ms, 'ready', formatQuantity(readyProgress.at(-1)?.ready ?? 0, 'VM')],
  ];
  return milestones.map(([timeMs, state, subject, severity]) => ({ timeMs, state, subject, severity }))
    .filter(({ timeMs }) => timeMs).sort((left, right) => left.timeMs - right.timeMs);
}

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS('http://www.w3.org/2000/svg', tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.append(...children);
  return shape;
}

function createChart({ progress, ready_progress: readyProgress, counts, time_ms: nowMs }, milestones, vmCount) {
  const { left, right, top, bottom, width, height } = PLOT;
  const startMs = milestones[0].timeMs;
  const endMs = Math.max(milestones.at(-1).timeMs, counts.waiting + counts.starting > 0 || counts.booting > 0 ? nowMs : 0);
  const spanMs = 1.08 * Math.max(endMs - startMs, 1000);
  const getX = (timeMs) => left + ((right - left) * (timeMs - startMs)) / spanMs;
  const getY = (count) => bottom - ((bottom - top) * count) / Math.max(vmCount, 1);
  const createLabel = (x, y, anchor, text) => createShape('text', { x, y, 'text-anchor': anchor }, text);
  const formatPoints = (samples, key) => [
    [left, bottom],
    ...samples.flatMap((sample, index) =>
      [samples[index - 1]?.[key] ?? 0, sample[key]].map((count) => [getX(sample.time_ms), getY(count)])),
    [right, getY(samples.at(-1)?.[key] ?? 0)],
  ].join(' ');
  const readyPoints = formatPoints(readyProgress, 'ready');
  return createShape('svg', { class: 'chart', viewBox: `0 0 ${width} ${height}`, role: 'img', 'aria-label': 'VMs running again, and ready, over time' },
    ...[top, bottom].map((y) => createShape('line', { x1: left, x2: right, y1: y, y2: y })),
    createShape('polygon', { points: `${readyPoints} ${right},${bottom}` }),
    createShape('polyline', { points: formatPoints(progress, 'recovered') }),
    ...milestones.filter(({ severity }) => severity).map(({ timeMs, severity }) =>
      createShape('line', { class: `marker ${severity}`, x1: getX(timeMs), x2: getX(timeMs), y1: top, y2: bottom })),
    createLabel(left + 6, top + 14, 'start', 'line: running; area: ready'),
    createLabel(left - 6, top + 4, 'end', formatCount(vmCount)),
    createLabel(left - 6, (top + bottom) / 2 + 4, 'end', 'VMs'),
    createLabel(left - 6, bottom + 4, 'end', '0'),
    createLabel(left, height - 2, 'start', formatTime(startMs)),
    createLabel(right, height - 2, 'end', `+${formatDuration(spanMs)}`));
}

export const needsConfirmation = (fence) => Boolean(fence?.reason.includes('confirm-off'));

function describePendingFences(fences) {
  const countdowns = fences.map((fence) => fence.fence_in_ms).filter((value) => value !== null);
  const subject = `${formatQuantity(fences.length, 'host')} silent or revoked`;
  const blockedFence = fences.find(needsConfirmation);
  if (blockedFence) {
    return `${subject}; ${blockedFence.host}: ${blockedFence.reason}`;
  }
  return countdowns.length > 0 ? `${subject}: fenced in ${formatDuration(Math.max(...countdowns))}` : subject;
}

function createSummary({ recovered, stopped }, vmCount) {
  return createElement('p', { className: recovered < vmCount ? 'bad' : '' },
    `${formatCount(recovered)} of ${formatQuantity(vmCount, 'VM')} back`,
    stopped > 0 && `; ${formatCount(stopped)} ${stopped === 1 ? 'needs' : 'need'} an operator`);
}

export function createRecovery(recovery, { fences }) {
  const milestones = listMilestones(recovery);
  const vmCount = STAGES.reduce((sum, [name]) => sum + (recovery.counts[name] ?? 0), 0);
  const content = [];
  if (fences.length > 0) {
    content.push(createElement('p', { className: 'bad' }, describePendingFences(fences)));
  }
  if (vmCount > 0) {
    content.push(createSummary(recovery.counts, vmCount), ...createProgressBar(recovery.counts));
  }
  if (milestones.length > 0) {
    const rows = milestones.map(({ timeMs, state, subject }) =>
      [`+${((timeMs - milestones[0].timeMs) / 1000).toFixed(2)} s`, createBadge(state), subject]);
    content.push(createText('muted', `The timeline shows incident ${recovery.incident} only. The counts above include each incident with a VM that is not back.`),
      createChart(recovery, milestones, vmCount), createTable(['Since the fault', 'Event', 'Subject'], rows));
  }
  return content.length > 0 ? content : [createText('muted', 'No host has failed in the last 10 minutes.')];
}
