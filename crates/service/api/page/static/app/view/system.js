// The whole system's load: now, and over time.

import { html, useRef } from "../../vendor/preact.js";
import { range } from "../data/history.js";
import { Chart } from "./chart.js";
import { Choice, Energy, Estimate, Fact, Figure } from "./controls.js";
import { ABSENCES, Retry, useHistory } from "./fetching.js";
import { count, coverage, duration, explainRefusal, power } from "./format.js";
import { Icon } from "./icon.js";
import { after, spans } from "./stretch.js";
import { Usual } from "./usual.js";

export const Waiting = () => html`
  <section class="card system" aria-labelledby="system-title">
    <h2 id="system-title">System load</h2>
    <p class="empty">Waiting for the first signed totals…</p>
  </section>
`;

export function System(view) {
  const { feed, demo, timeline, publication, absence, retry, stretch, choose, pin } = view;
  const { interval, first, end, span } = stretch;
  const system = publication?.system;
  const fetched = useHistory(feed, null, first, end);
  const totals = range(first, end).map((interval) => fetched.history.totals.get(interval));
  const peak = totals.reduce((best, total) => (total?.wh != null && !(best?.wh >= total.wh) ? total : best), null);
  // The highest of those that happen to have come is no peak.
  const hasPeak = peak && fetched.state === "known" && !fetched.census.unverifiable;
  const options = spans(timeline).map((option) => [option, duration(option * timeline.intervalMs)]);
  // The slider must not jump while the figures above it come and go.
  const summary = useRef();
  const minHeight = absence && summary.current ? `${summary.current.getBoundingClientRect().height}px` : "";
  const behindMs = (feed.latest.interval - interval) * timeline.intervalMs;
  return html`
    <section class="card system" aria-labelledby="system-title" data-interval=${publication?.interval}>
      <div class="heading">
        <h2 id="system-title">System load <span>${timeline.label(interval)} · interval ${interval}</span></h2>
        ${behindMs > 0 && html`<p class="age">${duration(behindMs)} before the latest</p>`}
        <${Choice} label="Length of history" options=${options} value=${span} onChange=${(span) => choose({ span })} />
      </div>
      <div class="summary" ref=${summary} style=${{ minHeight }}>
        <div>
          <${Figure} watts=${system && timeline.watts(system)} absence=${absence} />
          ${publication
            ? html`<p class=${`badge ${pin ? "good" : "warn"}`} title=${`Signed by operators ${publication.signers.join(", ")}`}>
                <${Icon} name=${pin ? "verified" : "unpinned"} />
                Verified here: ${publication.signers.length} signatures${!pin && ", committee not pinned"}
              </p>`
            : html`<p class=${`absence ${absence}`} role="status">
                ${ABSENCES[absence][1]}${absence === "failed" && html`<${Retry} onClick=${retry} />`}
              </p>`}
        </div>
        <dl class="facts">
          ${system &&
          html`
            <${Energy} total=${system} demo=${demo} />
            ${system.refusal && html`<${Fact} name="Why">${explainRefusal(system, publication.committee.terms)}<//>`}
            <${Fact} name="Coverage">
              ${coverage(system)} <small>${count(system.counted)} of ${count(system.enrolled)} meters</small>
            <//>
            <${Usual} feed=${feed} timeline=${timeline} total=${system} />
          `}
          <${Estimate} feed=${feed} total=${system} parts=${publication?.districts} timeline=${timeline} />
          ${hasPeak && html`<${Fact} name="Peak of the chart">${power(timeline.watts(peak))} <small>${timeline.label(peak.interval)}</small><//>`}
        </dl>
      </div>
      <${Chart} ...${view} fetched=${fetched} />
      <${Scrubber} ...${view} />
    </section>
  `;
}

function Scrubber({ feed, timeline, stretch: { interval, past, first, end, span }, visit }) {
  // A disabled button would drop the keyboard's place.
  const button = (text, isDisabled, act) => html`<button aria-disabled=${isDisabled} onClick=${() => isDisabled || act()}>${text}</button>`;
  const turn = (by) => () => visit(Math.max(0, after(timeline, interval, by)), Math.max(0, after(timeline, first, by)));
  return html`
    <div class="scrubber">
      ${button("Earlier", first === 0, turn(-span))}
      <input type="range" aria-label="Interval on show" aria-valuetext=${timeline.label(interval)}
        min=${first} max=${end - 1} value=${interval} onInput=${(event) => visit(event.target.valueAsNumber)} />
      ${button("Later", end > feed.latest.interval, turn(span))} ${button("Latest", past === null, () => visit(null))}
    </div>
  `;
}
