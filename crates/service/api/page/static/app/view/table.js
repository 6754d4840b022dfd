// Districts or areas as a table that can be sorted. All are sorted, and the first are drawn.

import { html, useMemo, useState } from "../../vendor/preact.js";
import { count, coverage, load, power } from "./format.js";
import { changeText, shadeOf } from "./usual.js";

const ROWS = 100;
const NAMES = new Intl.Collator(undefined, { numeric: true });

export function Table({ timeline, terms, heading, totals, changeOf, chosen, select, order: { column, sign }, setOrder }) {
  const [rows, setRows] = useState(ROWS);
  const watts = (value) => (value === null ? "" : power(value));
  const columns = [
    { name: heading, key: (total) => total.district },
    { name: "Load", key: (total) => timeline.watts(total), text: (_, total) => load(timeline, total, terms) },
    { name: "Usual", key: (total) => changeOf(total)?.usual ?? null, text: watts, style: "minor" },
    {
      name: "Change",
      key: (total) => changeOf(total)?.share ?? null,
      text: (share, total) => share !== null && html`<span class=${`change ${shadeOf({ share })}`}>${changeText(changeOf(total))}</span>`,
    },
    { name: "Per meter", key: (total) => timeline.wattsPerMeter(total), text: watts, style: "minor" },
    { name: "Meters", key: (total) => total.enrolled, text: count, style: "minor" },
    { name: "Coverage", key: (total) => total.counted / Math.max(1, total.enrolled), text: (_, total) => coverage(total) },
  ];
  const sorted = useMemo(() => {
    const compare = ([a], [b]) => (a === null) - (b === null) || sign * (column ? a - b : NAMES.compare(a, b));
    return totals.map((total) => [columns[column].key(total), total]).sort(compare);
  }, [totals, column, sign, changeOf]);
  const head = ({ name, style }, index) => html`
    <th scope="col" class=${style} aria-sort=${index === column ? (sign > 0 ? "ascending" : "descending") : null}>
      <button class="link" onClick=${() => setOrder({ column: index, sign: index === column ? -sign : 1 })}>${name}</button>
    </th>
  `;
  const row = ([, total]) => html`
    <tr key=${total.district} aria-current=${total.district === chosen}>
      <th scope="row"><button class="link" onClick=${() => select(total)}>${total.district}</button></th>
      ${columns.slice(1).map(({ key, text, style }) => html`<td class=${style}>${text(key(total), total)}</td>`)}
    </tr>
  `;
  return html`
    <div class="table">
      <table>
        <thead><tr>${columns.map(head)}</tr></thead>
        <tbody>${sorted.slice(0, rows).map(row)}</tbody>
      </table>
      ${sorted.length > rows && html`<button class="more" onClick=${() => setRows(2 * rows)}>Show more of ${count(sorted.length)}</button>`}
    </div>
  `;
}
