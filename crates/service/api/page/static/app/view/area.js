// The chosen area: its sum, and what that lacks.

import { html, useMemo } from "../../vendor/preact.js";
import { Fact, Figure } from "./controls.js";
import { ABSENCES } from "./fetching.js";
import { count, coverage, plural, refusal, someOf } from "./format.js";
import { Change, changeText, shadeOf } from "./usual.js";

const UNUSUAL_MAX = 6;

export function Area({ timeline, stretch, publication, area, changeOf, select }) {
  const { district: name, level, wh, counted, enrolled, parts, missing, unplaced } = area;
  const [change, unusual] = useMemo(() => {
    const changes = parts.map((total) => [total.district, changeOf(total)]).filter(([, change]) => change);
    return [changeOf(area), changes.sort(([, a], [, b]) => Math.abs(b.share) - Math.abs(a.share)).slice(0, UNUSUAL_MAX)];
  }, [area, changeOf]);
  // This card goes, and would take the keyboard's place with it.
  const open = (district) => (select(district), setTimeout(() => document.getElementById("district-title").focus()));
  const row = ([district, change]) => html`
    <li key=${district}>
      <button class="link" onClick=${() => open(district)}>${district}</button>
      <span class=${`change ${shadeOf(change)}`}>${changeText(change)}</span>
    </li>
  `;
  return html`
    <section class="card district area" aria-labelledby="district-title">
      <h2 id="district-title">${name} <span>${level} · ${timeline.label(stretch.interval)}</span></h2>
      <${Figure} watts=${timeline.watts(area)} />
      ${missing.length > 0 &&
      html`<p class="warn">${wh !== null && html`<b>Partial. </b>`}It lacks ${plural(missing.length, "district")}: ${someOf(missing)}.</p>`}
      ${unplaced.length > 0 &&
      html`<p class="warn"><b>Partial. </b>The tree of areas lacks ${plural(unplaced.length, "district")}: ${someOf(unplaced)}.</p>`}
      <dl class="facts">
        ${wh !== null && html`<${Fact} name="Sum of signed totals"><data value=${String(wh)}>${count(wh)} Wh</data><//>`}
        ${wh === null && parts.length > 0 &&
        html`<${Fact} name="Why">${[...new Set(parts.map((total) => refusal(total, publication.committee.terms)))].join(", ")}<//>`}
        <${Fact} name="Coverage">${coverage(area)} <small>${count(counted)} of ${count(enrolled)}</small><//>
        <${Change} change=${change} />
      </dl>
      ${unusual.length > 0 && html`<p class="muted">Its districts that are furthest from usual</p><ul>${unusual.map(row)}</ul>`}
    </section>
  `;
}

export const NoArea = ({ timeline, stretch, choices, absence }) => html`
  <section class="card district area" aria-labelledby="district-title">
    <h2 id="district-title">${choices.area} <span>${timeline.label(stretch.interval)}</span></h2>
    <p class="empty">${absence ? ABSENCES[absence][1] : "No area has this name."}</p>
  </section>
`;
