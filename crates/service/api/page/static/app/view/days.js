// Energy for each day between two dates, and the same to take away.

import { html, useMemo, useState } from "../../vendor/preact.js";
import { addUp, csv, dateOf, isDate, midnight, rowOf } from "../data/days.js";
import { range } from "../data/history.js";
import { Choice, download } from "./controls.js";
import { Lacks, useHistory } from "./fetching.js";
import { count, coverage, plural, scaled } from "./format.js";
import { Icon } from "./icon.js";
import { SPAN_MAX } from "./stretch.js";

/** Every interval's signatures are checked here, so a longer range belongs to Python or the command. */
const INTERVALS_MAX = 9000;
const DATE = new Intl.DateTimeFormat("en-GB", { weekday: "short", day: "numeric", month: "short", year: "numeric" });

const dayName = (date) => DATE.format(midnight(date));

export function Days({ feed, timeline, name, choices, choose, visit }) {
  const whose = name !== null && choices.energy === "district" ? "district" : "system";
  const district = whose === "system" ? null : name;
  const { first, last, min, max, start, end, notes, trouble } = rangeOf(timeline, feed.latest.interval, choices);
  const { history, census, state, retry } = useHistory(feed, district, start, trouble ? start : end);
  const days = useMemo(
    () => (trouble ? [] : addUp(timeline, history, first, last, end)),
    [history, first, last, end, trouble, Object.values(census).join()],
  );

  const save = (what, rows) => download(`${district ?? "system"} ${first} to ${last} ${what}.csv`, "text/csv", csv(rows));
  const intervals = () => range(start, end).map((interval) => rowOf(timeline, history, interval));
  // In a file, what is not known would pass for what was not published.
  const maySave = state === "known" && !census.unverifiable;
  const isMadeUp = timeline.signed !== timeline;
  const largest = Math.max(1, ...days.map(({ row }) => Math.abs(Number(row.partial_wh))));
  const picker = (label, name, value) => html`
    <${DateField} label=${label} value=${value} min=${min} max=${max} onChange=${(date) => choose({ [name]: date })} />
  `;
  const visitDay = (date) => {
    const from = Math.max(0, timeline.firstFrom(midnight(date)));
    choose({ span: null });
    visit(from, from);
    scrollTo(0, 0);
    document.querySelector(".scrubber input").focus();
  };
  const row = (day) => html`
    <${Day} key=${day.row.period} ...${day} largest=${largest} state=${state} onClick=${() => visitDay(day.row.period)} />
  `;
  const options = [["system", "System"], ...(name === null ? [] : [["district", name]])];
  return html`
    <section class="card days" aria-labelledby="days-title" aria-busy=${state === "fetching"}>
      <div class="heading">
        <h2 id="days-title">Energy by day <span>${isMadeUp ? "made-up dates" : DATE.resolvedOptions().timeZone}</span></h2>
        ${picker("First day", "first", first)} ${picker("Last day", "last", last)}
        <${Choice} label="Whose energy" options=${options} value=${whose} onChange=${(energy) => choose({ energy })} />
      </div>
      ${notes.length > 0 && html`<p class="warn" role="status">${notes.join(" ")}</p>`}
      ${trouble
        ? html`<p class="empty">${trouble}</p>`
        : html`<div class="rows" tabindex="0"><table>
            <thead><tr><th scope="col">Day</th><td class="bar" /><th scope="col">Net energy</th><th scope="col">Meters counted</th></tr></thead>
            <tbody>${days.toReversed().map(row)}</tbody>
          </table></div>
          <div class="heading">
            <p class="muted">
              ${state === "fetching" ? "Verifying:" : "Verified here:"} ${count(census.verified)} of ${plural(end - start, "interval")}.${" "}
              ${state !== "fetching" && html`<${Lacks} census=${census} state=${state} retry=${retry} />`}
              ${state !== "fetching" && !maySave && "A file would not be whole, so none is offered."}
            </p>
            <button disabled=${!maySave} onClick=${() => save(isMadeUp ? "by made-up day" : "by day", days.map(({ row }) => row))}><${Icon} name="download" />Days as CSV</button>
            <button disabled=${!maySave} onClick=${() => save("by interval", intervals())}><${Icon} name="download" />Intervals as CSV</button>
          </div>`}
    </section>
  `;
}

/** The chosen days, kept to those that can have totals, with `notes` on whatever was not taken as it was given. */
function rangeOf(timeline, newest, choices) {
  const [min, max] = [0, newest].map((interval) => dateOf(timeline.startMs(interval)));
  const within = (date) => (date < min ? min : date > max ? max : date);
  const notes = [];
  const chosen = (name, fallback) => {
    const date = choices[name];
    if (date === undefined) return within(fallback);
    const taken = within(isDate(date) ? date : fallback);
    const why = !isDate(date) ? `"${date}" is no date` : date < min ? "There are no earlier totals" : "There are no later totals";
    if (taken !== date) notes.push(`${why}, so the ${name} day is ${dayName(taken)}.`);
    return taken;
  };
  const last = chosen("last", max);
  const first = chosen("first", dateOf(midnight(last, -Math.min(6, Math.floor((SPAN_MAX * timeline.intervalMs) / 86_400_000)))));
  const start = Math.max(0, timeline.firstFrom(midnight(first)));
  const end = Math.min(newest + 1, timeline.firstFrom(midnight(last, 1)));
  const trouble =
    (first > last && "The first day is after the last.") ||
    (end - start > INTERVALS_MAX && `This page verifies ${count(INTERVALS_MAX)} intervals at most. For more, use Python or gridsum totals.`);
  return { first, last, min, max, start, end, notes, trouble };
}

function Day({ row, due, isOver, isFirst, census, meters, largest, state, onClick }) {
  const { period, net_wh, partial_wh, published_intervals: published, refused_intervals: refused } = row;
  const unknown =
    (census.unknown > 0 && (state === "failed" ? "Could not fetch" : "…")) || (census.unverifiable > 0 && "Before the pinned committee");
  const energy = (wh) => html`<data value=${String(wh)} title=${`${count(wh)} Wh`}>${scaled(Number(wh), "Wh").join(" ")}</data>`;
  const remarks = [
    `${published} of ${due} intervals${isFirst ? " since the start" : isOver ? "" : " so far"}`,
    refused > 0 && `${refused} refused`,
    census.unpublished > 0 && `${census.unpublished} not published`,
  ];
  const part = html`<small>${remarks.filter(Boolean).join(", ")}:</small> ${energy(partial_wh ?? 0)}`;
  const text = unknown || (net_wh !== null ? energy(net_wh) : published ? part : refused ? "Refused" : "No totals");
  const width = unknown ? 0 : `${(100 * Math.abs(Number(partial_wh))) / largest}%`;
  const kind = unknown ? "unknown" : refused + census.unpublished > 0 ? "incomplete" : net_wh === null ? "partial" : null;
  return html`
    <tr data-day=${period} class=${kind}>
      <th scope="row"><button class="link" onClick=${onClick}>${dayName(period)}</button></th>
      <td class="bar"><i class=${partial_wh < 0 ? "export" : null} style=${{ width }} /></td>
      <td>${text}</td>
      <td>${!unknown && meters.enrolled > 0 && coverage(meters)}</td>
    </tr>
  `;
}

/** The page is redrawn twice a second, which must not undo a date that is half typed. */
function DateField({ label, value, min, max, onChange }) {
  const [isTyping, setTyping] = useState(false);
  return html`
    <label class="date">${label}
      <input type="date" min=${min} max=${max} value=${isTyping ? undefined : value} onFocus=${() => setTyping(true)}
        onBlur=${() => setTyping(false)} onChange=${({ target }) => onChange(target.value)} />
    </label>
  `;
}
