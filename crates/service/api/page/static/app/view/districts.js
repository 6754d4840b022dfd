// All the districts, or the areas of one level, as a map of tiles or as a table.

import { html, useEffect, useMemo, useRef, useState } from "../../vendor/preact.js";
import { lineage } from "../data/areas.js";
import { Choice } from "./controls.js";
import { ABSENCES } from "./fetching.js";
import { count, load } from "./format.js";
import { Icon } from "./icon.js";
import { Table } from "./table.js";
import { Treemap } from "./treemap.js";

/** More could be neither told apart nor drawn in time, so they are shown as a table. */
export const TILES_MAX = 1000;
/** The best match is chosen at each key. The others are drawn once the typing pauses. */
const TYPING_MS = 120;
export const FORMS = [["load", "Load"], ["usual", "Against usual"], ["coverage", "Coverage"], ["table", "Table"]];

const fold = (text) => text.normalize("NFD").replace(/\p{Mark}/gu, "").toLowerCase();
const title = (level) => level[0].toUpperCase() + level.slice(1);

export function Districts({ feed, timeline, stretch, publication, absence, name, select, ...view }) {
  const { areas, area, choices, choose, form, changeOf, note } = view;
  const [query, setQuery] = useState("");
  const [, minus, column] = /^(-?)([0-6])$/.exec(choices.sort) ?? [, "-", 1];
  const order = { column: Number(column), sign: minus ? -1 : 1 };
  const setOrder = ({ column, sign }) => choose({ sort: `${sign < 0 ? "-" : ""}${column}` });
  // Without the interval's totals, the latest give the names to search.
  const { districts, committee } = publication ?? feed.latest;

  // A search goes through all districts, whatever was on show.
  const [text, opened] = [useSettled(fold(query.trim())), areas.get(choices.within)];
  const within = text ? undefined : opened;
  const below = useMemo(() => [...areas.values()].filter(({ parent }) => !within || lineage(areas, parent).includes(within)), [areas, within]);
  const levels = useMemo(() => [...new Set(below.map(({ level }) => level)), "district"], [below]);
  const usualLevel = within || districts.length > TILES_MAX ? levels[0] : "district";
  const level = text ? "district" : levels.includes(choices.level) ? choices.level : usualLevel;
  const totals = useMemo(
    () => (level === "district" ? (within?.parts ?? districts) : below.filter((it) => it.level === level)),
    [districts, below, level],
  );

  const folded = useMemo(() => districts.map((total) => fold(total.district)), [districts]);
  const matches = useMemo(() => (text ? districts.filter((_, at) => folded[at].includes(text)) : totals), [totals, text]);
  const search = ({ target: { value } }) => {
    setQuery(value);
    const text = fold(value.trim());
    const first = (test) => districts[folded.findIndex(test)];
    const best = first((name) => name === text) ?? first((name) => name.startsWith(text)) ?? first((name) => name.includes(text));
    if (text && best) select(best.district);
  };

  const open = (id) => choose({ within: id, area: id, level: null });
  // An area's row goes when it is opened, and would take the keyboard's place with it.
  const heading = useRef();
  const enter = ({ id }) => (isTable && heading.current.focus(), open(id));
  const [pick, point, chosen] =
    level === "district"
      ? [(total) => select(total.district), (total) => select(total.district), area ? null : name]
      : [enter, ({ id }) => choose({ area: id }), area?.level === level ? area.district : null];
  const tiled = totals.length > TILES_MAX ? matches : totals;
  const isTable = form === "table" || tiled.length > TILES_MAX || tiled.length === 0;
  const shared = { timeline, terms: committee.terms, changeOf, chosen, select: pick };
  // The page is redrawn several times a second, and hundreds of tiles seldom need to be.
  const body = useMemo(
    () =>
      isTable
        ? html`<${Table} ...${shared} heading=${title(level)} totals=${matches} order=${order} setOrder=${setOrder} />`
        : html`<${Treemap} ...${shared} districts=${tiled} matches=${new Set(matches)} point=${point} measure=${form} />`,
    [matches, chosen, form, choices.sort, changeOf],
  );
  const step = ({ id, district }) => html` › <button class="link" key=${id} onClick=${() => open(id)}>${district}</button>`;
  return html`
    <section class="card districts" aria-labelledby="districts-title">
      <div class="heading">
        <h2 id="districts-title" tabindex="-1" ref=${heading}>
          ${title(level)}s <span role="status">${publication && text && `${count(matches.length)} of `}${publication && count(totals.length)}</span>
          <span>${publication && "· "}${timeline.label(stretch.interval)}</span>
        </h2>
        <label class="search">
          <${Icon} name="search" />
          <input type="search" placeholder="Find a district" aria-label="Find a district" value=${query} onInput=${search} />
        </label>
        <${Choice} label="View" options=${FORMS} value=${form} onChange=${(form) => choose({ view: form })} />
      </div>
      ${areas.size > 0 &&
      html`<div class="heading">
        <nav aria-label="Areas"><button class="link" onClick=${() => open(null)}>Whole network</button>${lineage(areas, within?.id).map(step)}</nav>
        ${within && html`<b class="sum">${load(timeline, within, committee.terms)}</b>`}
        <${Choice} label="Level" options=${levels.map((level) => [level, `${title(level)}s`])} value=${level}
          onChange=${(level) => (setQuery(""), choose({ level }))} />
      </div>`}
      ${publication ? body : html`<p class="empty">${ABSENCES[absence][1]}</p>`}
      ${form !== "table" && tiled.length > TILES_MAX && html`<p class="muted">These are too many for tiles. Search${areas.size > 0 && ", or open an area"}.</p>`}
      ${publication && note && html`<p class="muted">${note}</p>`}
    </section>
  `;
}

function useSettled(text) {
  const [settled, setSettled] = useState(text);
  useEffect(() => {
    const timer = setTimeout(() => setSettled(text), TYPING_MS);
    return () => clearTimeout(timer);
  }, [text]);
  return text && settled;
}
