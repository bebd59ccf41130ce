// The Swedish locale has the ISO 8601 order: 2027-01-08 21:14:25 UTC.
const DATE_FORMAT = new Intl.DateTimeFormat('sv-SE', {
  year: 'numeric', month: '2-digit', day: '2-digit', hour: '2-digit', minute: '2-digit', second: '2-digit', timeZoneName: 'short',
});

export const formatCount = (count) => count.toLocaleString('en-US');
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? '' : 's'}`;
export const formatTime = (timeMs) => DATE_FORMAT.format(timeMs);
export const splitNames = (text) => text.split(/[\s,]+/).filter(Boolean);
export const getPercent = (part, total) => (total > 0 ? Math.round((100 * part) / total) : 0);

export function formatDuration(durationMs) {
  const seconds = durationMs / 1000;
  if (seconds < 120) {
    return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  }
  // Rounds up, so that an exceeded limit shows.
  const [count, largeUnit, smallUnit] = seconds < 7200 ? [Math.ceil(seconds), 'min', 's'] : [Math.ceil(seconds / 60), 'h', 'min'];
  return `${Math.floor(count / 60)} ${largeUnit}${count % 60 > 0 ? ` ${count % 60} ${smallUnit}` : ''}`;
}

export function formatMemory(memoryMib) {
  return memoryMib < 1024 ? `${memoryMib} MiB` : `${formatCount(Math.round(memoryMib / 102.4) / 10)} GiB`;
}

export function formatResources({ memory_mib: memoryMib, vcpus }) {
  return `${formatMemory(memoryMib)}, ${formatQuantity(vcpus, 'vCPU')}`;
}

// Replaces the resource fields in a message of the API by quantities with units.
export function formatMessage(message) {
  return message.replace(/\b(memory_mib|vcpus)=(\d+, and no usable host has more than) /g, '$1=$2 $1=')
    .replace(/\bmemory_mib=(\d+)/g, (_, value) => formatMemory(Number(value)))
    .replace(/\bvcpus=(\d+)/g, (_, value) => formatQuantity(Number(value), 'vCPU'));
}
