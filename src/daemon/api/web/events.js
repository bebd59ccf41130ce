// The latest events, and the search of all that the serving host keeps.

import { sendRequest } from './api.js';
import { reportError, showDialog } from './dialogs.js';
import { createBadge, createButton, createDetail, createElement, createTable, createText, getElement } from './dom.js';
import { formatCount, formatTime } from './format.js';

const LATEST_EVENT_COUNT = 30;
const STORED_EVENT_COUNT = 8192;
const PAGE_SIZE = 100;

const readEvents = async (limit) => (await sendRequest('GET', `events?limit=${limit}`)).events.reverse();

export function createEventTable(events) {
  const describeSubject = ({ vm, host, epoch }) => (vm && host ? `${vm} on ${host}, epoch ${epoch}` : vm ?? host);
  return createTable(['Event', 'Subject'], events.map((event) =>
    [[createBadge(event.event), createDetail(formatTime(event.time_ms))], [describeSubject(event), createDetail(event.reason)]]));
}

export const loadLatestEvents = async () => [createEventTable(await readEvents(LATEST_EVENT_COUNT))];

async function showEventSearch() {
  const events = await readEvents(STORED_EVENT_COUNT);
  const search = createElement('input', { type: 'search', placeholder: 'VM, host, event or reason', ariaLabel: 'Search events' });
  const type = createElement('select', { ariaLabel: 'Event type' },
    new Option('any type', ''), ...['host', 'vm', 'readiness', 'cluster'].map((name) => new Option(name)));
  const output = createElement('div', { className: 'scroll short' });
  const showMatches = (rowCount) => {
    const text = search.value.trim().toLowerCase();
    const matches = events.filter((event) => (!type.value || event.type === type.value)
      && [event.vm, event.host, event.event, event.reason].join(' ').toLowerCase().includes(text));
    output.replaceChildren(createText('muted', `${formatCount(matches.length)} matching`), createEventTable(matches.slice(0, rowCount)),
      createButton('Older', () => showMatches(rowCount + PAGE_SIZE), { hidden: matches.length <= rowCount }));
  };
  showDialog(`Events until ${formatTime(Date.now())}`,
    [createElement('div', { className: 'controls', oninput: () => showMatches(PAGE_SIZE), onchange: () => showMatches(PAGE_SIZE) }, search, type), output]);
  showMatches(PAGE_SIZE);
}

getElement('event-search').onclick = () => showEventSearch().catch(reportError);
