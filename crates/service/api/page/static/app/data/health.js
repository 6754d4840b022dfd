// What the nodes say of themselves. None of it is signed, so the page takes the middle of what they say.

const PHASES = "recovering collecting judging settling sealed deciding counting opening signing done".split(" ");

/** Keeps only what is well formed, so that no node can break the page with its status. */
export function readStatus(status) {
  const number = (value) => {
    if (!Number.isSafeInteger(value)) throw new Error("its status is malformed");
    return value;
  };
  const intervals = status.intervals.slice(0, 200).map((open) => ({
    interval: number(open.interval),
    step: PHASES.indexOf(open.phase),
    savedPercent: number(open.saved_percent),
    published: open.published === true,
  }));
  const published = intervals.filter((open) => open.published).map((open) => open.interval);
  return {
    intervals,
    latest: Math.max(number(status.next) - 1, ...published),
    clockAheadMs: number(status.now_ms) - Date.now(),
    trouble: typeof status.trouble === "string" ? status.trouble.slice(0, 120) : null,
    peersUp: new Set(status.peers.filter((peer) => peer.up).map((peer) => peer.operator)),
  };
}

export function median(values) {
  return values.toSorted((a, b) => a - b)[Math.floor(values.length / 2)];
}

/** Where an interval stands: `stage` is 0 while meters measure, 1 while they report, 2 in agreement, 3 in signing. */
export function progress(feed, interval) {
  const { first_close_ms, interval_ms, cutoff_ms } = feed.committeeChain.at(interval).terms.schedule;
  const sinceCloseMs = feed.now() - first_close_ms - interval * interval_ms;
  const views = feed.statuses.flatMap((status) => status.intervals.find((open) => open.interval === interval) ?? []);
  const savedPercent = Math.min(100, median(views.map((view) => view.savedPercent)) ?? 0);
  const isDecided = median(views.map((view) => view.step)) >= PHASES.indexOf("counting");
  const stage = sinceCloseMs < 0 ? 0 : sinceCloseMs < cutoff_ms ? 1 : isDecided ? 3 : 2;
  return { stage, savedPercent, closesInMs: -sinceCloseMs, cutoffInMs: cutoff_ms - sinceCloseMs };
}

/** `tone` is good, warn, bad or idle. */
export function condition(feed, source) {
  const { status, silence, operator } = source;
  if (!status) {
    const witnesses = feed.statuses.filter((other) => other.peersUp.has(operator)).length;
    if (!silence) return { tone: "idle", label: "Asking" };
    if (source.isLocked) return { tone: "warn", label: "Wants a token" };
    if (witnesses > feed.committeeChain.newest.faults) return { tone: "warn", label: "Unreachable", detail: "Its peers still hear it" };
    return { tone: "bad", label: "Down" };
  }
  if (status.trouble) return { tone: "warn", label: "Not ready", detail: status.trouble };
  const behind = (feed.latest?.interval ?? -1) - status.latest;
  if (behind > 1) return { tone: "warn", label: "Behind", detail: `By ${behind} intervals` };
  const skewS = Math.abs(status.clockAheadMs - (feed.now() - Date.now())) / 1000;
  if (skewS > 5) return { tone: "warn", label: "Clock off", detail: `By ${Math.round(skewS)} s` };
  return { tone: "good", label: "Up" };
}
