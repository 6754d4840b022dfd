// Which totals may be published: those that hide each home among enough meters. See docs/wire-format.md, for version 3 of the rule.

import { demand } from "./borsh.js";

const FIGURES = "its counts of meters contradict each other";
const RULE = "it breaks the rule on how many meters a total must cover";

/** Checks that one interval's totals are published, refused and pooled exactly as the rule says. */
export function demandAllowed(terms, districts, system) {
  districts.forEach((district) => demandAllowedAlone(terms, district));
  const pool = districts.filter((d) => d.refusal !== null && d.refusal !== "disowned" && d.enrolled > 0 && isCovered(terms, d));
  const opened = districts.filter((d) => d.refusal === null).concat(sum(pool, "counted") >= terms.meters_min ? pool : []);
  const reason = sum(districts, "counted") < terms.meters_min ? "too_few_meters" : "low_coverage";
  demand(system.district === null && system.refusal === (opened.length > 0 ? null : reason), RULE);
  demand(BigInt(system.counted) === sum(opened, "counted"), RULE);
  demand(BigInt(system.enrolled) === sum(districts, "enrolled"), FIGURES);
}

/** Checks as much of the rule as one total shows. */
export function demandAllowedAlone(terms, total) {
  demand(total.counted <= total.enrolled, FIGURES);
  const isEnough = total.counted >= terms.meters_min;
  if (total.district === null) return demand((total.refusal === null) === isEnough && total.refusal !== "disowned", RULE);
  if (total.refusal === "disowned") return;
  demand(total.refusal === (!isEnough ? "too_few_meters" : isCovered(terms, total) ? null : "low_coverage"), RULE);
}

const isCovered = (terms, { counted, enrolled }) => 100n * BigInt(counted) >= BigInt(terms.coverage_min_percent) * BigInt(enrolled);

const sum = (totals, field) => totals.reduce((all, total) => all + BigInt(total[field]), 0n);
