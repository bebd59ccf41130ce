// Dialogs, notifications and the submission of changes.

import { sendRequest } from './api.js';
import { createBanner, createButton, createElement, getElement } from './dom.js';

const SUCCESS_DISPLAY_MS = 6000;
const PROBLEM_DISPLAY_MS = 20000;

export function showNotification(severity, text) {
  const banner = getElement('notifications').appendChild(createBanner(severity, text));
  banner.onclick = () => banner.remove();
  setTimeout(banner.onclick, severity === 'good' ? SUCCESS_DISPLAY_MS : PROBLEM_DISPLAY_MS);
}

// Each entry of actionsByLabel becomes a button that closes the dialog and calls the action.
export function showDialog(title, content, actionsByLabel = {}) {
  const dialog = getElement('dialog');
  const buttons = Object.entries(actionsByLabel).map(([label, action]) => createButton(label, () => {
    dialog.close();
    action();
  }, { className: 'primary' }));
  dialog.replaceChildren(
    createElement('h2', { id: 'dialog-title' }, title), ...content,
    createElement('div', { className: 'controls' }, createButton('Close', () => dialog.close()), ...buttons));
  dialog.showModal();
}

// Sends POST /v1/COLLECTION/NAME/OPERATION, and reports its outcome.
export async function submitChange(collection, name, operation, body) {
  try {
    const { revision, warnings } = await sendRequest('POST', `${collection}/${name}/${operation}`, body);
    showNotification('good', `${operation} ${name}: stored at revision ${revision}`);
    warnings.forEach((warning) => showNotification('warning', warning));
  } catch (error) {
    const outcome = error.outcome === 'refused' ? 'refused' : 'outcome unknown, it may still take effect';
    showNotification('bad', `${operation} ${name}: ${outcome}: ${error.message}`);
  }
}
