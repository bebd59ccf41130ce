// The what-if plan.

import { sendRequest } from './api.js';
import { createBadge, createBanner, createElement, createTable, createText, getElement } from './dom.js';
import { formatCount, formatQuantity } from './format.js';

const MAX_ROW_COUNT = 1000;

function createPrediction({ failed_hosts: failedHosts, quorum_survives: hasQuorum, placements, queued, stopped }) {
  const listUnplaced = (vms, state) => vms.map((row) => [row.vm, row.from, [createBadge(state), createText('detail', row.reason)]]);
  const rows = [
    ...listUnplaced(queued, 'queued'), ...listUnplaced(stopped, 'stopped'),
    ...placements.map((row) => [row.vm, row.from, row.to]),
  ];
  return [
    !hasQuorum && createBanner('bad', 'No majority would remain: nothing is recovered until one returns.'),
    createBanner(queued.length > 0 || !hasQuorum ? 'warning' : 'good',
      `Loss of ${formatQuantity(failedHosts.length, 'host')}: ${formatQuantity(placements.length, 'VM')} placed, ${formatCount(queued.length)} queued`),
    createElement('div', { className: 'scroll short' }, createTable(['VM', 'From', 'To'], rows.slice(0, MAX_ROW_COUNT))),
    rows.length > MAX_ROW_COUNT && createText('muted', `First ${formatCount(MAX_ROW_COUNT)} rows; qfence plan prints all.`),
  ].filter(Boolean);
}

// `selectors` holds host and rack names, separated by spaces or commas.
export async function runPlan(selectors) {
  const output = getElement('plan');
  getElement('plan-selectors').value = selectors;
  output.replaceChildren(createBanner('inactive', 'Planning'));
  try {
    const fail = selectors.split(/[\s,]+/).filter(Boolean);
    output.replaceChildren(...createPrediction(await sendRequest('POST', 'plan?stale=true', { fail })));
  } catch (error) {
    output.replaceChildren(createBanner('bad', error.message));
  }
  output.scrollIntoView({ block: 'nearest' });
}

getElement('plan-form').onsubmit = (event) => {
  event.preventDefault();
  runPlan(getElement('plan-selectors').value);
};
