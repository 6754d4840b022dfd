// Small parts that several panels use.

import { html, useState } from "../../vendor/preact.js";
import { isOfHomes } from "../data/classes.js";
import { estimate } from "../data/estimate.js";
import { ABSENCES, useFetch } from "./fetching.js";
import { Icon } from "./icon.js";
import { count, power, scaled } from "./format.js";

/** `options` is a list of `[value, label]`. */
export const Choice = ({ label, options, value, onChange }) => html`
  <div class="choice" role="group" aria-label=${label}>
    ${options.map(
      ([option, text]) => html`<button aria-pressed=${option === value} onClick=${() => onChange(option)}>${text}</button>`,
    )}
  </div>
`;

export const Fact = ({ name, children }) => html`<div><dt>${name}</dt><dd>${children}</dd></div>`;

/** A total's power in large figures, or a word for its `absence`. */
export function Figure({ watts, absence }) {
  const word = absence ? ABSENCES[absence][0] : watts === null && "Refused";
  const [number, unit] = word ? [word, ""] : scaled(watts, "W");
  return html`<p class=${word ? "figure muted" : "figure"}>${number} <span>${unit}</span></p>`;
}

/** The signed energy to the last digit, and in the demo the true sum beside it. */
export function Energy({ total, demo }) {
  if (total.wh === null) return null;
  const truth = demo?.checks.get(total.interval)?.sums.get(total.district);
  const mark = truth === total.wh ? html`<span class="good"><${Icon} name="check" />exact</span>` : html`<b class="bad">WRONG</b>`;
  const unknown = truth === null ? "Unknown, since the demo did not send every reading" : "…";
  return html`
    <${Fact} name="Signed total"><data value=${String(total.wh)}>${count(total.wh)} Wh</data><//>
    ${demo && html`<${Fact} name="True sum">${truth === undefined || truth === null ? unknown : html`${count(truth)} Wh ${mark}`}<//>`}
  `;
}

/** The load of all enrolled meters, if the total lacks some. `parts` are the system's districts. Its margin waits for the reader's word, and the operators'. */
export function Estimate({ feed, total, parts, timeline }) {
  const [homesOnly, setHomesOnly] = useState(false);
  const isAsked = Boolean(homesOnly && total);
  const { outcome: holds } = useFetch(isAsked && total.interval, null, () => (isAsked ? isOfHomes(feed, total) : undefined));
  if (!total || total.wh === null || total.counted === total.enrolled) return null;
  const { wh, marginWh, withheld } = estimate(total, parts, holds === true);
  const load = (wh) => power(timeline.watts({ wh }));
  return html`
    <${Fact} name="Estimate, not signed">
      ${withheld
        ? html`Withheld <small>${withheld}</small>`
        : html`
            <i>≈ ${load(wh)} ± ${marginWh === null ? "unknown" : load(marginWh)}</i>
            <small>if the missing are typical</small>
            <small>
              <label>
                <input type="checkbox" checked=${homesOnly} onChange=${() => setHomesOnly(!homesOnly)} />
                I know that no meter here is industrial
              </label>
            </small>
            ${holds === false && html`<small>The operators do not confirm that.</small>`}
            ${holds === null && html`<small class="bad">Could not ask the operators. Trying again…</small>`}
          `}
    <//>
  `;
}

/** Has the browser save a file. */
export function download(name, type, text) {
  const href = URL.createObjectURL(new Blob([text], { type }));
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
