// Verified totals added up by the day, in the browser's zone, with the columns of the API's /v1/energy.

const MILLION = 1_000_000;

/** As in "2027-01-31". */
export function dateOf(ms) {
  const local = new Date(ms);
  return new Date(Date.UTC(local.getFullYear(), local.getMonth(), local.getDate())).toISOString().slice(0, 10);
}

/** The first moment of the day that comes `days` after a date. */
export function midnight(date, days = 0) {
  const [year, month, day] = date.split("-").map(Number);
  return new Date(year, month - 1, day + days).getTime();
}

/** One row for each day from `first` to `last`, both included. `totals` is by interval. */
export function addUp(timeline, district, totals, first, last) {
  const days = [];
  for (let period = first; period <= last; period = dateOf(midnight(period, 1))) {
    const [startMs, endMs] = [midnight(period), midnight(period, 1)];
    const [start, end] = [timeline.firstFrom(startMs), timeline.firstFrom(endMs)];
    const known = Array.from({ length: end - start }, (_, index) => totals.get(start + index)).filter(Boolean);
    const published = known.filter((total) => total.wh !== null);
    const wh = published.length ? published.reduce((sum, total) => sum + BigInt(total.wh), 0n) : null;
    const millionths = published.reduce((sum, total) => sum + Math.floor((MILLION * total.counted) / total.enrolled), 0);
    days.push({
      period,
      start_utc: utc(startMs),
      end_utc: utc(endMs),
      district,
      net_wh: published.length === end - start ? wh : null,
      partial_wh: wh,
      coverage: Math.floor(millionths / Math.max(1, end - start)) / MILLION,
      intervals: end - start,
      published_intervals: published.length,
      refused_intervals: known.length - published.length,
    });
  }
  return days;
}

/** A total with the columns of the API's /v1/totals. */
export const rowOf = (timeline, { interval, district, wh, refusal, counted, enrolled }) => ({
  interval,
  start_utc: utc(timeline.startMs(interval)),
  end_utc: utc(timeline.startMs(interval + 1)),
  district,
  net_wh: wh,
  refusal,
  counted_meters: counted,
  enrolled_meters: enrolled,
});

export function csv(rows) {
  const cell = (value) => (/[",\r\n]/.test(value) ? `"${value.replaceAll('"', '""')}"` : (value ?? ""));
  return [Object.keys(rows[0]), ...rows.map(Object.values)].map((cells) => `${cells.map(cell).join()}\n`).join("");
}

const utc = (ms) => new Date(ms).toISOString().replace(".000", "");
