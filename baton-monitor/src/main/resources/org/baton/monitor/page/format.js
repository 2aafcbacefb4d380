export const formatCount = new Intl.NumberFormat("en").format;

export const formatCompact = new Intl.NumberFormat("en", {
  notation: "compact",
  maximumSignificantDigits: 3,
}).format;

export const formatTime = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" }).format;

/** @param {number | null | undefined} millis */
export function formatMillis(millis) {
  if (millis === null || millis === undefined) {
    return "–";
  }
  return millis < 1000
    ? `${Number(millis.toFixed(millis < 10 ? 1 : 0))} ms`
    : `${(millis / 1000).toFixed(1)} s`;
}

/** @param {string} constant */
export function formatEnum(constant) {
  return constant.toLowerCase().replaceAll("_", " ");
}

/** @param {{name: string}[]} items */
export function formatNames(items) {
  return items.map((item) => item.name).join(", ");
}

/**
 * Returns the NAME#ID that logs and commands use.
 * @param {Peer} peer
 */
export function formatPeer(peer) {
  return `${peer.name}#${(BigInt(peer.id) >> 40n).toString(16)}`;
}
