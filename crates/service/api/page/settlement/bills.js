// One meter's invoices: one for each household that lived behind it.

import { count } from "../static/app/view/format.js";
import { Icon } from "../static/app/view/icon.js";
import { html } from "../static/vendor/preact.js";
import { save, useAnswer } from "./office.js";
import { Standing, Tag, clock, days, money } from "./words.js";

/** The focus goes with it, which also brings it into sight. */
export function openBill(choose, meter) {
  choose({ meter });
  document.querySelector(".bills").focus();
}

/** It is in the top bar, since the tables between there and the bill have hundreds of stops for the Tab key. */
export function MeterSearch({ choose }) {
  const find = (event) => {
    event.preventDefault();
    const meter = event.target.meter.value.trim();
    event.target.reset();
    if (meter) openBill(choose, meter);
  };
  return html`
    <form class="search" onSubmit=${find}>
      <${Icon} name="search" /><input type="search" name="meter" aria-label="Meter" placeholder="Find a meter" />
    </form>
  `;
}

export function Bills({ day, meter, tariff }) {
  // A browser takes these for steps in a path, however they are encoded.
  const isStep = [".", ".."].includes(meter);
  const fetched = useAnswer(meter && !isStep ? `/${day}/meters/${encodeURIComponent(meter)}` : null);
  const answer = isStep ? { error: { status: 400, message: `"${meter}" is not a meter's id` } } : fetched;
  const standing = [400, 404].includes(answer.error?.status)
    ? html`<p class="empty" role="status">No bill: ${answer.error.message}.</p>`
    : html`<${Standing} answer=${answer} subject=${`the bill of meter ${meter}`} />`;
  return html`
    <section class="card bills" tabindex="-1" aria-labelledby="bills-title">
      <h2 id="bills-title">A home's bill</h2>
      ${meter ? standing : html`<p class="empty">Find a meter in the top bar.</p>`}
      ${answer.value && html`<p class="muted note">as of ${clock(answer.cameMs)}</p>`}
      ${answer.value?.map((bill) => html`<${Bill} bill=${bill} tariff=${bill.tariff ?? tariff} />`)}
    </section>
  `;
}

/** Whether a line's energy is the meter's own figure. */
const isStated = (bill, line) => ["statement", "merged", "partial"].includes(bill.basis) && line.estimated !== "energy";

function Bill({ bill, tariff }) {
  const name = `${bill.first_day}-invoice-${bill.meter}.json`;
  return html`
    <article class="bill">
      <div class="heading">
        <p><b>Meter ${bill.meter}</b><br /><span class="muted">${bill.district} · ${days(bill)}${tariff && ` · ${tariff}`}</span></p>
        ${bill.estimated
          ? html`<${Tag} tone="warn"><${Icon} name="warning" /> Estimate<//>`
          : html`<${Tag} tone="good"><${Icon} name="verified" /> Signed by the meter<//>`}
      </div>
      <p class="figure">${money(bill.total)} <span>${bill.currency}</span></p>
      ${bill.doubts?.map((doubt) => html`<p class="caution">${doubt}</p>`)}
      <table>
        <thead><tr><th>Item</th><th>kWh</th><th>Price</th><th>${bill.currency}</th></tr></thead>
        <tbody>
          ${bill.lines.map((line) => html`
            <tr class=${line.flow === "export" ? "good" : ""}>
              <th scope="row">${line.flow === "export" ? "Export" : "Import"} <span class="muted">${line.bands.join(" + ")}</span></th>
              <td>${!isStated(bill, line) && "≈ "}${count(line.kwh)}</td>
              <td>${line.estimated === "price" && "≈ "}${money(line.price)}</td><td>${money(line.amount)}</td>
            </tr>
          `)}
          ${bill.charges.map((charge) => html`
            <tr><th scope="row" class="charge" colspan="3">${charge.name}</th><td>${money(charge.amount)}</td></tr>
          `)}
        </tbody>
      </table>
      <button class="link muted" onClick=${() => save(name, new Blob([JSON.stringify(bill)]))}>
        Save as JSON${!bill.estimated && ", which the home can check"}
      </button>
    </article>
  `;
}
