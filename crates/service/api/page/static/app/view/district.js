// The chosen district, and those whose totals were refused.

import { html, useMemo } from "../../vendor/preact.js";
import { isSilenced } from "../data/outage.js";
import { Chart } from "./chart.js";
import { Energy, Estimate, Fact, Figure } from "./controls.js";
import { ABSENCES, useHistory } from "./fetching.js";
import { count, coverage, explainRefusal, power, refusal } from "./format.js";
import { Usual } from "./usual.js";

/** In a wide outage, thousands are refused. */
const REFUSALS_LISTED_MAX = 100;

export function District(view) {
  const { timeline, stretch, wanted, name } = view;
  return html`
    <section class="card district" aria-labelledby="district-title">
      <h2 id="district-title" tabindex="-1">${wanted} <span>${timeline.label(stretch.interval)}</span></h2>
      ${name === null ? html`<p class="empty">No district has this name. Choose one under Districts.</p>` : html`<${Load} ...${view} />`}
    </section>
  `;
}

function Load(view) {
  const { feed, demo, timeline, stretch, publication, name, district: total } = view;
  const fetched = useHistory(feed, name, stretch.first, stretch.end);
  // A district may be younger than the interval.
  const absence = total ? null : (view.absence ?? "unpublished");
  const each = total ? timeline.wattsPerMeter(total) : null;
  const terms = publication?.committee.terms;
  return html`
    <div class="heading">
      <${Figure} watts=${total && timeline.watts(total)} absence=${absence} />
      ${each !== null && html`<span class="muted">${each < 0 && "exporting "}${power(Math.abs(each))} a meter</span>`}
    </div>
    ${total?.refusal && html`<p><b>${refusal(total, terms)}.</b> ${explainRefusal(total, terms)}</p>`}
    <${Chart} ...${view} fetched=${fetched} />
    <dl class="facts">
      ${total &&
      html`
        <${Energy} total=${total} demo=${demo} />
        <${Fact} name="Coverage">${coverage(total)} <small>${count(total.counted)} of ${count(total.enrolled)}</small><//>
        <${Usual} feed=${feed} timeline=${timeline} total=${total} />
      `}
      <${Estimate} key=${name} feed=${feed} total=${total} timeline=${timeline} />
    </dl>
  `;
}

export const Refusals = (view) => useMemo(() => drawRefusals(view), [view.publication, view.absence]);

function drawRefusals({ publication, absence, select }) {
  if (!publication) return html`<section class="card refusals"><h2>Refused</h2><p class="muted">${ABSENCES[absence][1]}</p></section>`;
  const { terms } = publication.committee;
  const silenced = publication.districts.filter((total) => isSilenced(terms, total));
  const small = publication.districts.filter((total) => total.refusal && !isSilenced(terms, total));
  const refused = [...silenced, ...small];
  const why = [silenced.length && `${count(silenced.length)} for want of readings`, small.length && `${count(small.length)} too small`];
  const row = (total) => html`
    <li key=${total.district}>
      <button class="link" onClick=${() => select(total.district)}>${total.district}</button>
      <span class=${isSilenced(terms, total) ? "bad" : null}>${refusal(total, terms)}</span>
      <span class="muted">${count(total.counted)} of ${count(total.enrolled)} counted</span>
    </li>
  `;
  return html`
    <section class="card refusals" aria-labelledby="refusals-title">
      <h2 id="refusals-title">Refused <span>${why.filter(Boolean).join(", ")}</span></h2>
      ${refused.length ? html`<ul>${refused.slice(0, REFUSALS_LISTED_MAX).map(row)}</ul>` : html`<p class="muted">Every district has a total.</p>`}
      ${refused.length > REFUSALS_LISTED_MAX && html`<p class="muted">For the rest, sort the table by coverage.</p>`}
    </section>
  `;
}
