// Who has been caught lying: what each did, when, and the proof.

import { html } from "../../vendor/preact.js";
import { ONE_INTERVAL } from "../data/offences.js";
import { download } from "./controls.js";
import { plural } from "./format.js";

const OFFENCES = {
  fork: ["Told peers two different stories", "It signed two accounts of which reports it had checked."],
  bad_sums: ["Signed sums that do not add up", "Its share of the totals does not fit the reports that it was made of."],
  two_roots: ["Signed two sets of totals", "They are for one interval, so at least one is false."],
  false_root: ["Signed false totals", "They differ from those that the quorum signed."],
};

export function Liars({ feed, timeline }) {
  const offences = [...feed.offences.values()].sort((a, b) => b.interval - a.interval);
  const memberOf = ({ committee, operator }) => committee.terms.members[operator - 1];
  const culprits = groups(offences, (offence) => memberOf(offence).key).sort((a, b) => a[0].operator - b[0].operator);
  const { faults } = feed.committee;
  const culprit = (own) => html`
    <li key=${memberOf(own[0]).key}>
      <h3 class="bad">${memberOf(own[0]).name}</h3>
      ${groups(own, (offence) => offence.kind).map((alike) => html`<${Offence} alike=${alike} timeline=${timeline} />`)}
    </li>
  `;
  const verdict =
    culprits.length > faults
      ? html`<p class="bad">That is more than the ${faults} liars that this committee withstands. Audit the totals before you use them.</p>`
      : html`<p class="muted">Each proof bears the liar's own signature, checked here. Totals stay exact with up to ${faults} liars.
          Tell the utility, which can replace an operator.</p>`;
  return html`
    <section class="card liars" aria-labelledby="liars-title">
      <h2 id="liars-title">Caught lying <span>${culprits.length ? plural(culprits.length, "operator") : "nobody"}</span></h2>
      ${culprits.length
        ? html`<ul>${culprits.map(culprit)}</ul>${verdict}`
        : html`<p class="muted">No operator that answers has proof against another, from the last 96 intervals or since this page was opened.</p>`}
    </section>
  `;
}

/** `alike` are one operator's offences of one kind, newest first. */
function Offence({ alike, timeline }) {
  const [{ kind, interval, source }, [what, how]] = [alike[0], OFFENCES[alike[0].kind]];
  const save = async () => {
    const evidence = await source.get(`/v1/evidence?interval=${interval}`, ONE_INTERVAL).catch(() => null);
    if (evidence) download(`evidence-${interval}.json`, "application/json", JSON.stringify(evidence));
    else alert(`${source.name}, which gave the proof, does not serve it now.`);
  };
  const times = alike.length > 1 ? `${alike.length} times, last on` : "Once, on";
  return html`
    <p key=${kind}>
      <b>${what}.</b> ${how} <span class="muted">${times} ${timeline.label(interval)}.</span>
      ${" "}<button class="link" onClick=${save}>Save the proof</button>
    </p>
  `;
}

function groups(items, keyOf) {
  return [...new Set(items.map(keyOf))].map((key) => items.filter((item) => keyOf(item) === key));
}
