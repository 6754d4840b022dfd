// The whole system's load: now, and over time.

import { html } from "../../vendor/preact.js";
import { HISTORY_MAX } from "../data/feed.js";
import { Chart, recent } from "./chart.js";
import { Choice, Energy, Estimate, Fact, Figure } from "./controls.js";
import { count, coverage, duration, explainRefusal, power } from "./format.js";
import { Icon } from "./icon.js";

/** The lengths of history on offer, in intervals: a day, three and a week, unless intervals are too short. */
export function spans({ intervalMs }) {
  const perDay = Math.ceil(86_400_000 / intervalMs);
  const days = [1, 3, 7].map((days) => days * perDay).filter((span) => span <= HISTORY_MAX);
  return days.length ? days : [60, 300];
}

export function System(view) {
  const { feed, demo, timeline, publication, span, setSpan, past, visit, pin } = view;
  if (!publication) {
    return html`<section class="card system" aria-labelledby="system-title">
      <h2 id="system-title">System load</h2>
      <p class="empty">Waiting for the first signed totals…</p>
    </section>`;
  }
  const { system, signers, interval } = publication;
  const { terms } = feed.committeeChain.at(interval);
  const { first, totals } = recent(feed, null, span);
  const peak = totals.reduce((best, total) => (total?.wh != null && !(best?.wh >= total.wh) ? total : best), null);
  const options = spans(timeline).map((option) => [option, duration(option * timeline.intervalMs)]);
  return html`
    <section class="card system" aria-labelledby="system-title" data-interval=${interval}>
      <div class="heading">
        <h2 id="system-title">System load <span>${timeline.label(interval)} · interval ${interval}</span></h2>
        <${Choice} label="Length of history" options=${options} value=${span} onChange=${setSpan} />
      </div>
      <div class="summary">
        <div>
          <${Figure} watts=${timeline.watts(system)} />
          <p class=${`badge ${pin ? "good" : "warn"}`} title=${`Signed by operators ${signers.join(", ")}`}>
            <${Icon} name=${pin ? "verified" : "unpinned"} />
            Verified here: ${signers.length} signatures${!pin && ", committee not pinned"}
          </p>
        </div>
        <dl class="facts">
          <${Energy} total=${system} demo=${demo} />
          ${system.refusal && html`<${Fact} name="Why">${explainRefusal(system, terms)}<//>`}
          <${Fact} name="Coverage">
            ${coverage(system)} <small>${count(system.counted)} of ${count(system.enrolled)} meters</small>
          <//>
          <${Estimate} feed=${feed} total=${system} parts=${publication.districts} timeline=${timeline} />
          ${peak && html`<${Fact} name="Peak">${power(timeline.watts(peak))} <small>${timeline.label(peak.interval)}</small><//>`}
        </dl>
      </div>
      <${Chart} ...${view} />
      <div class="scrubber">
        <button disabled=${past === null} onClick=${() => visit(null)}>Latest</button>
        <input type="range" aria-label="Interval on show" aria-valuetext=${timeline.label(past ?? interval)}
          min=${first} max=${feed.latest.interval} value=${past ?? interval}
          onInput=${(event) => visit(event.target.valueAsNumber)} />
      </div>
    </section>
  `;
}
