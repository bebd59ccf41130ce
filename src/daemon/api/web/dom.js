// DOM construction. Strings always become text nodes, never markup.

const SEVERITY_BY_STATE = {
  running: 'good', joined: 'good', queued: 'warning', waiting: 'warning', silent: 'warning',
  error: 'bad', revoked: 'bad', 'host failed': 'bad', stopped: 'inactive', fenced: 'inactive',
};

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter((child) => child || child === 0));
  return element;
}

export const createText = (className, text) => createElement('span', { className }, text);
export const createBadge = (state) => createText(`badge ${SEVERITY_BY_STATE[state] ?? 'active'}`, state);
export const createBanner = (severity, text) => createElement('div', { className: `banner ${severity}` }, text);
export const createButton = (label, onclick, properties) =>
  createElement('button', { type: 'button', onclick, ...properties }, label);

// A cell is one child or an array of children.
export const createRow = (cells) =>
  createElement('tr', {}, ...cells.map((cell) => createElement('td', {}, ...[cell].flat())));

export function createTable(headings, rows) {
  return createElement('table', {},
    createElement('thead', {}, createElement('tr', {}, ...headings.map((text) => createElement('th', {}, text)))),
    createElement('tbody', {}, ...rows.map(createRow)));
}

// Omits the entries that have no value.
export function createPropertyList(valuesByLabel) {
  return createElement('dl', {}, ...Object.entries(valuesByLabel).filter(([, value]) => value).flatMap(
    ([label, value]) => [createElement('dt', {}, label), createElement('dd', {}, value)]));
}

// Replaces only the children that differ, so that a refresh keeps the focus and the selection.
export function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.children[index];
    if (!current) {
      parent.append(child);
    } else if (!current.isEqualNode(child)) {
      current.replaceWith(child);
    }
  });
  [...parent.children].slice(children.length).forEach((child) => child.remove());
}
