// Numbers, sizes, times and block ranges as text.

export const BUNDLE_BLOCKS = 1000;

export const number = (value) => value.toLocaleString("en-US", { maximumFractionDigits: 1 });

export const counted = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;

export const blocks = ({ start, end }) => `${start}:${end}`;

export const bundleOf = (block) => block - (block % BUNDLE_BLOCKS);

// Those that the range has any block of.
export const bundlesIn = ({ start, end }) => Math.ceil((end - bundleOf(start)) / BUNDLE_BLOCKS);

export const time = (millis) => new Date(millis).toLocaleString();

export function size(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const power = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), units.length - 1);
  return `${number(bytes / 1024 ** power)} ${units[power]}`;
}

export function duration(millis) {
  const seconds = Math.round(millis / 1000);
  if (seconds < 60) return `${number(millis / 1000)}s`;
  const minutes = Math.floor(seconds / 60);
  if (minutes < 60) return `${minutes}m ${seconds % 60}s`;
  return `${Math.floor(minutes / 60)}h ${minutes % 60}m`;
}
