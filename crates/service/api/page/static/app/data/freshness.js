// Whether the totals on show are the latest, which no signature proves. The rule is in docs/reading.md.
//
// It goes by this browser's clock. The nodes' time would be the liars' own once the others are jammed.

/** Totals are promised within this long of the cutoff. */
const PUBLISHING_MS = 60_000;
/** This clock may be so slow before totals seem to come from the future. */
const SLOW_MS = 60_000;

/**
 * `state` is waiting (no totals yet), checking, live or stale. Why they are stale is one of `retired`, `early`,
 * `overdueMs`, and `witnesses` with `needed`.
 */
export function freshness({ latest, committeeChain, committee, members, succession }, now = Date.now()) {
  if (!latest) return { state: "waiting" };
  const [from, until] = freshTimes(committeeChain, latest.interval);
  const isRetired = latest.committee !== committeeChain.at(latest.interval) || latest.interval >= succession.retiredFrom;
  if (isRetired) return { state: "stale", retired: true };
  if (now < from) return { state: "stale", early: true };
  if (now > until) return { state: "stale", overdueMs: now - until };

  // A node that has proved a later interval than the one on show speaks against it.
  const agrees = ({ proved }) => Number.isInteger(proved) && proved <= latest.interval && now <= freshTimes(committeeChain, proved)[1];
  const [witnesses, needed] = [succession.isUnconfirmed ? 1 : members.filter(agrees).length, committee.faults + 1];
  if (witnesses >= needed) return { state: "live" };
  const untried = members.filter(({ proved }) => proved === undefined).length;
  return witnesses + untried >= needed ? { state: "checking" } : { state: "stale", witnesses, needed };
}

/** From an interval's close until the next one's totals are overdue. */
function freshTimes(committeeChain, interval) {
  const { first_close_ms, interval_ms, cutoff_ms } = committeeChain.at(Number(interval) + 1).terms.schedule;
  const close = first_close_ms + Number(interval) * interval_ms;
  return [close - SLOW_MS, close + interval_ms + cutoff_ms + Math.min(PUBLISHING_MS, interval_ms)];
}
