// Numbers, times and the project's terms, as people read them.

const HOUR_MS = 3_600_000;

/** Maps intervals to clock time, in the browser's own zone. */
export class Timeline {
  constructor({ firstStartMs, intervalMs }) {
    Object.assign(this, { firstStartMs, intervalMs });
    const seconds = intervalMs % 60_000 ? "2-digit" : undefined;
    this.clock = new Intl.DateTimeFormat("en-GB", { hour: "2-digit", minute: "2-digit", second: seconds });
    this.weekday = new Intl.DateTimeFormat("en-GB", { weekday: "short" });
  }

  startMs(interval) {
    return this.firstStartMs + interval * this.intervalMs;
  }

  /** As in "Mon 18:00–18:15". */
  label(interval) {
    const [start, end] = [this.startMs(interval), this.startMs(interval + 1)];
    return `${this.weekday.format(start)} ${this.clock.format(start)}–${this.clock.format(end)}`;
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

export const REFUSALS = { too_few_meters: "Too few meters", low_coverage: "Low coverage" };

export function explainRefusal(total, { meters_min, coverage_min_percent }) {
  return total.refusal === "too_few_meters"
    ? `${plural(total.vouched, "vouched meter")} counted, and it takes ${meters_min} to hide each one.`
    : `${plural(total.vouched, "vouched meter")} counted, and it takes ${coverage_min_percent}% of ${plural(total.size, "meter")}.`;
}

export const OFFENCES = {
  fork: "Told peers two different stories",
  bad_sums: "Signed sums that do not add up",
  two_roots: "Signed two sets of totals",
  false_root: "Signed false totals",
};
