// What is known of one district's totals, or the system's.
//
// An interval has a verified total, or is a gap that the operators vouch for, or is not known. A fetch that fails leaves it so.

/** Room for the longest range of days beside the longest chart. What is dropped is fetched again if it is wanted. */
const TOTALS_MAX = 12_000;

/** Why a node serves nothing that can be shown. What was signed before the trusted committee's time cannot be verified while too few serve it. */
export const [UNPUBLISHED, UNVERIFIABLE] = ["unpublished", "unverifiable"];

export class History {
  /** By interval. */
  totals = new Map();
  /** The reason for each, by interval. Totals can be published late, so a gap may yet be filled. */
  gaps = new Map();

  /** `district` is null for the system. */
  constructor(district) {
    this.district = district;
  }

  add(total) {
    this.totals.set(total.interval, total);
    this.gaps.delete(total.interval);
    if (this.totals.size > TOTALS_MAX) this.totals.delete(this.totals.keys().next().value);
  }

  /** How many of the intervals from `start` up to `end` are in each state. */
  census(start, end) {
    const census = { verified: 0, [UNPUBLISHED]: 0, [UNVERIFIABLE]: 0, unknown: 0 };
    for (const interval of range(start, end)) census[this.totals.has(interval) ? "verified" : (this.gaps.get(interval) ?? "unknown")]++;
    return census;
  }
}

/** No signature shows that a total does not exist. So that takes the word of more operators than may lie. */
export class Denials {
  #counts = new Map();
  #feed;

  constructor(feed) {
    this.#feed = feed;
  }

  /** Returns whether the reason now stands. A node that is behind cannot know, and an extra address is some member's too. */
  add(source, interval, reason) {
    if (source.operator === null || !(source.status?.latest >= interval)) return false;
    const key = `${interval} ${reason}`;
    this.#counts.set(key, (this.#counts.get(key) ?? 0) + 1);
    return this.#counts.get(key) > this.#feed.committee.faults;
  }

  /** Whether so many have denied it that the rest could all be lying, and need not be asked. */
  areFinal(interval) {
    return this.#counts.get(`${interval} ${UNPUBLISHED}`) >= this.#feed.committee.quorum;
  }
}

export const range = (start, end) => Array.from({ length: Math.max(0, end - start) }, (_, index) => start + index);
