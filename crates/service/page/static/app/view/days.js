// Energy for each day between two dates, and the same to take away.

import { html, useEffect, useMemo, useState } from "../../vendor/preact.js";
import { addUp, csv, dateOf, midnight, rowOf } from "../data/days.js";
import { HISTORY_MAX } from "../data/feed.js";
import { Choice, download } from "./controls.js";
import { count, coverage, plural, scaled } from "./format.js";
import { Icon } from "./icon.js";

/** Every interval's signatures are checked here, so a longer range belongs to Python or the command. */
const INTERVALS_MAX = 9000;
const DATE = new Intl.DateTimeFormat("en-GB", { weekday: "short", day: "numeric", month: "short", year: "numeric" });

export function Days({ feed, timeline, district: chosen, visit }) {
  const [whose, setWhose] = useState("system");
  const [dates, setDates] = useState({});
  const district = whose === "system" ? null : chosen.district;
  const newest = feed.latest.interval;
  const [min, max] = [0, newest].map((interval) => dateOf(timeline.startMs(interval)));
  const within = (date) => (date < min ? min : date > max ? max : date);
  const last = within(dates.last || max);
  const daysBefore = Math.min(6, Math.floor((HISTORY_MAX * timeline.intervalMs) / 86_400_000));
  const first = within(dates.first || dateOf(midnight(last, -daysBefore)));
  const start = Math.max(0, timeline.firstFrom(midnight(first)));
  const end = Math.min(newest + 1, timeline.firstFrom(midnight(last, 1)));
  const trouble =
    (first > last && "The first day is after the last.") ||
    (end - start > INTERVALS_MAX && `This page verifies ${count(INTERVALS_MAX)} intervals at most. For more, use Python or gridsum totals.`);

  const { totals, isDone } = useTotals(feed, district, start, trouble ? start : end);
  const days = useMemo(
    () => (trouble ? [] : addUp(timeline, district, totals, first, last)),
    [totals, totals.size, first, last, trouble],
  );
  const save = (what, rows) => download(`${district ?? "system"} ${first} to ${last} ${what}.csv`, "text/csv", csv(rows));
  const intervals = () => [...totals.values()].sort((a, b) => a.interval - b.interval).map((total) => rowOf(timeline, total));
  const lacking = end - start - totals.size;
  const largest = Math.max(1, ...days.map((day) => Math.abs(Number(day.partial_wh))));
  const picker = (label, name, value) => html`
    <${DateField} label=${label} value=${value} min=${min} max=${max} onChange=${(date) => setDates({ ...dates, [name]: date })} />
  `;
  const visitDay = (day) => {
    visit(Math.max(0, timeline.firstFrom(midnight(day.period))));
    scrollTo(0, 0);
  };
  const row = (day) => html`<${Day} key=${day.period} day=${day} largest=${largest} isDone=${isDone} onClick=${() => visitDay(day)} />`;
  return html`
    <section class="card days" aria-labelledby="days-title" aria-busy=${!isDone}>
      <div class="heading">
        <h2 id="days-title">Energy by day <span>${DATE.resolvedOptions().timeZone}</span></h2>
        ${picker("First day", "first", first)} ${picker("Last day", "last", last)}
        <${Choice} label="Whose energy" options=${[["system", "System"], ["district", chosen.district]]} value=${whose} onChange=${setWhose} />
      </div>
      ${trouble
        ? html`<p class="empty">${trouble}</p>`
        : html`<div class="rows" tabindex="0"><table>
            <thead><tr><th scope="col">Day</th><td class="bar" /><th scope="col">Net energy</th><th scope="col">Coverage</th></tr></thead>
            <tbody>${days.toReversed().map(row)}</tbody>
          </table></div>
          <div class="heading">
            <p class=${isDone && lacking ? "warn" : "muted"}>
              ${isDone ? "Verified here:" : "Verifying:"} ${count(totals.size)} of ${plural(end - start, "interval")}
            </p>
            <button disabled=${!isDone} onClick=${() => save("by day", days)}><${Icon} name="download" />Days as CSV</button>
            <button disabled=${!isDone || lacking > 0} title=${isDone && lacking ? "Some are missing, so the file would not be whole" : null}
              onClick=${() => save("by interval", intervals())}><${Icon} name="download" />Intervals as CSV</button>
          </div>`}
    </section>
  `;
}

function Day({ day, largest, isDone, onClick }) {
  const { period, net_wh, partial_wh, intervals, published_intervals: published, refused_intervals: refused } = day;
  const isAwaited = !isDone && published + refused < intervals;
  const energy = (wh) => html`<data value=${String(wh)} title=${`${count(wh)} Wh`}>${scaled(Number(wh), "Wh").join(" ")}</data>`;
  const part = html`<small>${published} of ${intervals} intervals${refused > 0 && `, ${refused} refused`}:</small> ${energy(partial_wh ?? 0)}`;
  const text = isAwaited ? "…" : net_wh !== null ? energy(net_wh) : published ? part : refused ? "Refused" : "No totals";
  const width = `${(100 * Math.abs(Number(partial_wh))) / largest}%`;
  return html`
    <tr data-day=${period} class=${net_wh === null ? "incomplete" : null}>
      <th scope="row"><button class="link" onClick=${onClick}>${DATE.format(midnight(period))}</button></th>
      <td class="bar"><i class=${partial_wh < 0 ? "export" : null} style=${{ width }} /></td>
      <td>${text}</td>
      <td>${!isAwaited && coverage({ counted: Math.round(1e6 * day.coverage), enrolled: 1e6 })}</td>
    </tr>
  `;
}

/** The page is redrawn twice a second, which must not undo a date that is half typed. */
function DateField({ label, value, min, max, onChange }) {
  const [isTyping, setTyping] = useState(false);
  return html`
    <label class="date">${label}
      <input type="date" min=${min} max=${max} value=${isTyping ? undefined : value} onFocus=${() => setTyping(true)}
        onBlur=${() => setTyping(false)} onChange=${({ target }) => target.validity.valid && onChange(target.value)} />
    </label>
  `;
}

/** The totals of intervals `start` up to `end`, as they are verified. A range that only grows keeps what it has. */
function useTotals(feed, district, start, end) {
  const totals = useMemo(() => new Map(), [district, start]);
  const request = useMemo(() => ({ isWanted: true, isDone: false }), [totals, end]);
  for (const interval of totals.keys()) if (interval >= end) totals.delete(interval);
  useEffect(() => {
    feed.fill(totals, district, start, end, () => request.isWanted).then(() => (request.isDone = true));
    return () => (request.isWanted = false);
  }, [request]);
  return { totals, isDone: request.isDone || totals.size === end - start };
}
