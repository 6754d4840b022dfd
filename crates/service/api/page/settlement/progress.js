// The top row: what has come in, what it comes to, and whether it adds up.

import { count, plural } from "../static/app/view/format.js";
import { html } from "../static/vendor/preact.js";
import { districtsOf } from "./reconciliation.js";
import { money } from "./words.js";

export function Progress({ period, overview }) {
  const silent = period.meters - period.stating_meters;
  const lacking = period.intervals - period.stored_intervals;
  return html`
    <div class="tiles">
      <${Tile} title="Signed totals" part=${period.stored_intervals} whole=${period.intervals} unit="intervals">
        ${lacking ? `${count(lacking)} still to come` : "All verified and stored"}
      <//>
      <${Tile} title="Statements" part=${period.stating_meters} whole=${period.meters} unit="meters">
        ${silent > 0 ? `${plural(silent, "silent meter")} estimated` : "Every meter has answered"}
      <//>
      <${Closing} districts=${overview && districtsOf(overview.balances)} />
      <${Billed} invoices=${overview?.invoices} />
    </div>
  `;
}

function Closing({ districts }) {
  if (!districts) return html`<${Pending} title="Districts that close" />`;
  const having = (state) => districts.filter((district) => district.state === state);
  const [open, unknown, small] = [having("open"), having("unknown"), having("too_small")];
  const unchecked = [
    unknown.length > 0 && `${count(unknown.length)} cannot be judged yet`,
    small.length > 0 && `${count(small.length)} too small to check`,
  ];
  return html`
    <${Tile} title="Districts that close" part=${having("closes").length} whole=${districts.length} unit="">
      ${open.length > 0
        ? html`<b class="bad">${open.length === 1 ? `${open[0].name} does` : `${count(open.length)} do`} not</b>`
        : unchecked.filter(Boolean).join(", ") || "Every gap is explained"}
    <//>
  `;
}

function Billed({ invoices }) {
  if (!invoices) return html`<${Pending} title="Billed on statements" />`;
  const { currency, stated, estimated, summary } = invoices;
  const estimates = estimated.count - summary.unknown;
  return html`
    <section class="card" aria-label="Billed on statements">
      <h2>Billed on statements</h2>
      <p class="figure">${money(stated.total)} <span>${currency}</span></p>
      <p class="muted note">${estimated.count ? `and ${money(estimated.total)} on ${plural(estimates, "estimate")}` : "Nothing is estimated"}</p>
      ${summary.unknown > 0 && html`<p class="warn note">and on ${plural(summary.unknown, "invoice")} without energy, which cannot be estimated</p>`}
      ${summary.unpriced > 0 && html`<p class="warn note">${money(summary.at_stake)} at stake where bands are not known</p>`}
    </section>
  `;
}

const Pending = ({ title }) => html`<section class="card"><h2>${title}</h2><p class="figure muted">–</p></section>`;

const Tile = ({ title, part, whole, unit, children }) => html`
  <section class="card" aria-label=${title}>
    <h2>${title}</h2>
    <p class="figure">${count(part)} <span>of ${count(whole)} ${unit}</span></p>
    <div class="meter"><i style=${{ width: `${Math.min(100, (100 * part) / Math.max(1, whole))}%` }} /></div>
    <p class="muted note">${children}</p>
  </section>
`;
