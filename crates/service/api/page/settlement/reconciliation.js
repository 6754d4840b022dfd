// Statements against signed totals, by district and band. Districts that do not close come first.

import { count, plural } from "../static/app/view/format.js";
import { Icon } from "../static/app/view/icon.js";
import { html, useState } from "../static/vendor/preact.js";
import { Standing, Tag, clock, kwh } from "./words.js";

const VERDICTS = {
  closes: ["good", "Closes"],
  under_stated: ["bad", "Too little stated"],
  under_counted: ["bad", "Too little counted"],
  over_class: ["warn", "Over class"],
  too_small: ["idle", "Too small"],
  unknown: ["idle", "Unknown"],
};
const STATES = ["open", "unknown", "too_small", "closes"];
/** With more districts than this, only those that do not close start unfolded. */
const FEW = 3;

/** A district closes only if each of its bands does too. */
export function districtsOf(balances) {
  const byName = new Map();
  balances.forEach((balance) => byName.set(balance.district, [...(byName.get(balance.district) ?? []), balance]));
  const districts = [...byName].map(([name, rows]) => {
    const verdicts = rows.map((row) => row.verdict);
    const state = verdicts.some((it) => !STATES.includes(it)) ? "open" : STATES.find((it) => verdicts.includes(it));
    return { name, state, whole: rows.at(-1), bands: rows.slice(0, -1) };
  });
  return districts.sort((one, other) => STATES.indexOf(one.state) - STATES.indexOf(other.state));
}

export function Reconciliation({ answer }) {
  const overview = answer.value;
  const balances = overview?.balances;
  const [search, setSearch] = useState("");
  const all = districtsOf(balances ?? []);
  const found = all.filter(({ name }) => name.toLowerCase().includes(search.trim().toLowerCase()));
  return html`
    <section class="card reconciliation">
      <div class="heading">
        <h2>Reconciliation <span>net kWh${overview && `, as of ${clock(overview.as_of_ms)}`}</span></h2>
        <label class="search">
          <${Icon} name="search" />
          <input type="search" placeholder="Find a district" onInput=${(event) => setSearch(event.target.value)} />
        </label>
      </div>
      <${Standing} answer=${answer} subject="the reconciliation" />
      ${found.length === 0
        ? balances && html`<p class="empty">No such district.</p>`
        : html`<div class="scroll" tabindex="0"><table>
            <thead><tr>
              <th>District</th><th class="left">Verdict</th><th>Stated</th><th>Estimated</th><th>Counted</th><th>Missed</th>
              <th class="gap">Gap</th><th>What is explained</th>
            </tr></thead>
            ${found.map((district) => html`<${District} key=${district.name} district=${district} isOneOfFew=${found.length <= FEW} />`)}
          </table></div>`}
      <p class="muted note">
        The <b>gap</b> is what is billed, less what the committee <b>counted</b>. The bar spans what rounding, estimates and${" "}
        <b>missed</b> readings can explain. A gap outside it means that some meter told the two sides different things,
        unless a meter that is <b>over</b> its <b>class</b> accounts for it.
      </p>
    </section>
  `;
}

function District({ district: { name, state, whole, bands }, isOneOfFew }) {
  const [choice, unfold] = useState(null);
  const isUnfolded = choice ?? (isOneOfFew || state === "open");
  return html`
    <tbody data-district=${name}>
      <${Row} balance=${whole} bandsFail=${state === "open" && whole.verdict === "closes"}>
        <button class="link" aria-expanded=${isUnfolded} onClick=${() => unfold(!isUnfolded)}>${name}</button>
        <span class="muted">${plural(whole.meters, "meter")}</span>
      <//>
      ${isUnfolded && bands.map((band) => html`<${Row} balance=${band}>${band.band}<//>`)}
    </tbody>
  `;
}

function Row({ balance, bandsFail, children }) {
  const [tone, verdict] = bandsFail ? ["warn", "A band fails"] : VERDICTS[balance.verdict];
  const missed = `${plural(balance.missed_readings, "reading")} in no total; ${count(balance.refused_intervals)} totals refused`;
  return html`
    <tr class=${balance.band === null ? "whole" : "band"}>
      <th scope="row">${children}</th>
      <td class="left"><${Tag} tone=${tone}>${verdict}<//></td>
      <td>${kwh(balance.stated_wh)}</td>
      <td class=${balance.estimated_wh ? "warn" : "muted"}>${kwh(balance.estimated_wh)}</td>
      <td>${kwh(balance.counted_wh)}</td>
      <td class="muted" title=${missed}>${balance.missed_readings ? `≈ ${kwh(balance.missed_wh)}` : "0"}</td>
      <td class=${tone === "bad" ? "gap bad" : "gap"}>${kwh(balance.gap_wh, "exceptZero")}</td>
      <td>${tone !== "idle" && html`<${Range} balance=${balance} tone=${tone} />`}</td>
    </tr>
  `;
}

/** A gap that is explained is a dot on the bar. Any other lies beyond the figure that it exceeds. */
function Range({ balance: { gap_wh, explained_min_wh: min, explained_max_wh: max }, tone }) {
  const share = (gap_wh - min) / Math.max(1, max - min);
  const dot = html`<i class=${tone} style=${{ left: `${100 * share}%` }} />`;
  return html`
    <div class="range">
      <span>${gap_wh < min && dot} ${kwh(min)}</span>
      <div>${min <= gap_wh && gap_wh <= max && dot}</div>
      <span>${kwh(max, "exceptZero")} ${gap_wh > max && dot}</span>
    </div>
  `;
}
