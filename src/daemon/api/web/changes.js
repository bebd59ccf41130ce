// The course of a change: preview, confirmation, submission with one idempotency key, and outcome.
//
// A change is { verb, name, subjects, method, path, body, checkProgress }. `subjects` has the API paths
// of what it changes. With `isIncomplete`, it lacks an input. checkProgress() resolves to { severity, text, isFinal }.

import { sendRequest } from './api.js';
import { closeDialog, createNotification, reportError, showDialog } from './dialogs.js';
import { createBanner, createButton, createElement, getElement } from './dom.js';
import { isAdmin, view } from './view.js';

const RETRY_TIMEOUT_MS = 120000;
const POLL_INTERVAL_MS = 1000;
// These refusals precede the lookup of the key, so they say nothing about an earlier attempt,
// which the browser may also have made by itself.
const INCONCLUSIVE_CODES = ['no_quorum', 'overloaded', 'unauthenticated'];

// The lists of VMs that a dry run may return.
const EFFECTS_BY_FIELD = {
  moved: 'A rule then moves these VMs, and restarts those without live_migration',
  moving_vms: 'These VMs move, by a restart unless they can migrate',
  stopping_vms: 'These VMs stop, and wait for capacity',
};

const changeRevisionsBySubject = new Map(); // Infinity until the change is stored.
const notificationsBySubject = new Map();

const waitForNextPoll = () => new Promise((resolve) => { setTimeout(resolve, POLL_INTERVAL_MS); });
const isRefusal = (error) => error.outcome === 'refused' && !INCONCLUSIVE_CODES.includes(error.code);

// Whether data of `revision` lacks this page's latest change of `subject`.
export const isPending = (subject, revision) => revision < (changeRevisionsBySubject.get(subject) ?? 0);

export function createChangeButton(label, subject, revision, showConfirmation, isApplicable = true, isPermitted = isAdmin()) {
  return createButton(label, () => showConfirmation().catch(reportError), {
    disabled: !isApplicable || !isPermitted || isPending(subject, revision),
    title: isPermitted ? '' : `This token is ${view.token.role === 'operator' ? 'only for starting, stopping and moving the VMs with its tags' : 'read-only'}`,
  });
}

function setChangeRevision(subjects, revision) {
  subjects.forEach((subject) => changeRevisionsBySubject.set(subject, revision));
  window.dispatchEvent(new Event('pendingchange'));
}

// Resolves to the API's receipt, or rejects with its refusal. After RETRY_TIMEOUT_MS the operator
// decides whether to go on, so that a forgotten change does not take effect hours later.
// A refused first attempt is not repeated, because the operator may make the change on another host.
async function storeChange({ method = 'POST', path, body, subjects }, showState) {
  let mayBeStored = false;
  const headers = { 'Idempotency-Key': crypto.randomUUID() };
  for (let deadlineMs = Date.now() + RETRY_TIMEOUT_MS; ;) {
    try {
      return await sendRequest(method, path, body, headers);
    } catch (error) {
      if (isRefusal(error)) {
        throw error;
      }
      if (error.outcome === 'refused' && !mayBeStored) {
        throw new Error(`${error.message}. It is not retried. A browser repeats a request on a broken connection, so check the events first.`);
      }
      mayBeStored = true;
      showState('warning', `outcome unknown, retrying: ${error.message}`, []);
      await waitForNextPoll();
      if (Date.now() > deadlineMs) {
        setChangeRevision(subjects, 0);
        await new Promise((resolve) => {
          showState('bad', `outcome unknown, it may have taken effect: ${error.message}`, [createButton('Retry', resolve)]);
        });
        setChangeRevision(subjects, Infinity);
        deadlineMs = Date.now() + RETRY_TIMEOUT_MS;
      }
    }
  }
}

// Adds to the final `progress` the VMs that have made room since `revision`, and that the preview did not name.
async function addUnnamedVms(progress, revision, preview) {
  const named = new Set(Object.keys(EFFECTS_BY_FIELD).flatMap((field) => preview[field] ?? []));
  const { events } = await sendRequest('GET', `events?after=${revision - 1}`);
  const names = new Set(events.filter(({ displaced, vm }) => displaced && !named.has(vm)).map(({ vm }) => vm));
  return names.size === 0 ? progress : {
    ...progress,
    severity: progress.severity === 'good' ? 'warning' : progress.severity,
    text: `${progress.text}; also moved or stopped to make room, and not in the preview: ${[...names].join(', ')}`,
  };
}

async function submitChange(change, preview) {
  const { verb, name, subjects, checkProgress } = change;
  const notification = createNotification();
  const showState = (severity, text, buttons) => notification.show(severity, `${verb} ${name}: ${text}`, buttons);
  showState('active', 'pending', []);
  setChangeRevision(subjects, Infinity);
  let revision;
  try {
    ({ revision } = await storeChange(change, showState));
    setChangeRevision(subjects, revision);
  } catch (error) {
    setChangeRevision(subjects, 0);
    showState('bad', `refused: ${error.message}`);
    return;
  }
  notificationsBySubject.get(subjects.join())?.remove(); // This change supersedes the previous one.
  notificationsBySubject.set(subjects.join(), notification);
  const checkOutcome = (progress) => (progress.isFinal ? addUnnamedVms(progress, revision, preview) : progress);
  while (notification.isShown()) {
    const { severity, text, isFinal } = await checkProgress().then(checkOutcome).catch((error) =>
      ({ severity: 'warning', text: `stored, progress unknown: ${error.message}`, isFinal: error.code === 'not_found' }));
    showState(severity, text);
    if (isFinal) {
      return;
    }
    await waitForNextPoll();
  }
}

// The data from which a confirmation was built. If describe(value) differs when the operator confirms,
// reopen() builds the confirmation again.
export async function readBasis(read, describe, reopen) {
  const basis = { value: await read(), reopen };
  const shownDescription = JSON.stringify(describe(basis.value));
  basis.checkUnchanged = async () => {
    basis.value = await read();
    return JSON.stringify(describe(basis.value)) === shownDescription;
  };
  return basis;
}

const listEffects = (receipt) => Object.entries(EFFECTS_BY_FIELD).filter(([field]) => receipt[field]?.length > 0)
  .map(([field, effect]) => `${effect}: ${receipt[field].join(', ')}.`);

const showOutdatedNotice = () => getElement('dialog-title')
  .after(createBanner('warning', 'The cluster has changed since the preview, so nothing was submitted. Confirm again.'));

// Shows the warnings or the refusal of a dry run, again after each edit of an input in `content`.
// The confirmation repeats the dry run, and submits the change only if it affects the VMs that were shown.
export function confirmChange(getChange, content, basis) {
  const { verb, name, subjects } = getChange();
  const form = createElement('div', {}, ...content);
  const preview = createElement('div');
  let previewCount = 0;
  let shownReceipt = {};
  const refreshPreview = () => previewChange(false);
  const checkAgain = () => previewChange(true);

  // Resolves to whether the change can be confirmed.
  async function previewChange(isConfirmed) {
    const previewNumber = ++previewCount;
    const { method = 'POST', path, body, isIncomplete } = getChange();
    button.disabled = true;
    if (isIncomplete) {
      preview.replaceChildren();
      return false;
    }
    preview.replaceChildren(createBanner('inactive', 'Checking'));
    const [dryRun, basisCheck] = await Promise.allSettled([sendRequest(method, `${path}?dry_run=true`, body), isConfirmed ? basis?.checkUnchanged() : true]);
    if (previewNumber !== previewCount || !form.isConnected || !getElement('dialog').open) {
      return false;
    }
    if (basisCheck.value === false) {
      await basis.reopen().then(showOutdatedNotice, reportError);
      return false;
    }
    const error = dryRun.reason ?? basisCheck.reason;
    if (error) {
      preview.replaceChildren(createBanner('bad', error.message), createButton('Check again', checkAgain));
      return false;
    }
    const effects = listEffects(dryRun.value);
    shownReceipt = dryRun.value;
    button.disabled = false;
    preview.replaceChildren(...[...dryRun.value.warnings, ...effects].map((text) => createBanner('warning', text)));
    return true;
  }

  const button = createButton(verb, async () => {
    const confirmedEffects = listEffects(shownReceipt).join();
    if (!await previewChange(true)) {
      return;
    }
    if (listEffects(shownReceipt).join() !== confirmedEffects) {
      showOutdatedNotice();
      return;
    }
    closeDialog();
    if (subjects.every((subject) => changeRevisionsBySubject.get(subject) !== Infinity)) {
      submitChange(getChange(), shownReceipt);
    }
  }, { className: 'primary' });
  showDialog(`${verb} ${name}`, [form, preview], button);
  form.querySelectorAll('input').forEach((input) => input.addEventListener('input', refreshPreview));
  // Enter confirms only a change whose preview is shown.
  form.addEventListener('keydown', (event) => event.key === 'Enter' && event.target.matches('input') && button.click());
  form.querySelectorAll('select').forEach((select) => select.addEventListener('change', refreshPreview));
  refreshPreview();
}
