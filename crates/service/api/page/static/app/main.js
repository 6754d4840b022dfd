// The control room. `proof/` verifies, `data/` asks the nodes, and `view/` draws what has been verified.

import { html, render } from "../vendor/preact.js";
import { Demo } from "./data/demo.js";
import { Feed } from "./data/feed.js";
import { sleep } from "./data/source.js";
import { establishTrust, followHost } from "./data/trust.js";
import { App, Failure } from "./view/app.js";
import { Timeline } from "./view/format.js";

const REDRAW_MS = 60;
const RETRY_MS = 5000;
const NO_AREAS = [];

let room = null;
let isScheduled = false;

function changed() {
  if (isScheduled) return;
  isScheduled = true;
  setTimeout(() => {
    isScheduled = false;
    if (room) render(html`<${App} ...${room} />`, document.body);
  }, REDRAW_MS);
}

/** Nobody may be at the screen to try again. */
async function awaitTrust() {
  for (;;) {
    const trust = await establishTrust().catch(fail);
    if (trust) return trust;
    await sleep(RETRY_MS);
  }
}

function fail(error) {
  render(html`<${Failure} reason=${error.message} />`, document.body);
}

try {
  const trust = await awaitTrust();
  const feed = new Feed(trust, changed);
  const demo = trust.isDemo ? await Demo.join(trust.host, feed) : null;
  const { first_close_ms, interval_ms } = feed.schedule;
  const signed = new Timeline({ firstStartMs: first_close_ms - interval_ms, intervalMs: interval_ms });
  const timeline = demo?.timeline ? new Timeline(demo.timeline, signed) : signed;
  room = { feed, demo, timeline, pin: trust.pin, tree: trust.areas ?? NO_AREAS };
  const take = (areas, isSilent) => Object.assign(room, { tree: areas ?? NO_AREAS, isTreeOld: isSilent && Boolean(areas) });
  if (trust.pin === "host" && !demo) followHost(trust, take);
  changed();
  // Countdowns move even when no node has news.
  setInterval(changed, 500);
} catch (error) {
  fail(error);
}
