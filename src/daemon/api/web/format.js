export const formatCount = (count) => count.toLocaleString('en-US');
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? '' : 's'}`;
export const formatTime = (timeMs) => new Date(timeMs).toLocaleTimeString('en-GB');
export const getPercent = (part, total) => (total > 0 ? Math.round((100 * part) / total) : 0);

export function formatDuration(durationMs) {
  const seconds = durationMs / 1000;
  if (seconds < 120) {
    return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  }
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

export function formatMemory(memoryMib) {
  return memoryMib < 1024 ? `${memoryMib} MiB` : `${formatCount(Math.round(memoryMib / 102.4) / 10)} GiB`;
}

export function formatResources({ memory_mib: memoryMib, vcpus }) {
  return `${formatMemory(memoryMib)}, ${formatQuantity(vcpus, 'vCPU')}`;
}
