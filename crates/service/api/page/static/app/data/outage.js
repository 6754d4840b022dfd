// Whether readings are going missing, as signed figures show it. The rule is in docs/reading.md.

const [OVERALL_LOW_PERCENT, DISTRICT_LOW_PERCENT] = [90, 50];

/** `silenced` districts are refused for want of readings. `thin` ones have a total, of under half their meters. */
export function outage({ committee, districts, system }) {
  const sum = (field) => districts.reduce((all, total) => all + total[field], 0);
  const all = { counted: sum("counted"), enrolled: sum("enrolled") };
  const silenced = districts.filter((total) => isSilenced(committee.terms, total));
  const thin = districts.filter((total) => !total.refusal && isBelow(total, DISTRICT_LOW_PERCENT));
  return { ...all, leftOut: system.enrolled - system.counted, silenced, thin, isOutage: isLow(all) || silenced.length + thin.length > 0 };
}

/** Refused, though it would not be if its silent meters had reported. Any other refused district is too small. */
export function isSilenced({ meters_min }, { refusal, enrolled }) {
  return refusal !== null && enrolled >= meters_min;
}

export const isLow = (total) => isBelow(total, OVERALL_LOW_PERCENT);

const isBelow = ({ counted, enrolled }, percent) => 100 * counted < percent * enrolled;
