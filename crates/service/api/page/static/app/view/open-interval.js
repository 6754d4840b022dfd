// The interval whose totals come next.

import { html } from "../../vendor/preact.js";
import { progress } from "../data/health.js";
import { duration } from "./format.js";

const STAGES = ["Measure", "Report", "Agree", "Sign"];

export function OpenInterval({ feed, timeline }) {
  if (!feed.statuses.length) {
    return html`<section class="card open"><h2>Open interval</h2><p class="muted">Unknown while no node answers.</p></section>`;
  }
  const interval = (feed.latest?.interval ?? -1) + 1;
  const { stage, savedPercent, closesInMs, cutoffInMs } = progress(feed, interval);
  const { interval_ms, cutoff_ms } = feed.committeeChain.at(interval).terms.schedule;
  const isLate = -cutoffInMs > Math.min(60_000, interval_ms);
  const saved = `${savedPercent}% of readings saved`;
  const [headline, countdown] = [
    ["Meters are measuring", `closes in ${duration(closesInMs)}`],
    [saved, `cutoff in ${duration(cutoffInMs)}`],
  ][stage] ?? [saved, `${duration(-cutoffInMs)} past cutoff`];
  const filled = [1 - closesInMs / Math.max(interval_ms - cutoff_ms, closesInMs), savedPercent / 100, 0.5, 0.5][stage];
  return html`
    <section class="card open" aria-labelledby="open-title">
      <h2 id="open-title">Open interval <span>${timeline.label(interval)}</span></h2>
      <p class="heading"><b>${headline}</b> <span class=${isLate ? "warn" : "muted"}>${isLate && "Late: "}${countdown}</span></p>
      <ol class="stages" key=${interval}>
        ${STAGES.map((name, index) => {
          const width = `${100 * (index < stage ? 1 : index === stage ? filled : 0)}%`;
          return html`<li aria-current=${index === stage ? "step" : null}><div><i style=${{ width }}></i></div>${name}</li>`;
        })}
      </ol>
    </section>
  `;
}
