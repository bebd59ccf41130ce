// The latest data of the serving host. It is shown only while `isCurrent`: a leader has just confirmed it.

import { createText, updateChildren } from './dom.js';

export const view = { isCurrent: false, token: null, status: null, hosts: [] };

const OPERATOR_VERBS = ['Enable', 'Disable', 'Restart', 'Relocate', 'Migrate'];

export const isAdmin = () => view.token?.role === 'admin';

export const mayChangeVm = (verb, vm) => isAdmin() || (OPERATOR_VERBS.includes(verb) && view.token.scope_tags.some((tag) => vm.tags?.includes(tag)));

const shownRequestNumbers = new WeakMap();
let requestCount = 0;

export const createUnknownText = (error) => createText('muted', error ? `Unknown: ${error.message}` : 'Unknown');

// Fills `panel` with the children that loadChildren() resolves to, unless a later request has filled it.
export async function refreshPanel(panel, loadChildren) {
  const requestNumber = ++requestCount;
  const children = await loadChildren().catch((error) => [createUnknownText(error)]);
  if (requestNumber > (shownRequestNumbers.get(panel) ?? 0)) {
    shownRequestNumbers.set(panel, requestNumber);
    updateChildren(panel, view.isCurrent ? children : [createUnknownText()]);
  }
}
