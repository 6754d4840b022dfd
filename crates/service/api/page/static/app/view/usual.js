// Loads against their usual: fetching the earlier days, and how a departure is written and shaded.

import { html, useMemo } from "../../vendor/preact.js";
import { departure, usualIntervals, usualWh, usualsFrom } from "../data/usual.js";
import { Fact } from "./controls.js";
import { useFetch, useHistory } from "./fetching.js";
import { plural, power } from "./format.js";

const STEPS = [[-0.4, "out-3"], [-0.2, "out-2"], [-0.075, "out-1"], [0.075, "plain"], [0.2, "in-3"], [0.4, "in-5"], [Infinity, "in-7"]];
export const SHADES = STEPS.map(([, shade]) => shade);

export const shadeOf = (change) => (change ? STEPS.find(([limit]) => change.share < limit)[1] : "refused");

export function changeText({ watts, share, isShare, lost, isRefused }) {
  if (isRefused) return "No total";
  const size = isShare ? `${Math.round(100 * Math.abs(share))}%` : power(Math.abs(watts));
  return (size.startsWith("0") ? "" : watts < 0 ? "−" : "+") + size + (lost ? `, ${plural(lost, "meter")} missing` : "");
}

/** Every district's departure. That takes three whole intervals, so they are fetched only if `isWanted`. */
export function useChanges(feed, timeline, interval, isWanted) {
  const intervals = isWanted ? usualIntervals(timeline, interval).filter((earlier) => earlier >= 0) : [];
  const load = async (isStillWanted) => {
    const publications = [];
    for (const earlier of intervals) {
      if ((await feed.load(earlier, isStillWanted)) === null) return null;
      if (feed.publications.has(earlier)) publications.push(feed.publications.get(earlier));
    }
    return publications;
  };
  const { outcome } = useFetch(intervals.join(), null, load);
  const changeOf = useMemo(() => {
    const usualOf = usualsFrom(outcome ?? []);
    return (total) => departure(timeline, total, usualOf(total));
  }, [outcome]);
  const lack = outcome === undefined ? "Fetching what is usual…" : outcome === null ? "Could not fetch what is usual. Trying again…" : null;
  return { changeOf, note: isWanted && (lack ?? (outcome.length === 0 && "There is no earlier day to compare with.")) };
}

/** One district's, or the system's, from its own proofs. */
export function Usual({ feed, timeline, total }) {
  const intervals = usualIntervals(timeline, total.interval);
  const fetched = intervals.map((interval) => useHistory(feed, total.district, Math.max(0, interval), interval + 1));
  if (fetched.some(({ state }) => state !== "known")) return null;
  const wh = usualWh(total, intervals.map((interval) => fetched[0].history.totals.get(interval)));
  return html`<${Change} change=${departure(timeline, total, wh)} />`;
}

export const Change = ({ change }) =>
  change && html`<${Fact} name="Against usual">${changeText(change)} <small>usually ${power(change.usual)}</small><//>`;
