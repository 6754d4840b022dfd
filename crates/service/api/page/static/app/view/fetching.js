// Fetches what is to be shown, and says how that stands. What has failed is tried again for as long as it is wanted.

import { html, useEffect, useState } from "../../vendor/preact.js";
import { UNPUBLISHED, UNVERIFIABLE } from "../data/history.js";
import { sleep } from "../data/source.js";
import { plural } from "./format.js";

/** What the slider only passes over is not fetched, nor a date that is half typed. */
const PAUSE_MS = 80;
const RETRY_MS = { min: 2000, max: 30_000 };

/**
 * Calls `fetch(isWanted)`, which gives null if it fails, whenever `subject` or `occasion` changes.
 * The `outcome` is undefined until the first call for this subject has ended, and is never another subject's.
 */
export function useFetch(subject, occasion, fetch) {
  const [last, setLast] = useState({});
  const [attempt, setAttempt] = useState(0);
  useEffect(() => {
    let isWanted = true;
    (async () => {
      await sleep(PAUSE_MS);
      for (let waitMs = RETRY_MS.min; isWanted; waitMs = Math.min(2 * waitMs, RETRY_MS.max)) {
        const outcome = await fetch(() => isWanted);
        if (isWanted) setLast({ subject, outcome });
        if (outcome !== null) return;
        await sleep(waitMs);
      }
    })();
    return () => (isWanted = false);
  }, [subject, occasion, attempt]);
  const retry = () => (setLast({}), setAttempt(attempt + 1));
  return { outcome: last.subject === subject ? last.outcome : undefined, retry };
}

/** A history's intervals from `start` up to `end`. `state` is fetching, failed or known. */
export function useHistory(feed, district, start, end) {
  const history = feed.history(district);
  const census = history.census(start, end);
  // New totals are the occasion to ask about gaps again.
  const occasion = `${feed.latest.interval} ${census.unknown > 0}`;
  const fill = async (isWanted) => (await feed.fill(history, start, end, isWanted), history.census(start, end).unknown ? null : true);
  const { outcome, retry } = useFetch(JSON.stringify([district, start, end]), occasion, fill);
  return { history, census, retry, state: !census.unknown ? "known" : outcome === null ? "failed" : "fetching" };
}

/** One interval's totals. Where there is no `publication`, `absence` is one of `ABSENCES`. */
export function usePublication(feed, interval) {
  const publication = interval === feed.latest.interval ? feed.latest : feed.publications.get(interval);
  const isDue = interval <= feed.latest.interval;
  const load = (isWanted) => (publication || !isDue ? "fetching" : feed.load(interval, isWanted));
  const { outcome, retry } = useFetch(interval, `${feed.latest.interval} ${!publication}`, load);
  if (publication) return { publication };
  return { retry, absence: !isDue ? "ahead" : outcome === null ? "failed" : outcome in ABSENCES ? outcome : "fetching" };
}

/** In a word, and in a sentence. */
export const ABSENCES = {
  fetching: ["…", "Fetching this interval's totals…"],
  failed: ["Unknown", "Could not fetch this interval's totals."],
  ahead: ["No total", "This interval's totals have not come yet."],
  [UNPUBLISHED]: ["No total", "No total was published for this interval."],
  [UNVERIFIABLE]: ["Unknown", "This interval is from before the pinned committee, and too few operators confirm its totals."],
};

export const Retry = ({ onClick }) => html`${" "}<button class="link retry" onClick=${onClick}>Try again</button>`;

/** What a stretch of history lacks, and why. */
export function Lacks({ census, state, retry }) {
  const intervals = (kind) => plural(census[kind], "interval");
  return html`
    ${state === "fetching" && html`<span>Fetching ${intervals("unknown")}… </span>`}
    ${state === "failed" && html`<span class="bad">Could not fetch ${intervals("unknown")}.<${Retry} onClick=${retry} /> </span>`}
    ${census[UNPUBLISHED] > 0 && html`<span class="warn">No total was published for ${intervals(UNPUBLISHED)}. </span>`}
    ${census[UNVERIFIABLE] > 0 && html`<span class="warn">Not verified: ${intervals(UNVERIFIABLE)} from before the pinned committee. </span>`}
  `;
}
