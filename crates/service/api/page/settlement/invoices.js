// The first invoices of each kind, to open with a click.

import { count } from "../static/app/view/format.js";
import { html, useState } from "../static/vendor/preact.js";
import { openBill } from "./bills.js";
import { useAnswer } from "./office.js";
import { BASES, MARKS, Standing, Tag, money } from "./words.js";

const KINDS = { estimated: "Estimated", stated: "From statements" };

/** `all` are the period's. The office is asked for a district's, since the first of all may have none of those. */
export function Invoices({ day, all, districts, district, meter, choose }) {
  const [choice, setKind] = useState(null);
  const answer = useAnswer(district && `/${day}/invoices?${new URLSearchParams({ district })}`);
  const invoices = district ? answer.value : all;
  const marks = Object.entries(MARKS).filter(([it]) => invoices?.[it]).map(([it, [name]]) => [it, name]);
  const kind = choice && (choice in KINDS || invoices?.[choice]) ? choice : (invoices?.estimated.count ? "estimated" : "stated");
  const pile = invoices?.[kind];
  return html`
    <section class="card invoices">
      <div class="heading">
        <h2>Invoices ${pile?.first.length < pile?.count && html`<span>the first ${pile.first.length}</span>`}</h2>
        <select aria-label="District of the invoices" value=${district ?? ""} onChange=${(event) => choose({ district: event.target.value })}>
          <option value="">All districts</option>
          ${[...new Set([...districts, district ?? []].flat())].map((name) => html`<option value=${name}>${name}</option>`)}
        </select>
        <div class="choice">
          ${[...Object.entries(KINDS), ...marks].map(([it, name]) => html`
            <button aria-pressed=${it === kind} onClick=${() => setKind(it)}>${name}${invoices && ` · ${count(invoices[it].count)}`}</button>
          `)}
        </div>
      </div>
      ${answer.error?.status === 404
        ? html`<p class="empty" role="status">No invoices: ${answer.error.message}.</p>`
        : district && html`<${Standing} answer=${answer} subject=${`the invoices of ${district}`} />`}
      ${pile?.count === 0 && html`<p class="empty">There are none.</p>`}
      ${pile?.count > 0 &&
      html`<div class="scroll" tabindex="0"><table>
        <thead><tr><th>Meter</th><th class="left">District</th><th class="left">Basis</th><th>${invoices.currency}</th></tr></thead>
        <tbody>
          ${pile.first.map((it) => html`
            <tr aria-current=${it.meter === meter}>
              <th scope="row"><button class="link" onClick=${() => openBill(choose, it.meter)}>${it.meter}</button></th>
              <td class="left">${it.district}</td>
              <td class="left">
                ${it.basis === "statement" ? BASES.statement : html`<${Tag} tone="warn">${BASES[it.basis]}<//>`}
                ${it.marks.map((mark) => html` <${Tag} tone=${MARKS[mark][1]}>${MARKS[mark][0]}<//>`)}
              </td>
              <td>${money(it.total)}</td>
            </tr>
          `)}
        </tbody>
      </table></div>`}
      ${pile?.first.length < pile?.count && html`<p class="muted note">For the rest, choose a district, find a meter or download all.</p>`}
    </section>
  `;
}
