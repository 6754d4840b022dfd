// Gathering the proofs that operators hold against each other.

import { demand } from "../proof/borsh.js";
import { stepsToVerify } from "../proof/evidence.js";
import { Endless, sleep } from "./source.js";

/** How far back proofs are looked for. As many are kept of each kind against each operator, so none pushes out another's. */
const EVIDENCE_INTERVALS = 96;
/** A day of evidence that is longer than this is asked for one interval at a time. */
const DAY = { charactersMax: 2 << 20 };
/** It has room for three liars' bad sums in the most districts that there can be. */
export const ONE_INTERVAL = { charactersMax: 10 << 20 };

/** Adds to a feed's offences what a node has not been asked for yet. */
export async function inquire(feed, source) {
  const { interval } = feed.latest;
  // A liar's old totals may have been the latest before these, so any leap is made up for.
  const hasLeapt = source.inquired === null || source.inquired < interval - 1;
  if (hasLeapt) {
    const day = await source.get("/v1/evidence", DAY).catch((error) => (error instanceof Endless ? false : Promise.reject(error)));
    if (day !== false) {
      await take(feed, source, day);
      source.inquired = interval;
      return;
    }
  }
  // Proof of an offence may turn up only after the interval's totals, so the last one asked for is asked for again.
  const first = Math.max(source.inquired ?? 0, interval + 1 - EVIDENCE_INTERVALS);
  for (let about = first; about <= interval + Number(hasLeapt); about++) {
    await take(feed, source, await source.get(`/v1/evidence?interval=${about}`, ONE_INTERVAL));
    source.inquired = Math.min(about, interval);
  }
}

async function take(feed, source, accusations) {
  const { committeeChain, offences } = feed;
  const againstOperators = (accusations ?? []).filter(({ kind }) => kind !== "two_readings");
  // The evidence may be about a committee that is not known yet.
  if (againstOperators.length > 0) await feed.succession.follow(source);
  // A liar can sign against itself for any interval, even one that has no date and so cannot be drawn.
  const last = feed.latest.interval + Number(committeeChain.newest.terms.notice_intervals);
  // Only the trusted committee's first interval, which is not known, would tell older evidence from false.
  const mayBeOlder = committeeChain.trusted.terms.epoch > 0;
  for (const { kind, interval, accused, proof } of againstOperators) {
    const key = `${interval} ${kind} ${accused}`;
    if (offences.has(key) || !(interval <= last)) continue;
    try {
      const offence = await withPauses(stepsToVerify(committeeChain, proof));
      demand(key === `${offence.interval} ${offence.kind} operator ${offence.operator}`, "its evidence is mislabelled");
      if (committeeChain.at(offence.interval).terms.epoch < committeeChain.trusted.terms.epoch) continue;
      offences.set(key, { ...offence, source, committee: committeeChain.at(offence.interval) });
      const alike = [...offences].filter(([, other]) => other.kind === kind && other.operator === offence.operator);
      if (alike.length > EVIDENCE_INTERVALS) offences.delete(alike.sort(([, a], [, b]) => a.interval - b.interval)[0][0]);
    } catch (error) {
      if (!mayBeOlder) throw error;
    }
    await sleep(0);
  }
}

async function withPauses(steps) {
  for (let pausedAt = performance.now(); ; ) {
    const { done, value } = steps.next();
    if (done) return value;
    if (performance.now() - pausedAt < 20) continue;
    await sleep(0);
    pausedAt = performance.now();
  }
}
