// The what-if plan.

import { sendRequest } from './api.js';
import { createBadge, createBanner, createDetail, createScrollingTable, createText, getElement } from './dom.js';
import { createPlanForecast, createReadyCell } from './forecast.js';
import { formatCount, formatDuration, formatQuantity, formatTime, splitNames } from './format.js';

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
    createScrollingTable(['VM', 'From', 'To', 'Ready after'], rows),
  ].filter(Boolean);
}

// `selectors` holds host and rack names, separated by spaces or commas.
export async function runPlan(selectors) {
  const output = getElement('plan');
  getElement('plan-selectors').value = selectors;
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
