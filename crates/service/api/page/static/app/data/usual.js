// What is usual for a time: the median of the same time on three earlier days. It goes by the load for each enrolled
// meter, so that new meters do not pass for a change of load, and meters that fall silent do show: their homes may be dark.

import { isLow } from "./outage.js";

/** Beside a usual load that is lower, or is export, a percentage would mean nothing. */
const WATTS_PER_METER_MIN = 100;

/** The interval at the same time by the clock, so many days before. It is negative before the committee began. */
export function daysBefore(timeline, interval, days) {
  const date = new Date(timeline.startMs(interval));
  return timeline.firstFrom(date.setDate(date.getDate() - days));
}

/** The same weekday, or in a committee's first week the days before. Always three, of which some may be negative. */
export function usualIntervals(timeline, interval) {
  const step = daysBefore(timeline, interval, 7) >= 0 ? 7 : 1;
  return [1, 2, 3].map((count) => daysBefore(timeline, interval, count * step));
}

/** In Wh, for the meters that a total has enrolled. Null if none of the `earlier` ones has a figure. */
export function usualWh(total, earlier) {
  const means = earlier.filter((it) => (it?.wh ?? null) !== null).map((it) => Number(it.wh) / it.enrolled);
  if (means.length === 0) return null;
  means.sort((a, b) => a - b);
  return (total.enrolled * (means[means.length >> 1] + means[(means.length - 1) >> 1])) / 2;
}

/** A function that gives the usual Wh of a district or an area. In an area, a district with no past is taken to be as usual. */
export function usualsFrom(publications) {
  const pasts = publications.map(({ districts }) => new Map(districts.map((total) => [total.district, total])));
  const ofDistrict = (total) => usualWh(total, pasts.map((past) => past.get(total.district)));
  return (total) => {
    if (!total.parts) return ofDistrict(total);
    const usuals = total.parts.map(ofDistrict);
    return usuals.every((wh) => wh === null) ? null : usuals.reduce((sum, wh, at) => sum + (wh ?? Number(total.parts[at].wh)), 0);
  };
}

/**
 * How far a total is from its usual: in `watts`, and as a `share` that can be ranked. That is a true one only if `isShare`.
 * `lost` are the meters that it lacks, if they are more than go missing on any day. A refused total ranks as no load.
 */
export function departure(timeline, total, wh) {
  if (wh === null) return null;
  const [usual, floor] = [timeline.watts({ wh }), WATTS_PER_METER_MIN * total.enrolled];
  const watts = (timeline.watts(total) ?? 0) - usual;
  const lost = isLow(total) ? total.enrolled - total.counted : 0;
  return { usual, watts, lost, isRefused: total.wh === null, share: watts / Math.max(Math.abs(usual), floor), isShare: usual >= floor };
}
