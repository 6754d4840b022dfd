// The demo's side of the page. No real node has any of this.

import { sleep } from "./source.js";

const HOUR_MS = 3_600_000;

export class Demo {
  /** `{first_hour, victims, disruption, until_ms}`. */
  scene = null;
  hasEnded = false;
  /** By interval: the true sums by district, how many signed totals were held against them, and how many differ. */
  checks = new Map();

  static async join(host, feed) {
    const demo = Object.assign(new Demo(), { host, feed, scene: await host.get("/demo/scene") });
    demo.#follow();
    return demo;
  }

  /** Each interval plays an hour, so the page keeps the town's time in place of the committee's. */
  get timeline() {
    const firstStart = new Date(2027, 5, 21, this.scene.first_hour);
    return { firstStartMs: firstStart.getTime(), intervalMs: HOUR_MS };
  }

  async disrupt(disruption) {
    const request = { method: "POST", headers: { "content-type": "application/json" }, body: JSON.stringify(disruption) };
    await fetch(`${this.host.url}/demo/disruptions`, request);
  }

  async #follow() {
    for (;;) {
      try {
        this.scene = await this.host.get("/demo/scene");
        for (const publication of [...this.feed.publications.values()]) await this.#check(publication);
        this.hasEnded = false;
      } catch {
        this.hasEnded = true;
      }
      this.feed.changed();
      await sleep(this.hasEnded ? 5000 : 400);
    }
  }

  async #check({ interval, districts, system }) {
    const sums = this.checks.has(interval) ? null : await this.host.get(`/demo/true-sums/${interval}`);
    if (!sums) return;
    const totals = [...districts, system];
    // A sum is null if it has a reading that the demo did not send.
    const isCompared = (total, position) => total.wh !== null && sums[position] !== null;
    this.checks.set(interval, {
      sums: new Map(totals.map((total, position) => [total.district, sums[position]])),
      compared: totals.filter(isCompared).length,
      wrong: totals.filter((total, position) => isCompared(total, position) && total.wh !== sums[position]).length,
    });
    // The feed has dropped the totals that these sums were shown beside.
    for (const [old, check] of this.checks) if (!this.feed.publications.has(old)) check.sums.clear();
  }
}
