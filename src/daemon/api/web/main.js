// Sign-in and the refresh loop.

import { getToken, readLocal, sendRequest, setToken } from './api.js';
import { createBanner, createElement, getElement, updateChildren } from './dom.js';
import { renderEvents, renderStatus } from './overview.js';
import { renderRacks } from './racks.js';
import { renderRecovery } from './timeline.js';
import { refreshVms, setVmHosts } from './vms.js';

const REFRESH_INTERVAL_MS = 1000;

let knownHosts = [];

function selectScreen(signInError = '') {
  getElement('sign-in').hidden = Boolean(getToken());
  getElement('dashboard').hidden = !getToken();
  getElement('sign-out').hidden = !getToken();
  getElement('sign-in-error').textContent = signInError;
}

// Offers one host of each rack, because the serving host may have failed with its rack.
function showRefreshError(error) {
  const banner = createBanner('bad', `This view is out of date: ${error.message}.`);
  const candidates = knownHosts.filter((host) => host.state === 'online' && host.api_address !== location.host);
  for (const host of new Map(candidates.map((candidate) => [candidate.rack, candidate])).values()) {
    banner.append(' ', createElement('a', { href: `https://${host.api_address}/` }, host.name));
  }
  updateChildren(getElement('banners'), [banner]);
}

async function refreshPage() {
  const [status, { hosts }, recovery, events] = await Promise.all([
    sendRequest('GET', 'status'), readLocal('hosts'), readLocal('recovery'), sendRequest('GET', 'events?limit=30'), refreshVms(),
  ]);
  knownHosts = hosts;
  renderStatus(status);
  renderRacks(status, hosts);
  renderRecovery(recovery, status);
  renderEvents(events);
  setVmHosts(hosts);
}

async function attemptRefresh() {
  if (!getToken() || document.hidden) {
    return;
  }
  const error = await refreshPage().catch((reason) => reason);
  getElement('dashboard').classList.toggle('disconnected', Boolean(error));
  if (error?.code === 'unauthenticated') {
    setToken('');
    selectScreen(error.message);
  } else if (error) {
    showRefreshError(error);
  }
}

async function runRefreshLoop() {
  await attemptRefresh();
  setTimeout(runRefreshLoop, REFRESH_INTERVAL_MS);
}

// A browser does not send the fragment to the server. It is removed from the address bar at once.
function consumeFragmentToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get('token');
  if (token) {
    setToken(token);
    history.replaceState(null, '', location.pathname);
  }
  selectScreen();
}

getElement('sign-in').onsubmit = (event) => {
  event.preventDefault();
  setToken(getElement('token').value.trim());
  event.target.reset();
  selectScreen();
  attemptRefresh();
};
getElement('sign-out').onclick = () => {
  setToken('');
  location.reload();
};
window.onhashchange = consumeFragmentToken;
document.onvisibilitychange = attemptRefresh;
consumeFragmentToken();
runRefreshLoop();
