// The banner of a view that is not current, with buttons that open other hosts' pages.

import { getToken } from './api.js';
import { createBanner, createButton, createText, getElement, updateChildren } from './dom.js';
import { formatTime } from './format.js';
import { view } from './view.js';

const MAX_ALTERNATIVE_COUNT = 4;
const PROBE_BATCH_SIZE = 16;
const PROBE_TIMEOUT_MS = 2000;

let readyHosts = [];
let probeOffset = 0;
let isProbing = false;

// The likeliest to answer come first. The serving host's rack may have failed with it, and a host
// without a quorum hears only its own minority.
function listAlternativeHosts() {
  const { hosts, status } = view;
  const ownRack = hosts.find(({ name }) => name === status.host)?.rack;
  const countsByRack = new Map();
  const rankHost = (host) => {
    const indexInRack = countsByRack.get(host.rack) ?? 0;
    const isUnlikely = host.rack === ownRack || host.silent === status.quorum.has_quorum;
    countsByRack.set(host.rack, indexInRack + (isUnlikely ? 0 : 1));
    return { host, rank: isUnlikely ? hosts.length + Number(host.rack === ownRack) : indexInRack };
  };
  return hosts.filter((host) => host.state === 'online' && host.name !== status.host).map(rankHost)
    .sort((left, right) => left.rank - right.rank).map(({ host }) => host);
}

// A probe carries no token. If no host of a batch is ready, the next call probes the next batch.
async function probeHosts(hosts) {
  const batch = readyHosts.length > 0 ? readyHosts : hosts.slice(probeOffset, probeOffset + PROBE_BATCH_SIZE);
  isProbing = true;
  const results = await Promise.all(batch.map((host) =>
    fetch(`https://${host.api_address}/readyz`, { signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) }).then(({ ok }) => ok, () => false)));
  isProbing = false;
  readyHosts = batch.filter((_, index) => results[index]).slice(0, MAX_ALTERNATIVE_COUNT);
  probeOffset = readyHosts.length === 0 && probeOffset + PROBE_BATCH_SIZE < hosts.length ? probeOffset + PROBE_BATCH_SIZE : 0;
}

// A new tab, so that the other buttons remain if that host does not answer either.
const openHost = (host) => window.open(`https://${host.api_address}/#token=${encodeURIComponent(getToken())}`, '_blank', 'noopener');

function describeOwnVms({ paused, on_lease_loss: leaseLossAction }) {
  return paused ? 'It has paused its VMs. They resume when it reaches a majority, unless that has restarted them elsewhere'
    : `It ${leaseLossAction === 'pause' ? 'pauses' : 'kills'} its VMs before its lease ends, or has done so`;
}

export function describeStaleStatus(status) {
  const { quorum } = status;
  return quorum.cold_start ?? (quorum.has_quorum ? 'No leader confirms this host\'s state'
    : `No quorum: this host reaches ${quorum.reached} of ${quorum.voter_count} voters and needs ${quorum.needed}. ${describeOwnVms(status)}`);
}

export function showConnectionProblem(cause, lastCurrentTimeMs) {
  const banner = createBanner('bad', `${cause}. The cluster's state is unknown here${lastCurrentTimeMs ? ` since ${formatTime(lastCurrentTimeMs)}` : ''}. `);
  const hosts = listAlternativeHosts();
  if (hosts.length > 0) {
    banner.append(createText('', readyHosts.length > 0 ? 'These hosts have a quorum:' : 'No other host has reported a quorum yet. Try:'),
      ...(readyHosts.length > 0 ? readyHosts : hosts.slice(0, MAX_ALTERNATIVE_COUNT)).map((host) => createButton(host.name, () => openHost(host))));
  }
  if (!isProbing) {
    probeHosts(hosts.filter((host) => host.api_address));
  }
  updateChildren(getElement('connection'), [banner]);
}

export function clearConnectionProblem() {
  readyHosts = [];
  getElement('connection').replaceChildren();
}
