// A tile for each district or area. Its size follows the meters enrolled, which seldom change, so tiles keep their places.

import { hierarchy, treemap, treemapSquarify } from "../../vendor/charts.js";
import { html, useLayoutEffect, useMemo, useRef, useState } from "../../vendor/preact.js";
import { count, coverage, load, plural } from "./format.js";
import { SHADES, changeText, shadeOf } from "./usual.js";

/** A hamlet must be seen beside a city, so no tile is smaller than this share of the mean. */
const AREA_MIN_SHARE = 0.15;
/** A tile's text, in pixels. A character's width is an average. */
const [LINE, CHARACTER, MARGIN, CAPTION] = [15, 6.3, 8, 54];
/** A name's size in pixels, and how far that shrinks before a word is broken. */
const [FONT, SHRINK_MAX] = [11.5, 0.6];
const DIRECTIONS = { ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, -1], ArrowDown: [0, 1] };

const isPartial = (total) => !total.refusal && total.isPartial;

/** The arrow keys `point` at a tile. A click, or Enter, `select`s it. */
export function Treemap({ timeline, terms, districts, matches, chosen, select, point, measure, changeOf }) {
  const frame = useRef();
  const [[width, height], setSize] = useState([0, 0]);
  const [hovered, setHovered] = useState(null);
  useLayoutEffect(() => {
    const observer = new ResizeObserver(([{ contentRect }]) => setSize([contentRect.width, contentRect.height]));
    observer.observe(frame.current);
    return () => observer.disconnect();
  }, []);
  const tiles = useMemo(() => layOut(districts, width, height), [districts, width, height]);
  const scales = {
    load: () => loadScale(timeline, districts),
    usual: () => ({ shade: (total) => shadeOf(changeOf(total)), shades: SHADES, low: "40% under usual", high: "40% over" }),
    coverage: () => COVERAGE_SCALE,
  };
  const scale = useMemo(scales[measure], [districts, measure, changeOf]);
  const current = tiles.findIndex((tile) => tile.data.district === chosen);

  const move = (event) => {
    const direction = DIRECTIONS[event.key];
    const shown = tiles.filter((tile) => matches.has(tile.data));
    const next = direction && (current < 0 ? shown[0] : neighbour(tiles[current], shown, direction));
    if (direction) event.preventDefault();
    if (next) point(next.data);
    if (event.key === "Enter" && current >= 0) select(tiles[current].data);
  };
  const change = (total) => (changeOf(total) ? changeText(changeOf(total)) : "no past");
  const described = (total) => load(timeline, total, terms) + (measure === "usual" && !total.refusal ? `, ${change(total)}` : "");
  const caption = (total) =>
    measure === "coverage" ? coverage(total) : total.refusal ? "Refused" : measure === "usual" ? change(total) : described(total);
  const draw = ({ data: total, x0, y0, x1, y1 }, index) => {
    const shade = scale.shade(total);
    const style = { left: `${x0}px`, top: `${y0}px`, width: `${x1 - x0}px`, height: `${y1 - y0}px` };
    // A name wraps, and goes before its caption.
    const [letters, lines] = [Math.floor((x1 - x0 - MARGIN) / CHARACTER), Math.floor((y1 - y0 - MARGIN) / LINE)];
    const hasName = lines > 0 && letters >= Math.min(5, total.district.length);
    const fit = letters / Math.max(...total.district.split(/[ -]/).map((word) => word.length));
    const fontSize = fit < 1 && fit >= SHRINK_MAX ? `${FONT * fit}px` : null;
    const hasCaption = hasName && x1 - x0 > Math.max(CAPTION, CHARACTER * caption(total).length) && lines > Math.ceil(total.district.length / letters);
    return html`
      <div id=${`tile-${index}`} key=${total.district} role="option" aria-selected=${index === current} style=${style}
        class=${`tile ${shade}${matches.has(total) ? "" : " dimmed"}${isPartial(total) ? " partial" : ""}`}
        aria-label=${`${total.district} ${described(total)}, ${coverage(total)} counted`}
        onClick=${() => select(total)} onMouseEnter=${() => setHovered(index)}>
        ${hasName && html`<b style=${{ "-webkit-line-clamp": String(lines - hasCaption), fontSize }}>${total.district} </b>`}
        ${hasCaption && html`<span>${caption(total)}</span>`}
      </div>
    `;
  };
  const drawn = useMemo(() => tiles.map(draw), [tiles, scale, matches, current]);
  const tip = ({ data: total, x0, x1, y0 }) => html`
    <div class=${x0 < width / 2 ? "tip" : "tip flipped"}
      style=${{ left: `${x0 < width / 2 ? x1 : x0}px`, top: `${Math.min(y0, height - 76)}px` }}>
      <span>${total.district}</span><b>${described(total)}</b>
      <span>${count(total.counted)} of ${plural(total.enrolled, "meter")} counted</span>
    </div>
  `;
  return html`
    <div class="treemap" onMouseLeave=${() => setHovered(null)}>
      <div ref=${frame} role="listbox" tabindex="0" aria-label="Districts; the arrow keys move between them"
        aria-activedescendant=${current < 0 ? null : `tile-${current}`} onKeyDown=${move}>${drawn}</div>
      ${tiles[hovered] && tip(tiles[hovered])}
    </div>
    <div class="legend">
      <span>Size shows meters enrolled</span>
      ${measure === "load" && html`<span><i class="refused"></i>Refused</span>`}
      ${measure === "usual" && html`<span><i class="refused"></i>No past</span>`}
      ${districts.some(isPartial) && html`<span><i class="plain partial"></i>Partial</span>`}
      <span>${scale.low}<span class="ramp">${scale.shades.map((shade) => html`<i class=${shade}></i>`)}</span>${scale.high}</span>
    </div>
  `;
}

function layOut(districts, width, height) {
  const least = (AREA_MIN_SHARE * districts.reduce((sum, total) => sum + total.enrolled, 0)) / districts.length;
  const root = hierarchy({ children: districts })
    .sum((total) => (total.children ? 0 : Math.max(total.enrolled, least)))
    .sort((a, b) => b.value - a.value);
  return treemap().tile(treemapSquarify.ratio(1.2)).size([width, height]).paddingInner(2).round(true)(root).leaves();
}

/** The nearest tile in a direction, preferring those that lie straight ahead. */
function neighbour(from, tiles, [dx, dy]) {
  const [along, across] = dx ? ["x", "y"] : ["y", "x"];
  const middle = (tile) => (tile[across + 0] + tile[across + 1]) / 2;
  const ahead = (tile) => (dx + dy > 0 ? tile[along + 0] - from[along + 1] : from[along + 0] - tile[along + 1]);
  const aside = (tile) => Math.max(0, tile[across + 0] - middle(from), middle(from) - tile[across + 1]);
  const distance = (tile) => ahead(tile) + 2 * aside(tile);
  return tiles.filter((tile) => ahead(tile) >= 0).sort((a, b) => distance(a) - distance(b))[0];
}

/** Shades by power a meter. The top of the scale is a round number, so it stays put for hours. */
function loadScale(timeline, districts) {
  const sizes = districts.flatMap((total) => (total.refusal ? [] : Math.abs(timeline.wattsPerMeter(total))));
  const usual = sizes.sort((a, b) => a - b)[Math.floor(0.8 * sizes.length)] ?? 0;
  const top = 1500 * 2 ** Math.max(0, Math.ceil(Math.log2(usual / 1500)));
  const shade = (total) => {
    if (total.refusal) return "refused";
    const share = timeline.wattsPerMeter(total) / top;
    const step = Math.ceil(8 * Math.abs(share)) || 1;
    return share < 0 ? `out-${Math.min(step, 3)}` : `in-${Math.min(step, 8)}`;
  };
  const shades = ["out-3", "out-2", "out-1", ...[1, 2, 3, 4, 5, 6, 7, 8].map((step) => `in-${step}`)];
  return { shade, shades, low: "Exports", high: `${top / 1000} kW a meter` };
}

const COVERAGE_STEPS = [[0.5, "in-8"], [0.8, "in-6"], [0.95, "in-4"], [0.99, "in-2"], [1, "out-1"], [Infinity, "out-2"]];
const COVERAGE_SCALE = {
  shade: (total) => COVERAGE_STEPS.find(([limit]) => total.counted / Math.max(1, total.enrolled) < limit)[1],
  shades: COVERAGE_STEPS.map(([, shade]) => shade),
  low: "Under half counted",
  high: "All",
};
