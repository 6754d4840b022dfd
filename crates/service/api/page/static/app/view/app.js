// The page's layout, and what the viewer has chosen to look at.

import { html, useMemo } from "../../vendor/preact.js";
import { addUpAreas, areasAt } from "../data/areas.js";
import { freshness } from "../data/freshness.js";
import { outage } from "../data/outage.js";
import { useAddress } from "./address.js";
import { Aggregators } from "./aggregators.js";
import { Area, NoArea } from "./area.js";
import { Days } from "./days.js";
import { DemoBar } from "./demo.js";
import { District, Refusals } from "./district.js";
import { Districts, FORMS, TILES_MAX } from "./districts.js";
import { usePublication } from "./fetching.js";
import { count, coverage, duration, plural, someOf } from "./format.js";
import { Header, useTheme } from "./header.js";
import { Icon } from "./icon.js";
import { Liars } from "./liars.js";
import { OpenInterval } from "./open-interval.js";
import { stretchOf } from "./stretch.js";
import { System, Waiting } from "./system.js";
import { useChanges } from "./usual.js";

export function App({ feed, demo, timeline, pin, tree, isTreeOld }) {
  const [theme, toggleTheme] = useTheme();
  const [choices, choose] = useAddress();
  const { latest } = feed;
  const stretch = latest && stretchOf(timeline, latest.interval, choices);
  const view = { feed, demo, timeline, theme, pin, tree, stretch, choices, choose };
  const fresh = freshness(feed);
  const loss = useMemo(() => latest && outage(latest), [latest]);
  return html`
    <${Header} feed=${feed} state=${fresh.state} isOutage=${loss?.isOutage} isPast=${latest && stretch.interval !== latest.interval}
      pin=${pin} theme=${theme} toggleTheme=${toggleTheme} />
    <main>
      ${fresh.state === "stale" && html`<${Stale} ...${fresh} label=${timeline.label(latest.interval)} />`}
      ${loss?.isOutage && html`<${Outage} ...${loss} label=${timeline.label(latest.interval)} />`}
      ${isTreeOld && html`<${OldTree} />`}
      ${fresh.state !== "live" && html`<${Locked} feed=${feed} />`}
      ${["stale", "waiting"].includes(fresh.state) && html`<${Certificates} feed=${feed} />`}
      <${Forgeries} feed=${feed} />
      ${demo && html`<${DemoBar} feed=${feed} demo=${demo} />`}
      <div class="panels">${latest ? html`<${Panels} ...${view} />` : html`<${Waiting} /><${Nodes} ...${view} />`}</div>
    </main>
  `;
}

/** Each panel has the figures of the interval that is chosen, or says why it has none. */
function Panels(props) {
  const { feed, timeline, tree, stretch, choices, choose } = props;
  const { publication, absence, retry } = usePublication(feed, stretch.interval);
  const { districts } = publication ?? feed.latest;
  const largest = useMemo(() => districts.reduce((a, b) => (b.enrolled > a.enrolled ? b : a), districts[0]), [districts]);
  const wanted = choices.district ?? largest?.district;
  const find = (totals) => totals?.find((total) => total.district === wanted);
  const name = find(districts) || find(feed.latest.districts) ? wanted : null;
  const select = (district) => choose({ district, area: null });
  const addUp = () => addUpAreas(areasAt(tree, timeline.signed.startMs(stretch.interval)), publication);
  const areas = useMemo(() => new Map(publication && addUp().map((area) => [area.id, area])), [publication, tree]);
  const area = areas.get(choices.area);
  const usualForm = districts.length > TILES_MAX && tree.length === 0 ? "table" : "load";
  const form = FORMS.some(([it]) => it === choices.view) ? choices.view : usualForm;
  const changes = useChanges(feed, timeline, stretch.interval, Boolean(publication) && (Boolean(area) || ["usual", "table"].includes(form)));
  const visit = (interval, from = stretch.from) =>
    choose(interval === null || interval >= feed.latest.interval ? { interval: null, from: null } : { interval, from });
  const view = { ...props, publication, absence, retry, wanted, name, district: find(publication?.districts), select, visit };
  return html`
    <${System} ...${view} />
    <${Nodes} ...${view} />
    ${wanted !== undefined &&
    html`
      <${Districts} ...${view} ...${changes} areas=${areas} area=${area} form=${form} />
      <div class="side"><${area ? Area : choices.area ? NoArea : District} ...${view} ...${changes} area=${area} /><${Refusals} ...${view} /></div>
      <${Days} ...${view} />
      <div class="side"><${Liars} ...${view} /></div>
    `}
  `;
}

const Nodes = (view) => html`<div class="side"><${OpenInterval} ...${view} /><${Aggregators} ...${view} /></div>`;

export const Failure = ({ reason }) => html`
  <main>
    <div class="alarm" role="alert">
      <${Icon} name="warning" />
      <div><h1>No committee to trust, so no totals are shown</h1><p>${reason}</p></div>
      <button onClick=${() => location.reload()}>Try again</button>
    </div>
  </main>
`;

function Stale({ label, retired, early, overdueMs, witnesses, needed }) {
  const why =
    (retired && "The committee that signed them had been replaced, so do not believe them. Reload this page.") ||
    (early && "By this computer's clock they have not closed yet. Set the clock.") ||
    (overdueMs && `By this computer's clock the next are ${duration(overdueMs)} overdue.`) ||
    `It takes ${needed} operators to show that there are none newer, and this browser has the word of ${witnesses}.`;
  return html`
    <div class="alarm stale" role="alert">
      <${Icon} name="warning" />
      <div><h2>Stale: the newest totals that can be had are for ${label}</h2><p>${why}</p></div>
    </div>
  `;
}

const OldTree = () => html`
  <div class="alarm" role="alert">
    <${Icon} name="warning" />
    <div><h2>The areas may be out of date</h2><p>This page's host does not serve them now, so a switch would not show. Districts' totals are not affected.</p></div>
  </div>
`;

function Outage({ label, counted, enrolled, leftOut, silenced, thin }) {
  const names = (totals) => someOf(totals.map((total) => total.district));
  return html`
    <div class="alarm" role="alert">
      <${Icon} name="warning" />
      <div>
        <h2>Readings are missing: ${coverage({ counted, enrolled })} of meters were counted for ${label}</h2>
        <p>
          ${silenced.length > 0 && `${plural(silenced.length, "district")} refused for want of readings: ${names(silenced)}. `}
          ${thin.length > 0 && `Under half the meters counted in ${names(thin)}. `}
          The system's total leaves out ${plural(leftOut, "meter")}. Check the meters' network, the gateways,
          and the operators' certificates.
        </p>
      </div>
    </div>
  `;
}

function Locked({ feed }) {
  const locked = feed.sources.filter((source) => source.isLocked).length;
  return locked > 0 && html`
    <div class="alarm" role="alert">
      <${Icon} name="key" />
      <div><h2>A token is needed</h2><p>${plural(locked, "operator")} will not answer without one. Enter yours under Tokens, above.</p></div>
    </div>
  `;
}

/** A browser does not tell a script that it has refused a certificate, and asks the viewer only about a page that is opened. */
function Certificates({ feed }) {
  const silent = feed.members.filter(({ url, silence, hasAnswered }) => url.startsWith("https:") && silence && !hasAnswered);
  const link = ({ url, name }) => html`${" "}<a key=${url} href=${`${url}/healthz`} target="_blank" rel="noreferrer">${name}</a>`;
  return silent.length > feed.committee.faults && html`
    <div class="alarm certificates" role="note">
      <${Icon} name="key" />
      <div>
        <h2>This browser may be refusing the operators' certificates</h2>
        <p>If they make their own, open each link and accept the browser's warning. Totals are checked by their signatures, so
          they are as safe either way. Enter no token after that.${silent.map(link)}</p>
      </div>
    </div>
  `;
}

function Forgeries({ feed }) {
  const alarm = ({ name, url, forgery }) => html`
    <div class="alarm" role="alert" key=${url}>
      <${Icon} name="warning" />
      <div>
        <h2>Tampering caught: ${name} served false ${forgery.subject}</h2>
        <p>The answer from ${url} was thrown away, because ${forgery.reason}. Other nodes are asked in its place, and
          every total below is verified.</p>
      </div>
      <button onClick=${() => ((forgery.dismissed = true), feed.changed())}>Dismiss</button>
    </div>
  `;
  return feed.sources.filter(({ forgery }) => forgery && !forgery.dismissed).map(alarm);
}
