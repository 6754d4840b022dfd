// All the districts, as a map of tiles or as a table.

import { html, useMemo, useState } from "../../vendor/preact.js";
import { Choice } from "./controls.js";
import { ABSENCES } from "./fetching.js";
import { count, coverage, power, refusal } from "./format.js";
import { Icon } from "./icon.js";
import { Treemap } from "./treemap.js";

const fold = (text) => text.normalize("NFD").replace(/\p{Mark}/gu, "").toLowerCase();

export function Districts({ feed, timeline, stretch, publication, absence, name, select }) {
  const [query, setQuery] = useState("");
  const [form, setForm] = useState("load");
  const [order, setOrder] = useState({ column: 1, sign: -1 });
  // Without the interval's totals, the latest give the names to search.
  const { districts, committee } = publication ?? feed.latest;
  const find = (text) => districts.filter((total) => fold(total.district).includes(fold(text.trim())));
  const matches = useMemo(() => new Set(find(query)), [districts, query]);
  const search = ({ target: { value } }) => {
    setQuery(value);
    const found = find(value);
    const best = found.find((total) => fold(total.district).startsWith(fold(value.trim()))) ?? found[0];
    if (value.trim() && best) select(best.district);
  };
  const view = { timeline, terms: committee.terms, districts, matches, chosen: name, select, order, setOrder };
  // The page is redrawn several times a second, and hundreds of tiles seldom need to be.
  const body = useMemo(
    () => (form === "table" ? html`<${Table} ...${view} />` : html`<${Treemap} ...${view} measure=${form} />`),
    [matches, name, form, order],
  );
  const forms = [["load", "Load"], ["coverage", "Coverage"], ["table", "Table"]];
  return html`
    <section class="card districts" aria-labelledby="districts-title">
      <div class="heading">
        <h2 id="districts-title">
          Districts <span role="status">${publication && query.trim() && `${count(matches.size)} of `}${publication && count(districts.length)}</span>
          <span>${publication && "· "}${timeline.label(stretch.interval)}</span>
        </h2>
        <label class="search">
          <${Icon} name="search" />
          <input type="search" placeholder="Find a district" aria-label="Find a district" value=${query} onInput=${search} />
        </label>
        <${Choice} label="View" options=${forms} value=${form} onChange=${setForm} />
      </div>
      ${publication ? body : html`<p class="empty">${ABSENCES[absence][1]}</p>`}
    </section>
  `;
}

function Table({ timeline, terms, matches, chosen, select, order: { column, sign }, setOrder }) {
  const watts = (value) => (value === null ? "" : power(value));
  const columns = [
    { name: "District", key: (total) => total.district },
    { name: "Load", key: (total) => timeline.watts(total), text: (value, total) => (total.refusal ? refusal(total, terms) : power(value)) },
    { name: "Per meter", key: (total) => timeline.wattsPerMeter(total), text: watts },
    { name: "Meters", key: (total) => total.enrolled, text: count },
    { name: "Coverage", key: (total) => total.counted / total.enrolled, text: (_, total) => coverage(total) },
  ];
  const compare = (...pair) => {
    const [a, b] = pair.map(columns[column].key);
    return (a === null) - (b === null) || sign * (column ? a - b : a.localeCompare(b));
  };
  const head = ({ name }, index) => html`
    <th scope="col" aria-sort=${index === column ? (sign > 0 ? "ascending" : "descending") : null}>
      <button class="link" onClick=${() => setOrder({ column: index, sign: index === column ? -sign : 1 })}>${name}</button>
    </th>
  `;
  const row = (total) => html`
    <tr key=${total.district} aria-current=${total.district === chosen}>
      <th scope="row"><button class="link" onClick=${() => select(total.district)}>${total.district}</button></th>
      ${columns.slice(1).map(({ key, text }) => html`<td>${text(key(total), total)}</td>`)}
    </tr>
  `;
  return html`
    <div class="table">
      <table>
        <thead><tr>${columns.map(head)}</tr></thead>
        <tbody>${[...matches].sort(compare).map(row)}</tbody>
      </table>
    </div>
  `;
}
