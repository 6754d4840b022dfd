// One history as a line of mean power. Refused and missing intervals are gaps, never zeros.

import { uPlot } from "../../vendor/charts.js";
import { html, useLayoutEffect, useMemo, useRef, useState } from "../../vendor/preact.js";
import { range } from "../data/history.js";
import { daysBefore } from "../data/usual.js";
import { Lacks, useHistory } from "./fetching.js";
import { coverage, power, refusal } from "./format.js";

/** A history that has only begun is drawn with room to grow. */
const WIDTH_MIN_INTERVALS = 12;
/** The earlier days that are drawn behind it, each with its colour's name in the style sheet. */
const OVERLAYS = [
  { days: 1, name: "Day before", colour: "yesterday", dash: [] },
  { days: 7, name: "Week before", colour: "last-week", dash: [5, 4] },
];

/** `fetched` is what `useHistory` gives for the stretch. */
export function Chart({ feed, timeline, theme, stretch: { interval, first, end }, fetched, visit }) {
  const [frame, plot, shown] = [useRef(), useRef(), useRef()];
  const [cursor, setCursor] = useState(null);
  const totals = range(first, end).map((interval) => fetched.history.totals.get(interval));
  const times = totals.map((_, index) => timeline.startMs(first + index + 0.5) / 1000);
  const watts = totals.map((total) => (total ? timeline.watts(total) : null));
  const overlays = OVERLAYS.map((overlay) => useOverlay(feed, timeline, fetched, first, end, overlay));
  const data = [times, watts, ...overlays.map((overlay) => overlay.watts)];
  const limits = [first, first + Math.max(totals.length, WIDTH_MIN_INTERVALS)].map((at) => timeline.startMs(at) / 1000);
  shown.current = { first, limits, visit, marked: interval - first };

  useLayoutEffect(() => {
    const chart = new uPlot(options(frame.current, timeline, shown, setCursor), data, frame.current);
    chart.over.onclick = () => chart.cursor.idx !== null && shown.current.visit(shown.current.first + chart.cursor.idx);
    const observer = new ResizeObserver(() => chart.setSize(size(frame.current)));
    observer.observe(frame.current);
    plot.current = chart;
    return () => (observer.disconnect(), chart.destroy());
  }, [theme]);
  useLayoutEffect(() => plot.current.setData(data), [`${first} ${interval} ${data.slice(1)}`]);

  const known = watts.filter((value) => value !== null);
  const extent = known.length ? `from ${power(Math.min(...known))} to ${power(Math.max(...known))}` : "no totals";
  const hovered = totals[cursor?.index];
  return html`
    <div class="chart" role="img" aria-label=${`Load of ${fetched.history.district ?? "the system"} over ${totals.length} intervals: ${extent}`}>
      <div ref=${frame}></div>
      ${hovered &&
      html`<div class=${cursor.isLeft ? "tip" : "tip flipped"} style=${{ left: `${cursor.left}px`, top: "8px" }}>
        <span>${timeline.label(hovered.interval)}</span>
        <b>${hovered.refusal ? refusal(hovered, feed.committeeChain.at(hovered.interval).terms) : power(timeline.watts(hovered))}</b>
        <span>${coverage(hovered)} of meters counted</span>
        ${overlays.map(({ name, watts }) => watts[cursor.index] !== null && html`<span>${name}: ${power(watts[cursor.index])}</span>`)}
      </div>`}
    </div>
    <p class="caption">
      ${timeline.label(first, end)}. <${Lacks} ...${fetched} />
      <span class="overlays">${overlays.map(({ name, colour, remark }) => remark !== null && html`<span class=${colour}>${name}${remark} </span>`)}</span>
    </p>
  `;
}

/** The same times on an earlier day. They are fetched once the chart's own are there. With no such day, `remark` is null. */
function useOverlay(feed, timeline, own, first, end, overlay) {
  const intervals = useMemo(() => range(first, end).map((interval) => daysBefore(timeline, interval, overlay.days)), [first, end]);
  const [start, after] = [Math.max(0, Math.min(...intervals)), Math.max(...intervals) + 1];
  const { history, state } = useHistory(feed, own.history.district, start, own.state === "known" ? after : start);
  const watts = intervals.map((interval) => (history.totals.has(interval) ? timeline.watts(history.totals.get(interval)) : null));
  return { ...overlay, watts, remark: after <= 0 ? null : { fetching: "…", failed: " (not all fetched)", known: "" }[state] };
}

const size = (element) => ({ width: element.clientWidth, height: element.clientHeight });

function options(element, timeline, shown, setCursor) {
  const colour = (name) => getComputedStyle(element).getPropertyValue(`--${name}`).trim();
  const [line, card] = [colour("line"), colour("card")];
  const axis = { stroke: colour("muted"), font: "12px Inter, sans-serif", ticks: { show: false } };
  const fill = ({ ctx, bbox }) => {
    const gradient = ctx.createLinearGradient(0, bbox.top, 0, bbox.top + bbox.height);
    gradient.addColorStop(0, `${line}55`);
    gradient.addColorStop(1, `${line}0a`);
    return gradient;
  };
  const timeLabel = (seconds) => {
    const time = timeline.clock.format(seconds * 1000);
    return /^00:00(:00)?$/.test(time) ? timeline.weekday.format(seconds * 1000) : time;
  };
  const powerLabel = (watts) => (watts ? power(watts).replace(/\.0+ |(\.\d)0 /, "$1 ") : "0");
  // A dot for the interval on show, and for any that has no neighbour to draw a line to.
  const dots = ({ data: [, watts] }) =>
    [...watts.keys()].filter((at) => at === shown.current.marked || (watts[at - 1] ?? watts[at + 1] ?? null) === null);
  const track = ({ cursor: { idx, left }, over }) =>
    setCursor(idx === null ? null : { index: idx, left: over.offsetLeft + left, isLeft: left < over.clientWidth / 2 });
  return {
    ...size(element),
    padding: [10, 18, 0, 0],
    legend: { show: false },
    cursor: { y: false, drag: { x: false, y: false }, points: { size: (_, series) => (series === 1 ? 9 : 5) } },
    scales: {
      x: { range: () => shown.current.limits },
      y: { range: (_, min, max) => [1.1 * Math.min(0, min ?? 0), 1.08 * Math.max(max ?? 1000, 0) || 1] },
    },
    axes: [
      { ...axis, size: 28, space: 76, grid: { show: false }, values: (_, splits) => splits.map(timeLabel) },
      { ...axis, size: 64, space: 36, grid: { stroke: colour("rule"), width: 1 }, values: (_, splits) => splits.map(powerLabel) },
    ],
    series: [
      {},
      {
        stroke: line,
        width: 2.25,
        fill,
        fillTo: 0,
        paths: uPlot.paths.spline(),
        points: { show: true, size: 10, width: 2.25, fill: card, filter: dots },
      },
      ...OVERLAYS.map(({ colour: name, dash }) => ({ stroke: colour(name), width: 1.25, dash, paths: uPlot.paths.spline(), points: { show: false } })),
    ],
    hooks: { setCursor: [track] },
  };
}
