// The what-if plan.

import { sendRequest } from './api.js';
import { createBadge, createBanner, createDetail, createElement, createScrollingTable, createText, getElement } from './dom.js';
import { createPlanForecast, createReadyCell } from './forecast.js';
import { formatCount, formatDuration, formatQuantity, formatTime, splitNames } from './format.js';

// A table shows only its first rows, and a search reaches the others.
function createSearchableTable(rows) {
  const output = createElement('div');
  const showRows = () => {
    const text = search.value.trim().toLowerCase();
    const matches = rows.filter(([vm, from, [to]]) => `${vm} ${from} ${to.textContent ?? to}`.toLowerCase().includes(text));
    output.replaceChildren(createScrollingTable(['VM', 'From', 'To', 'Ready after'], matches));
  };
  const search = createElement('input', { type: 'search', placeholder: 'VM, host or state', ariaLabel: 'Search the plan', oninput: showRows });
  showRows();
  return [createElement('div', { className: 'controls' }, search), output];
}

function createPrediction({ revision, failed_hosts: failedHosts, quorum_survives: hasQuorum, forecast, placements, queued, stopped }) {
  const listUnplaced = (vms, state) => vms.map((row) => [row.vm, row.from, [createBadge(state), createDetail(row.reason)], '–']);
  const rows = [
    ...listUnplaced(queued, 'queued'), ...listUnplaced(stopped, 'stopped'),
    ...placements.map((row) => [row.vm, row.from, [row.to, row.failover_ms && createDetail(`released after ${formatDuration(row.failover_ms)}`)],
      createReadyCell(row)]),
  ];
  return [
    !hasQuorum && createBanner('bad', 'No majority would remain, so every VM stops. Given a majority:'),
    createBanner(queued.length + stopped.length > 0 || !hasQuorum ? 'warning' : 'good',
      `Loss of ${formatQuantity(failedHosts.length, 'host')}: ${formatQuantity(placements.length, 'VM')} placed, `
      + `${formatCount(queued.length)} queued, ${formatCount(stopped.length)} would stay stopped`),
    ...createPlanForecast(forecast),
    createText('muted', `Planned at ${formatTime(Date.now())}, revision ${revision}`),
    ...createSearchableTable(rows),
  ].filter(Boolean);
}

// `selectors` holds host and rack names, separated by spaces or commas.
export async function runPlan(selectors) {
  const output = getElement('plan');
  getElement('plan-selectors').value = selectors;
  if (splitNames(selectors).length === 0) {
    output.replaceChildren(createBanner('bad', 'Name at least one host or rack.'));
    return;
  }
  output.replaceChildren(createBanner('inactive', 'Planning'));
  try {
    output.replaceChildren(...createPrediction(await sendRequest('POST', 'plan', { fail: splitNames(selectors) })));
    output.classList.remove('failed');
  } catch (error) {
    output.replaceChildren(createBanner('bad', error.message));
    output.classList.add('failed');
  }
  output.scrollIntoView({ block: 'nearest' });
}

getElement('plan-form').onsubmit = (event) => {
  event.preventDefault();
  runPlan(getElement('plan-selectors').value);
};
