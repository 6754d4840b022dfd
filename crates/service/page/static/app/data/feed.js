// Everything the page knows, kept up to date from all the nodes.
//
// Every node is asked for its status, and whichever has a newer interval is asked for that. One node's event
// stream would be cheaper, but that node could hold totals back and nothing would show it.

import { demand } from "../proof/borsh.js";
import { CommitteeChain } from "../proof/committee.js";
import { verifyEvidence } from "../proof/evidence.js";
import { verifyPublication, verifyTotal } from "../proof/totals.js";
import { median, progress, readStatus } from "./health.js";
import { Source, sleep } from "./source.js";

const POLL_BUSY_MS = 700;
const POLL_IDLE_MS = 5000;
const HEDGE_MS = 1500;
const TOTALS_PER_REQUEST = 700;
/** The longest history, in intervals: a week of quarter hours. */
export const HISTORY_MAX = 672;
/** Whole publications, other districts' histories and proven offences that are kept. */
const [PUBLICATIONS_MAX, HISTORIES_MAX, OFFENCES_MAX] = [48, 50, 500];

export class Feed {
  /** The newest verified publication. */
  latest = null;
  /** Verified publications, by interval. */
  publications = new Map();
  /** Verified totals, by district (null for the system) and then by interval. */
  histories = new Map([[null, new Map()]]);
  /** Proven offences, oldest first. */
  offences = new Map();
  /** The committee of the interval that comes next, its operators, and all the nodes to ask. */
  committee = null;
  members = [];
  sources = [];
  #entry;
  #fetching = 0;

  constructor({ committee, entry }, changed) {
    this.committeeChain = new CommitteeChain(committee);
    this.schedule = committee.terms.schedule;
    this.changed = changed;
    this.#entry = entry;
    this.#seat(committee);
  }

  get statuses() {
    // An extra address is some member's too, who must not be counted twice.
    const statuses = (sources) => sources.flatMap((source) => source.status ?? []);
    return statuses(this.members).length ? statuses(this.members) : statuses(this.sources);
  }

  /** The committee's time, which a control room's own clock may be far from. */
  now() {
    return Date.now() + (median(this.statuses.map((status) => status.clockAheadMs)) ?? 0);
  }

  /** Fetches an earlier interval's totals. */
  async load(interval) {
    for (const source of this.#ranked()) {
      if (!this.publications.has(interval)) await this.#fetchPublication(source, interval);
    }
  }

  /** Fills in a history's last intervals. */
  async recall(district, span) {
    const history = this.histories.get(district) ?? new Map();
    this.histories.set(district, history);
    if (this.histories.size > HISTORIES_MAX) this.histories.delete([...this.histories.keys()][1]);
    for (const publication of this.publications.values()) this.#record(publication);
    await this.fill(history, district, Math.max(0, this.latest.interval + 1 - span), this.latest.interval + 1);
  }

  /**
   * Puts one district's totals for intervals `start` up to `end` into a map, newest first, while they are wanted.
   * A gap may be a node's doing, so enough are asked to reach an honest one.
   */
  async fill(totals, district, start, end, isWanted = () => true) {
    const time = (interval) => new Date(this.schedule.first_close_ms + (interval - 1) * this.schedule.interval_ms).toISOString();
    for (let top = end; top > start; top -= TOTALS_PER_REQUEST) {
      let [first, after, answers] = [Math.max(start, top - TOTALS_PER_REQUEST), top, 0];
      for (const source of this.#ranked()) {
        while (first < after && totals.has(first)) first++;
        while (first < after && totals.has(after - 1)) after--;
        if (first === after || answers > this.committeeChain.newest.faults || !isWanted()) break;
        const query = new URLSearchParams({ from: time(first), to: time(after), ...(district !== null && { district }) });
        await this.#ask(source, "history", async () => {
          const rows = (await source.get(`/v1/signed-totals?${query}`))?.totals ?? [];
          for (const [index, { proof }] of rows.slice(-TOTALS_PER_REQUEST).reverse().entries()) {
            if (!(await this.#canJudge(source, proof.signed.summary)) || !isWanted()) continue;
            const total = verifyTotal(this.committeeChain, district, proof);
            if (first <= total.interval && total.interval < after) totals.set(total.interval, total);
            this.changed();
            // A week's signatures take seconds, in which the page must not freeze.
            if (index % 8 === 7) await sleep(0);
          }
          answers++;
        });
      }
    }
    this.changed();
  }

  /** Talks to this committee's operators from now on. */
  #seat(committee) {
    if (committee === this.committee) return;
    this.committee = committee;
    const members = committee.terms.members.map(({ name, key, workers }, index) => new Source(workers[0].url, name, index + 1, key));
    // The committee file's addresses may be out of this browser's reach, so the node it came from is kept too.
    const isExtra = this.#entry && members.every((member) => member.url !== this.#entry.url);
    this.members = members;
    this.sources = isExtra ? [...members, new Source(this.#entry.url, this.#entry.name)] : members;
    for (const source of this.sources) this.#watch(source);
  }

  #ranked() {
    return this.sources.toSorted((a, b) => a.rank - b.rank);
  }

  async #watch(source) {
    while (this.sources.includes(source)) {
      try {
        source.status = readStatus(await source.get("/v1/status", 4000));
      } catch (error) {
        [source.status, source.silence] = [null, error.message];
      }
      this.changed();
      await this.#catchUp(source);
      await this.#prove(source);
      const { closesInMs } = progress(this, (this.latest?.interval ?? -1) + 1);
      const isIdle = closesInMs > 3 * POLL_IDLE_MS;
      await sleep(isIdle ? POLL_IDLE_MS : POLL_BUSY_MS);
    }
  }

  /**
   * Fetches what a node says is new, unless another is at it already. Each node is asked from its own loop,
   * so one that stalls or bluffs delays the totals by no more than `HEDGE_MS`.
   */
  async #catchUp(source) {
    const isAhead = () => source.status?.latest > (this.latest?.interval ?? -1);
    if (!isAhead()) return;
    if (source.rank > this.#ranked()[0].rank) await sleep(HEDGE_MS);
    const deadline = performance.now() + HEDGE_MS;
    while (this.#fetching && performance.now() < deadline) await sleep(50);
    if (!isAhead()) return;
    this.#fetching++;
    await this.#fetchPublication(source, source.status.latest);
    this.#fetching--;
  }

  /** Has a node back up its word on its latest interval, which makes it a witness that nothing is newer. */
  async #prove(source) {
    const interval = source.status?.latest;
    if (interval === source.proved && interval >= 0) return;
    let proved = null;
    if (interval >= 0) {
      await this.#ask(source, `totals for interval ${interval}`, async () => {
        await this.#followHandovers(source);
        const answer = await source.get(`/v1/intervals/${interval}/total`);
        if (!answer || !(await this.#canJudge(source, answer.signed?.summary))) throw new Error("it has none");
        demand(verifyTotal(this.committeeChain, null, answer).interval === interval, "they are another interval's");
        proved = interval;
      });
    }
    source.proved = proved;
    if (this.latest) this.#seatNext();
  }

  async #fetchPublication(source, interval) {
    await this.#ask(source, `totals for interval ${interval}`, async () => {
      const answer = await source.get(`/v1/intervals/${interval}`);
      if (!answer || !(await this.#canJudge(source, answer.signed?.summary))) throw new Error("it has none");
      const publication = verifyPublication(this.committeeChain, answer);
      demand(publication.interval === interval, "they are another interval's");
      this.#accept(publication);
    });
  }

  #accept(publication) {
    const { interval } = publication;
    this.publications.set(interval, publication);
    if (this.publications.size > PUBLICATIONS_MAX) this.publications.delete(this.publications.keys().next().value);
    this.#record(publication);
    if (this.latest && interval <= this.latest.interval) return;
    const isFirst = !this.latest;
    this.latest = publication;
    for (const source of this.sources) if (isFirst || source.status) this.#inquire(source, interval, isFirst);
    this.#seatNext();
  }

  /** Operators that leave get no later totals, so waiting for one from them would be waiting for ever. */
  #seatNext() {
    this.#seat(this.committeeChain.at(this.latest.interval + 1));
  }

  /** Asks for the evidence that may have come with an interval. */
  async #inquire(source, interval, isFirst) {
    // Proof of an offence may turn up only after the interval's totals.
    const queries = isFirst ? [""] : [interval - 1, interval].map((about) => `?interval=${about}`);
    for (const query of queries) await this.#fetchEvidence(source, query);
  }

  #record({ interval, districts, system }) {
    for (const total of [system, ...districts]) this.histories.get(total.district)?.set(interval, total);
    for (const history of this.histories.values()) {
      for (const old of history.keys()) if (old <= interval - HISTORY_MAX) history.delete(old);
    }
  }

  /** What was signed before the trusted committee's time can be neither believed nor called false. */
  async #canJudge(source, summary) {
    if (summary?.epoch > this.committeeChain.newest.terms.epoch) await this.#followHandovers(source);
    return !(summary?.epoch < this.committeeChain.trusted.terms.epoch);
  }

  async #followHandovers(source) {
    for (;;) {
      const { newest } = this.committeeChain;
      const handover = await source.get(`/v1/epochs/${newest.terms.epoch + 1}`);
      if (!handover) return;
      if (newest === this.committeeChain.newest) this.committeeChain.extend(handover);
    }
  }

  async #fetchEvidence(source, query) {
    if (source.forgery) return;
    await this.#ask(source, "evidence", async () => {
      const accusations = (await source.get(`/v1/evidence${query}`)) ?? [];
      // Only the trusted committee's first interval, which is not known, would tell older evidence from false.
      const mayBeOlder = this.committeeChain.trusted.terms.epoch > 0;
      for (const { kind, interval, accused, proof } of accusations.slice(-OFFENCES_MAX)) {
        if (kind === "two_readings" || this.offences.has(`${interval} ${kind} ${accused}`)) continue;
        try {
          const offence = verifyEvidence(this.committeeChain, proof);
          const key = `${offence.interval} ${offence.kind} operator ${offence.operator}`;
          this.offences.set(key, { ...offence, source, committee: this.committeeChain.at(offence.interval) });
        } catch (error) {
          if (!mayBeOlder) throw error;
        }
        if (this.offences.size > OFFENCES_MAX) this.offences.delete(this.offences.keys().next().value);
        await sleep(0);
      }
    });
  }

  /** A failure moves the node down the order, and a lie is put on show. */
  async #ask(source, subject, work) {
    try {
      await work();
    } catch (error) {
      if (source.blame(error)) source.forgery = { subject, reason: error.message, dismissed: source.forgery?.dismissed };
    }
    this.changed();
  }
}
