// DOM construction. Strings always become text nodes, never markup.

import { formatCount, formatMessage } from './format.js';

const MAX_ROW_COUNT = 1000;
const SEVERITY_BY_STATE = {
  running: 'good', joined: 'good', queued: 'warning', waiting: 'warning', silent: 'warning',
  error: 'bad', revoked: 'bad', 'host failed': 'bad', stopped: 'inactive', fenced: 'inactive',
  fault: 'bad', down: 'bad', recovered: 'good', withdrawn: 'inactive', storage_fence_failed: 'bad',
  paused: 'warning', suspended: 'warning', io_blocked: 'bad', panicked: 'bad', unresponsive: 'bad', unknown: 'warning',
  ready: 'good', not_ready: 'bad',
};

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter((child) => child || child === 0));
  return element;
}

export const createText = (className, text) => createElement('span', { className }, text);
export const createBadge = (state) => createText(`badge ${SEVERITY_BY_STATE[state] ?? 'active'}`, state);
export const createDetail = (message) => message && createText('detail', formatMessage(message));
export const createBanner = (severity, message) => createElement('div', { className: `banner ${severity}` }, formatMessage(message));

// Ignores the second click of a double click, which may hit a button that has just moved under the pointer.
export const createButton = (label, handleClick, properties) =>
  createElement('button', { type: 'button', onclick: (event) => event.detail < 2 && handleClick(), ...properties }, label);

// A cell is one child or an array of children.
export const createRow = (cells) =>
  createElement('tr', {}, ...cells.map((cell) => createElement('td', {}, ...[cell].flat())));

export function createTable(headings, rows) {
  return createElement('table', {},
    createElement('thead', {}, createElement('tr', {}, ...headings.map((text) => createElement('th', {}, text)))),
    createElement('tbody', {}, ...rows.slice(0, MAX_ROW_COUNT).map(createRow)),
    rows.length > MAX_ROW_COUNT && createElement('caption', {}, `First ${formatCount(MAX_ROW_COUNT)} of ${formatCount(rows.length)} rows`));
}

export const createScrollingTable = (headings, rows) => createElement('div', { className: 'scroll short' }, createTable(headings, rows));

// Omits the entries that have no value.
export function createPropertyList(valuesByLabel) {
  return createElement('dl', {}, ...Object.entries(valuesByLabel).filter(([, value]) => value).flatMap(
    ([label, value]) => [createElement('dt', {}, label), createElement('dd', {}, value)]));
}

// If `current` has the focus, it moves to the equal button of `replacement`, or to its first one.
function replaceElement(current, replacement) {
  const focused = current.contains(document.activeElement) && document.activeElement;
  current.replaceWith(replacement);
  if (focused) {
    const buttons = [...(replacement.closest('tr') ?? replacement).querySelectorAll('button:enabled')];
    (buttons.find((button) => button.isEqualNode(focused)) ?? buttons[0])?.focus({ preventScroll: true });
  }
}

// A row's first cell identifies it: equal buttons in rows of different subjects have different handlers.
const isSameContainer = (current, next) => current.cloneNode().isEqualNode(next.cloneNode())
  && (current.matches('tr') ? current.firstChild.isEqualNode(next.firstChild) : current.matches('.scroll, table, tbody'));

// Replaces only the elements that differ, so that a refresh keeps the focus, the selection and the scroll position.
export function updateChildren(parent, optionalChildren) {
  const children = optionalChildren.filter(Boolean);
  children.forEach((child, index) => {
    const current = parent.children[index];
    if (!current) {
      parent.append(child);
    } else if (isSameContainer(current, child)) {
      updateChildren(current, [...child.children]);
    } else if (!current.isEqualNode(child)) {
      replaceElement(current, child);
    }
  });
  [...parent.children].slice(children.length).forEach((child) => child.remove());
}
