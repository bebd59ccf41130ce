// The modal dialog and the notifications.

import { createBanner, createButton, createElement, getElement, updateChildren } from './dom.js';
import { refreshPanel } from './view.js';

const SUCCESS_DISPLAY_MS = 10000;

let refreshContent = null;

export const closeDialog = () => getElement('dialog').close();
export const refreshDialog = () => getElement('dialog').open && refreshContent?.();

export function showDialog(title, content, ...buttons) {
  const dialog = getElement('dialog');
  refreshContent = null;
  dialog.close();
  dialog.replaceChildren(
    createElement('h2', { id: 'dialog-title' }, title), ...content.filter(Boolean),
    createElement('div', { className: 'controls' }, createButton('Close', closeDialog, { autofocus: true }), ...buttons));
  dialog.showModal();
}

// Calls loadChildren() at each refresh of the page.
export function showLiveDialog(title, loadChildren) {
  const panel = createElement('div', { className: 'live' });
  showDialog(title, [panel]);
  refreshContent = () => refreshPanel(panel, loadChildren);
  refreshContent();
}

// Only a success disappears by itself.
export function createNotification() {
  const element = getElement('notifications').appendChild(createElement('div'));
  return {
    isShown: () => element.isConnected,
    remove: () => element.remove(),
    show(severity, text, buttons = [createButton('Dismiss', () => element.remove())]) {
      const banner = createBanner(severity, text);
      banner.append(...buttons);
      updateChildren(element, [banner]);
      if (severity === 'good') {
        setTimeout(() => element.remove(), SUCCESS_DISPLAY_MS);
      }
    },
  };
}

export const reportError = (error) => createNotification().show('bad', error.message);
