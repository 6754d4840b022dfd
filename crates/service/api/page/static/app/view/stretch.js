// The interval on show, and the stretch of intervals around it that the charts and the slider cover.

import { dateOf, midnight } from "../data/days.js";

const DAY_MS = 86_400_000;
/** The longest chart, in intervals: a week of quarter hours. */
export const SPAN_MAX = 672;
/** Any later interval has no date. */
const LAST_MS = Date.UTC(9999, 0);

/** The lengths on offer, in intervals: a day, three and a week, unless intervals are too short. */
export function spans({ intervalMs }) {
  const perDay = Math.ceil(DAY_MS / intervalMs);
  const days = [1, 3, 7].map((days) => days * perDay).filter((span) => span <= SPAN_MAX);
  return days.length ? days : [60, 300];
}

/**
 * Reads the address's `interval`, `span` and `from`. The stretch is from `first` up to `end`, and always has the interval,
 * unless that is still to come. Without a `from` it keeps up with the newest totals.
 */
export function stretchOf(timeline, newest, choices) {
  const number = (text) => (/^\d+$/.test(text) && timeline.startMs(Number(text)) < LAST_MS ? Number(text) : null);
  const span = spans(timeline).find((span) => span === number(choices.span)) ?? spans(timeline)[0];
  const past = number(choices.interval);
  const anchor = Math.min(past ?? newest, newest);
  const starts = [
    past === null ? null : number(choices.from),
    null,
    Math.max(0, timeline.firstFrom(midnight(dateOf(timeline.startMs(anchor))))),
    Math.max(0, anchor - Math.floor(span / 2)),
  ];
  const beginning = (from) =>
    from === null
      ? { from, first: Math.max(0, newest + 1 - span), end: newest + 1 }
      : { from, first: from, end: Math.min(newest + 1, after(timeline, from, span)) };
  const stretch = starts.map(beginning).find(({ first, end }) => first <= anchor && anchor < end);
  return { ...stretch, span, past, interval: past ?? newest };
}

/** The interval that is a span later, or earlier. Whole days go by the calendar, in which some have 23 hours and some 25. */
export function after(timeline, interval, span) {
  const [date, days] = [new Date(timeline.startMs(interval)), (span * timeline.intervalMs) / DAY_MS];
  return Number.isInteger(days) ? timeline.firstFrom(date.setDate(date.getDate() + days)) : interval + span;
}
