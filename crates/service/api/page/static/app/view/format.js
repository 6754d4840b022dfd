// Numbers, times and the project's terms, as people read them.

import { isSilenced } from "../data/outage.js";

const HOUR_MS = 3_600_000;

/** Maps intervals to clock time, in the browser's own zone. */
export class Timeline {
  /** `signed` is the committee's own, if this one has a demo's made-up times. */
  constructor({ firstStartMs, intervalMs }, signed = this) {
    Object.assign(this, { firstStartMs, intervalMs, signed });
    const seconds = intervalMs % 60_000 ? "2-digit" : undefined;
    this.clock = new Intl.DateTimeFormat("en-GB", { hour: "2-digit", minute: "2-digit", second: seconds });
    this.weekday = new Intl.DateTimeFormat("en-GB", { weekday: "short" });
    this.day = new Intl.DateTimeFormat("en-GB", { weekday: "short", day: "numeric", month: "short" });
  }

  startMs(interval) {
    return this.firstStartMs + interval * this.intervalMs;
  }

  /** The first interval that starts at or after a time. It is negative before the committee began. */
  firstFrom(ms) {
    return Math.ceil((ms - this.firstStartMs) / this.intervalMs);
  }

  /** As in "Mon 21 Jun 18:00–18:15". Several intervals, up to `after`, have both days. */
  label(interval, after = interval + 1) {
    const [start, end] = [this.startMs(interval), this.startMs(after)];
    const until = after === interval + 1 ? "–" : ` to ${this.day.format(end)} `;
    return `${this.day.format(start)} ${this.clock.format(start)}${until}${this.clock.format(end)}`;
  }

  /** A total's mean power in watts, or null if it was refused. */
  watts(total) {
    return total.wh === null ? null : (Number(total.wh) * HOUR_MS) / this.intervalMs;
  }

  wattsPerMeter(total) {
    return total.wh === null ? null : this.watts(total) / total.counted;
  }
}

export const count = (number) => number.toLocaleString("en-GB").replace("-", "−");

export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

/** The first few names, and how many more there are. */
export function someOf(names, few = 5) {
  return names.slice(0, few).join(", ") + (names.length > few ? ` and ${count(names.length - few)} more` : "");
}

/** Three digits and a prefixed unit, as in ["1.25", "MW"]. */
export function scaled(value, unit) {
  const power = Math.max(0, Math.min(4, Math.floor(Math.log10(Math.abs(value) * 1.0005) / 3)));
  const digits = power ? { minimumSignificantDigits: 3, maximumSignificantDigits: 3 } : { maximumFractionDigits: 0 };
  return [(value / 1000 ** power).toLocaleString("en-GB", digits).replace("-", "−"), ["", "k", "M", "G", "T"][power] + unit];
}

export const power = (watts) => scaled(watts, "W").join(" ");

/** Rounded down, so that 100% means every meter. */
export const coverage = ({ counted, enrolled }) => `${Math.floor((1000 * counted) / Math.max(1, enrolled)) / 10}%`;

export function duration(ms) {
  const seconds = Math.ceil(ms / 1000);
  if (seconds < 120) return `${seconds} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  return seconds <= 172_800 ? `${Math.round(seconds / 3600)} h` : `${Math.round(seconds / 86_400)} days`;
}

export const refusal = (total, terms) => (isSilenced(terms, total) ? "Readings missing" : "Too small");

/** A district's or an area's power, or why it has none. */
export function load(timeline, total, terms) {
  if (total.refusal) return total.level ? "Refused" : refusal(total, terms);
  return power(timeline.watts(total)) + (total.isPartial ? ", partial" : "");
}

export function explainRefusal(total, { meters_min, coverage_min_percent }) {
  if (total.refusal === "disowned") {
    return `${plural(total.counted, "meter")} counted, which is too few beside those that the operators' registers say are gone.`;
  }
  return total.refusal === "too_few_meters"
    ? `${plural(total.counted, "meter")} counted, and it takes ${meters_min} to hide each one.`
    : `${plural(total.counted, "meter")} counted, and it takes ${coverage_min_percent}% of ${plural(total.enrolled, "meter")}.`;
}
