// Sign-in and the refresh loop.

import { getToken, readLocal, sendRequest, setToken } from './api.js';
import { clearConnectionProblem, describeStaleStatus, showConnectionProblem } from './connection.js';
import { refreshDialog } from './dialogs.js';
import { getElement, updateChildren } from './dom.js';
import { loadLatestEvents } from './events.js';
import { formatDuration } from './format.js';
import { loadIncidents } from './incidents.js';
import { loadDrains } from './maintenance.js';
import { renderStatus, renderUnknownStatus } from './overview.js';
import { renderRacks, renderUnknownRacks } from './racks.js';
import { createRecovery } from './timeline.js';
import { createUnknownText, isAdmin, refreshPanel, view } from './view.js';
import { refreshVms, renderVms, setVmHosts } from './vms.js';

const REFRESH_INTERVAL_MS = 1000;
const MAX_VIEW_AGE_MS = 4000;
const SIGN_IN_ERROR_KEY = 'qfence-sign-in-error';

let lastCurrentTimeMs = 0;
let isRefreshing = false;

// The dashboard appears once the host has accepted the token.
function selectScreen(signInError = '') {
  getElement('sign-in').hidden = Boolean(view.status || (getToken() && !signInError));
  getElement('dashboard').hidden = !view.status;
  getElement('sign-out').hidden = !view.status;
  getElement('sign-in-error').textContent = signInError;
}

// The reload discards everything that the token has read.
function signOut(signInError) {
  setToken('');
  if (view.status) {
    sessionStorage.setItem(SIGN_IN_ERROR_KEY, signInError);
    location.reload();
  } else {
    selectScreen(signInError);
  }
}

function renderHeader() {
  const { status, isCurrent, token } = view;
  document.title = `${status.cluster_name} - qfence`;
  getElement('cluster-name').textContent = status.cluster_name;
  getElement('source').textContent = [
    `served by ${status.host}`, isCurrent && `lease ${formatDuration(status.lease_ms)} · revision ${status.revision}`,
    token.role === 'read_only' && 'read-only', token.role === 'operator' && `operator of ${token.scope_tags.join(', ')}`,
  ].filter(Boolean).join(' · ');
  getElement('dashboard').classList.toggle('unknown', !isCurrent);
  getElement('rebalance').disabled = !isCurrent;
  getElement('eligible-hosts').disabled = !isCurrent;
  getElement('failover-delay').disabled = !isCurrent || !isAdmin();
}

// Without a quorum, the serving host still knows whether it is paused.
function renderUnknownView(cause, pausedHostName) {
  view.isCurrent = false;
  renderHeader();
  showConnectionProblem(cause, lastCurrentTimeMs);
  renderUnknownStatus();
  renderUnknownRacks(view.hosts, pausedHostName);
  renderVms(null);
  document.querySelectorAll('.live').forEach((panel) => updateChildren(panel, [createUnknownText()]));
}

// Each panel loads by itself, so that the failure of one leaves the others current.
function renderCurrentView() {
  const { status, hosts } = view;
  view.isCurrent = true;
  lastCurrentTimeMs = Date.now();
  clearConnectionProblem();
  renderHeader();
  renderStatus(status);
  renderRacks(status, hosts);
  setVmHosts(hosts);
  refreshVms();
  refreshDialog();
  refreshPanel(getElement('recovery'), async () => createRecovery(await readLocal('recovery'), status));
  refreshPanel(getElement('incidents'), loadIncidents);
  refreshPanel(getElement('drains'), loadDrains);
  refreshPanel(getElement('events'), loadLatestEvents);
}

async function refreshPage() {
  const status = await sendRequest('GET', 'status');
  const { hosts } = await readLocal('hosts');
  view.token ??= (await readLocal('token')).token;
  Object.assign(view, { status, hosts });
  selectScreen();
  if (status.stale || !status.quorum.has_quorum) {
    renderUnknownView(describeStaleStatus(status), status.paused && status.host);
  } else {
    renderCurrentView();
  }
}

function handleRefreshError(error) {
  if (error.code === 'unauthenticated') {
    signOut(error.message);
  } else if (view.status) {
    renderUnknownView(error.message);
  } else {
    selectScreen(error.message);
  }
}

async function attemptRefresh() {
  if (view.isCurrent && Date.now() - lastCurrentTimeMs > MAX_VIEW_AGE_MS) {
    renderUnknownView(`Waiting for ${location.host}`);
  }
  if (getToken() && !document.hidden && !isRefreshing) {
    isRefreshing = true;
    await refreshPage().catch(handleRefreshError);
    isRefreshing = false;
  }
}

// A browser does not send the fragment to the server. It is removed from the address bar at once.
function consumeFragmentToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get('token');
  if (token) {
    setToken(token);
    view.token = null;
    history.replaceState(null, '', location.pathname);
  }
}

getElement('sign-in').onsubmit = (event) => {
  event.preventDefault();
  setToken(getElement('token').value.trim());
  event.target.reset();
  attemptRefresh();
};
getElement('sign-out').onclick = () => signOut('');
window.onhashchange = consumeFragmentToken;
document.onvisibilitychange = attemptRefresh;
consumeFragmentToken();
selectScreen(sessionStorage.getItem(SIGN_IN_ERROR_KEY) ?? '');
sessionStorage.removeItem(SIGN_IN_ERROR_KEY);
setInterval(attemptRefresh, REFRESH_INTERVAL_MS);
attemptRefresh();
