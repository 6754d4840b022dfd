// Verified totals added up by the day, in the browser's zone, with the columns of the API's /v1/energy.

import { range } from "./history.js";

const MILLION = 1_000_000;

/** As in "2027-01-31". */
export function dateOf(ms) {
  const local = new Date(ms);
  return new Date(Date.UTC(local.getFullYear(), local.getMonth(), local.getDate())).toISOString().slice(0, 10);
}

export const isDate = (text) => /^\d{4}-\d\d-\d\d$/.test(text) && Boolean(new Date(text).toJSON()?.startsWith(text));

/** The first moment of the day that comes `days` after a date. */
export function midnight(date, days = 0) {
  const [year, month, day] = date.split("-").map(Number);
  return new Date(year, month - 1, day + days).getTime();
}

/**
 * Each day from `first` to `last`, both included: its `row`, how many of its intervals are `due` before the interval `next`,
 * their `census`, and the `meters` of those that are signed. The committee may have begun amid the first.
 */
export function addUp(timeline, history, first, last, next) {
  const days = [];
  for (let period = first; period <= last; period = dateOf(midnight(period, 1))) {
    const [startMs, endMs] = [midnight(period), midnight(period, 1)];
    const [start, end] = [timeline.firstFrom(startMs), timeline.firstFrom(endMs)];
    const until = Math.min(end, next);
    const known = range(start, until).flatMap((interval) => history.totals.get(interval) ?? []);
    const published = known.filter((total) => total.wh !== null);
    const wh = published.length ? published.reduce((sum, total) => sum + BigInt(total.wh), 0n) : null;
    const millionths = published.reduce((sum, total) => sum + Math.floor((MILLION * total.counted) / total.enrolled), 0);
    const row = {
      period,
      start_utc: utc(startMs),
      end_utc: utc(endMs),
      district: history.district,
      net_wh: published.length === end - start ? wh : null,
      partial_wh: wh,
      coverage: Math.floor(millionths / Math.max(1, end - start)) / MILLION,
      intervals: end - start,
      published_intervals: published.length,
      refused_intervals: known.length - published.length,
    };
    const sum = (field) => known.reduce((all, total) => all + total[field], 0);
    const meters = { counted: sum("counted"), enrolled: sum("enrolled") };
    const census = history.census(Math.max(0, start), until);
    days.push({ row, due: until - Math.max(0, start), isOver: until === end, isFirst: start < 0, census, meters });
  }
  return days;
}

/** An interval with the columns of the API's /v1/totals. The API has no row for a gap, which here has its reason as the refusal. */
export function rowOf(timeline, history, interval) {
  const { wh, refusal, counted, enrolled } = history.totals.get(interval) ?? { refusal: history.gaps.get(interval) };
  return {
    interval,
    start_utc: utc(timeline.signed.startMs(interval)),
    end_utc: utc(timeline.signed.startMs(interval + 1)),
    district: history.district,
    net_wh: wh,
    refusal,
    counted_meters: counted,
    enrolled_meters: enrolled,
  };
}

export function csv(rows) {
  // A spreadsheet would run a name that begins like a formula.
  const plain = (value) => (/^['\s]*[=+\-@]/.test(value) && !/^-[\d.]+$/.test(value) ? `'${value}` : String(value ?? ""));
  const cell = (value) => (/[",\r\n]/.test(value) ? `"${plain(value).replaceAll('"', '""')}"` : plain(value));
  return [Object.keys(rows[0]), ...rows.map(Object.values)].map((cells) => `${cells.map(cell).join()}\n`).join("");
}

const utc = (ms) => new Date(ms).toISOString().replace(/\.?0*Z$/, "Z");
