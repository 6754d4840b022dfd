// What all enrolled meters probably used, when a total lacks some of them. The rule is in docs/reading.md.

import { isLow } from "./outage.js";

const [MARGIN_FACTOR, MARGIN_MIN_WH, MEAN_MAX_WH] = [3, 1500, 4096];

/**
 * `parts` are the system's districts. It gives `wh` and `marginWh`, or else the reason why it is `withheld`.
 * A total does not show industrial meters, so the margin is null unless the reader knows of `homesOnly`.
 */
export function estimate(total, parts = [], homesOnly = false) {
  const mean = meanOf(total);
  // A district that is too small is in no total, but its meters are heard, and that is no outage.
  const withheld = whyWithheld(total, mean, Math.max(total.counted, parts.reduce((all, part) => all + part.counted, 0)));
  if (withheld) return { withheld };
  const byChance = Math.max(MARGIN_FACTOR * Math.abs(mean), MARGIN_MIN_WH) * Math.sqrt((missing(total) * total.enrolled) / total.counted);
  let [added, marginWh, rest] = [0, Math.ceil(byChance), missing(total)];
  for (const part of parts) {
    const partMean = part.wh === null ? mean : meanOf(part);
    const partAdded = partMean * missing(part);
    if (part.wh !== null) [added, rest] = [added + Math.floor(partAdded + 0.5), rest - missing(part)];
    if (whyWithheld(part, partMean)) marginWh += Math.ceil(Math.abs(partAdded));
  }
  return { wh: Number(total.wh) + added + Math.floor(mean * rest + 0.5), marginWh: homesOnly || missing(total) === 0 ? marginWh : null };
}

function whyWithheld(total, mean, counted = total.counted) {
  if (isLow({ ...total, counted })) return "too many meters are missing";
  return missing(total) > 0 && Math.abs(mean) > MEAN_MAX_WH ? "the load is not that of homes" : null;
}

const meanOf = ({ wh, counted }) => Number(wh) / counted;
const missing = ({ enrolled, counted }) => enrolled - counted;
