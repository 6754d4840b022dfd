// Each aggregator's health, and what has been proven against it.

import { html } from "../../vendor/preact.js";
import { condition } from "../data/health.js";
import { plural } from "./format.js";
import { Icon } from "./icon.js";

export function Aggregators({ feed, publication }) {
  const { committee } = feed;
  // An earlier committee's numbers may be other operators'.
  const signers = publication && feed.committeeChain.at(publication.interval) === committee ? publication.signers : [];
  const conditions = feed.members.map((member) => condition(feed, member));
  const up = feed.members.filter((member) => member.status).length;
  const unready = feed.members.filter((member) => member.status?.trouble).length;
  const offences = [...feed.offences.values()].filter((offence) => offence.committee === committee);
  const row = (member, index) => html`
    <${Aggregator} key=${member.url} member=${member} condition=${conditions[index]}
      hasSigned=${signers.includes(member.operator)}
      offences=${offences.filter((offence) => offence.operator === member.operator)} />
  `;
  return html`
    <section class="card aggregators" aria-labelledby="aggregators-title">
      <h2 id="aggregators-title">
        Aggregators <span>${up} of ${feed.members.length} up${unready > 0 && `, ${unready} not ready`} · totals need ${committee.quorum}</span>
      </h2>
      <ul>${feed.members.map(row)}</ul>
    </section>
  `;
}

function Aggregator({ member, condition: { tone, label, detail }, hasSigned, offences }) {
  return html`
    <li data-operator=${member.operator}>
      <div class="row">
        <span class=${hasSigned ? "seat signed" : "seat"} aria-hidden="true">${member.operator}</span>
        <span class="name" title=${member.url}>${member.name}</span>
        ${hasSigned && html`<span class="muted" title="Its signature is among those that this browser checked">signed</span>`}
        <span class=${`state ${tone}`} title=${detail ?? (member.status ? "" : member.silence)}>${label}</span>
      </div>
      ${detail && html`<p class="muted">${detail}</p>`}
      ${member.forgery && html`<p class="bad"><${Icon} name="warning" /> Served this browser false ${member.forgery.subject}</p>`}
      ${offences.length > 0 && html`<p class="bad"><a href="#liars-title" onClick=${showLiars}>Caught lying: ${plural(offences.length, "proof")}, verified here</a></p>`}
    </li>
  `;
}

/** Following the link would drop the chosen district from the address. */
function showLiars(event) {
  event.preventDefault();
  document.getElementById("liars-title").scrollIntoView({ block: "center" });
}
