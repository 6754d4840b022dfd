// The first invoices of each kind, to open with a click.

import { count } from "../static/app/view/format.js";
import { html, useState } from "../static/vendor/preact.js";
import { ESTIMATES, Tag, money } from "./words.js";

const KINDS = { estimated: "Estimated", stated: "From statements" };

export function Invoices({ invoices, meter, choose }) {
  const [choice, setKind] = useState(null);
  const kind = choice ?? (invoices.estimated.count ? "estimated" : "stated");
  const { first, count: all } = invoices[kind];
  return html`
    <section class="card invoices">
      <div class="heading">
        <h2>Invoices ${first.length < all && html`<span>the first ${first.length}</span>`}</h2>
        <div class="choice">
          ${Object.entries(KINDS).map(([it, name]) => html`
            <button aria-pressed=${it === kind} onClick=${() => setKind(it)}>${name} · ${count(invoices[it].count)}</button>
          `)}
        </div>
      </div>
      ${all === 0
        ? html`<p class="empty">There are none.</p>`
        : html`<div class="scroll" tabindex="0"><table>
            <thead><tr><th>Meter</th><th class="left">District</th><th class="left">Basis</th><th>${invoices.currency}</th></tr></thead>
            <tbody>
              ${first.map((it) => html`
                <tr aria-current=${it.meter === meter}>
                  <th scope="row"><button class="link" onClick=${() => choose(it.meter)}>${it.meter}</button></th>
                  <td class="left">${it.district}</td>
                  <td class="left">${it.basis in ESTIMATES ? html`<${Tag} tone="warn">${ESTIMATES[it.basis][0]}<//>` : "Statement"}</td>
                  <td>${money(it.total)}</td>
                </tr>
              `)}
            </tbody>
          </table></div>`}
    </section>
  `;
}
