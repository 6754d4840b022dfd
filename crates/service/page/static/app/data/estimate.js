// What all enrolled meters probably used, when a total lacks some of them. The rule is in docs/api.md.

import { isLow } from "./outage.js";

const [MARGIN_FACTOR, MARGIN_MIN_WH, MEAN_MAX_WH] = [3, 1500, 4096];

/** `parts` are the system's districts. It gives `wh` and `marginWh`, or else the reason why it is `withheld`. */
export function estimate(total, parts = []) {
  const { counted, enrolled } = total;
  const [mean, missing] = [Number(total.wh) / counted, enrolled - counted];
  if (isLow(total)) return { withheld: "too many meters are missing" };
  if (missing > 0 && Math.abs(mean) > MEAN_MAX_WH) return { withheld: "the load is not that of homes" };
  const byChance = Math.max(MARGIN_FACTOR * Math.abs(mean), MARGIN_MIN_WH) * Math.sqrt((missing * enrolled) / counted);
  const inOutages = parts.filter(isLow).reduce((sum, part) => sum + part.enrolled - part.counted, 0);
  return { wh: Number(total.wh) + Math.floor(mean * missing + 0.5), marginWh: Math.ceil(byChance + inOutages * Math.abs(mean)) };
}
