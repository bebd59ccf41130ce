// The banner of a view that is not current, with buttons that open other hosts' pages.

import { getToken } from './api.js';
import { createBanner, createButton, createText, getElement, updateChildren } from './dom.js';
import { formatTime } from './format.js';
import { view } from './view.js';

const MAX_ALTERNATIVE_COUNT = 4;

// The content security policy forbids a probe of other hosts, so this ranks them. The serving
// host's rack may have failed with it. A host without a quorum hears only its own minority.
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
    .sort((left, right) => left.rank - right.rank).slice(0, MAX_ALTERNATIVE_COUNT).map(({ host }) => host);
}

// A new tab, so that the other buttons remain if that host does not answer either.
const openHost = (host) => window.open(`https://${host.api_address}/#token=${encodeURIComponent(getToken())}`, '_blank', 'noopener');

export function describeStaleStatus({ quorum }) {
  return quorum.cold_start ?? (quorum.has_quorum ? 'No leader confirms this host\'s state'
    : `No quorum: this host reaches ${quorum.reached} of ${quorum.voter_count} voters and needs ${quorum.needed}`);
}

export function showConnectionProblem(cause, lastCurrentTimeMs) {
  const banner = createBanner('bad', `${cause}. The cluster's state is unknown here${lastCurrentTimeMs ? ` since ${formatTime(lastCurrentTimeMs)}` : ''}. `);
  const hosts = listAlternativeHosts();
  if (hosts.length > 0) {
    banner.append(createText('', 'Open another host:'), ...hosts.map((host) => createButton(host.name, () => openHost(host))));
  }
  updateChildren(getElement('connection'), [banner]);
}
