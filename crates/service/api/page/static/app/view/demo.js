// The demo's controls.

import { html } from "../../vendor/preact.js";
import { count, duration } from "./format.js";
import { Icon } from "./icon.js";

export function DemoBar({ feed, demo }) {
  const { victims, disruption, until_ms } = demo.scene;
  const leftMs = until_ms - feed.now();
  const isBusy = leftMs > 0 || demo.hasEnded;
  const pair = victims.join(" and ");
  const sum = (field) => [...demo.checks.values()].reduce((total, check) => total + check[field], 0);
  const [compared, wrong] = [sum("compared"), sum("wrong")];

  let story = `Every ${duration(feed.schedule.interval_ms)} plays one hour of a summer day. Try to spoil the totals.`;
  if (leftMs > 0) {
    const deed = disruption === "crash" ? "are dead" : "collude, and lie in every way they know,";
    story = `Aggregators ${pair} ${deed} for another ${duration(leftMs)}.`;
  }
  if (demo.hasEnded) story = "The demo has ended.";
  // A disabled button would drop the keyboard's place.
  const button = (wish, icon, text) => html`
    <button aria-disabled=${isBusy} onClick=${() => isBusy || demo.disrupt(wish)}><${Icon} name=${icon} />${text}</button>
  `;
  return html`
    <section class=${leftMs > 0 ? "demo disrupted" : "demo"} aria-label="Demo">
      <p><b>Demo</b> ${story}</p>
      ${compared > 0 &&
      html`<p class=${`score ${wrong ? "bad" : "good"}`}>${count(compared - wrong)} of ${count(compared)} totals exact</p>`}
      <div>${button("crash", "power", `Crash ${pair}`)}${button("lie", "mask", "Make them lie")}</div>
    </section>
  `;
}
