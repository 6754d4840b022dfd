// The settlement view: how far a period has come, whether it reconciles, and what each home owes.

import { useAddress } from "../static/app/view/address.js";
import { useTheme } from "../static/app/view/header.js";
import { Icon } from "../static/app/view/icon.js";
import { html, render, useState } from "../static/vendor/preact.js";
import { Bills, MeterSearch } from "./bills.js";
import { Downloads } from "./downloads.js";
import { Invoices } from "./invoices.js";
import { hasToken, signIn, useAnswer } from "./office.js";
import { Progress } from "./progress.js";
import { Reconciliation } from "./reconciliation.js";
import { days, moment } from "./words.js";

/** The alarm names so many meters that exceed their class. */
const NAMED_MAX = 10;
/** A running office notes the time every 20 s. */
const HEARTBEAT_MS_MAX = 120_000;

function App() {
  const [theme, toggleTheme] = useTheme();
  const [choices, choose] = useAddress();
  const [, redraw] = useState();
  const { value: periods, error } = useAnswer("");
  const usual = periods?.find((it) => it.is_default) ?? periods?.[0];
  const period = choices.period ? periods?.find((it) => it.first_day === choices.period) : usual;
  // A meter's link must open the same bill after the next period has begun.
  const chooseHere = (changes) => choose({ period: period.first_day, ...changes });
  const needsToken = error?.status === 401;
  return html`
    <header>
      <h1><img src="../static/icon.svg" alt="" />gridsum <span>Settlement</span></h1>
      <p class="muted">For the utility only</p>
      ${period && html`<${MeterSearch} choose=${chooseHere} />`}
      ${usual &&
      html`<select aria-label="Period" value=${period?.first_day ?? ""} onChange=${(event) => choose({ period: event.target.value })}>
        ${periods.map((it) => html`<option value=${it.first_day}>${days(it)}</option>`)}
      </select>`}
      <button class="square" aria-label=${`Switch to the ${theme === "dark" ? "light" : "dark"} theme`} onClick=${toggleTheme}>
        <${Icon} name=${theme === "dark" ? "sun" : "moon"} />
      </button>
    </header>
    <main>
      ${needsToken && html`<${SignIn} done=${() => redraw({})} />`}
      ${error && !needsToken && html`<${periods ? Stale : Alarm} title="Could not fetch the periods" reason=${error.message} />`}
      ${periods?.length === 0 && html`<p class="empty">No calendar has been published yet, so there is no period to settle.</p>`}
      ${usual && !period && html`<p class="empty">No period begins on ${choices.period}. Choose one in the top bar.</p>`}
      ${period && html`<${Period} key=${period.first_day} period=${period} isMarked=${error && !needsToken} choices=${choices} choose=${chooseHere} />`}
    </main>
  `;
}

function Period({ period, isMarked, choices, choose }) {
  const day = period.first_day;
  const answer = useAnswer(`/${day}`);
  const { value: overview, error } = answer;
  const invoices = overview?.invoices;
  const overClass = overview?.balances.flatMap((it) => (it.over_class_meters ? it.over_class_meters.split(" ") : []));
  const unnamed = overClass?.length > NAMED_MAX ? ` and ${overClass.length - NAMED_MAX} more, all in reconciliation.csv` : "";
  const meter = choices.meter ?? (invoices?.stated.first[0] ?? invoices?.estimated.first[0])?.meter ?? null;
  return html`
    ${overview && error && !isMarked && html`<${Stale} reason=${error.message} />`}
    ${error?.status && html`<${Alarm} title="This period cannot be settled" reason=${error.message} />`}
    ${overview?.tariff_error && html`<${Alarm} title="The tariff cannot be used" reason=${overview.tariff_error} />`}
    ${overClass?.length > 0 &&
    html`<${Alarm}
      title=${`Over class: meter ${overClass.slice(0, NAMED_MAX).join(", ")}${unnamed}`}
      reason="Readings beyond a meter's class are in no total. Inspect it, or give it a new key and enrol that as industrial."
    />`}
    ${overview && overview.as_of_ms - overview.heartbeat_ms > HEARTBEAT_MS_MAX &&
    html`<p class="caution" role="status">
      <code>gridsum office run</code> has not been seen on this database${overview.heartbeat_ms && ` since ${moment(overview.heartbeat_ms)}`},
      so no totals or statements are coming in.
    </p>`}
    <${Progress} period=${period} overview=${overview} />
    <div class="panels">
      <div class="side">
        <${Reconciliation} answer=${answer} />
        ${invoices &&
        html`<${Invoices} day=${day} all=${invoices} districts=${overview.balances.map((it) => it.district)}
          district=${choices.district ?? null} meter=${meter} choose=${choose} />`}
      </div>
      <div class="side">
        <${Bills} day=${day} meter=${meter} tariff=${overview?.tariff} />
        ${overview && html`<${Downloads} day=${day} hasInvoices=${Boolean(invoices)} answeredMs=${answer.cameMs} />`}
      </div>
    </div>
  `;
}

function SignIn({ done }) {
  const submit = (event) => {
    event.preventDefault();
    signIn(event.target.token.value.trim());
    done();
  };
  return html`
    <form class="card sign-in" onSubmit=${submit}>
      <h2>This page shows what homes owe</h2>
      <p class="muted">Open the link that <code>gridsum office view</code> printed when it started, or enter the token that you were given.</p>
      <input name="token" type="password" aria-label="Token" required autofocus />
      ${hasToken() && html`<p class="bad" role="alert">That token is not known here.</p>`}
      <button>Open</button>
    </form>
  `;
}

const Stale = ({ reason }) => html`<${Alarm} kind="stale" title="These figures may be out of date" reason=${reason} />`;

const Alarm = ({ title, reason, kind = "" }) => html`
  <section class="alarm ${kind}" role="alert"><${Icon} name="warning" /><div><h2>${title}</h2><p>${reason}</p></div></section>
`;

render(html`<${App} />`, document.body);
