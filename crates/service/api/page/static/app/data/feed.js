// Everything the page knows, kept up to date from all the nodes.
//
// Every node is asked for its status, and whichever has a newer interval is asked for that. One node's event
// stream would be cheaper, but that node could hold totals back and nothing would show it.

import { demand } from "../proof/borsh.js";
import { CommitteeChain } from "../proof/committee.js";
import { verifyPublication, verifyTotal } from "../proof/totals.js";
import { median, progress, readStatus } from "./health.js";
import { Denials, History, UNPUBLISHED, UNVERIFIABLE, range } from "./history.js";
import { inquire } from "./offences.js";
import { Past } from "./past.js";
import { PATIENCE_MS, Source, sleep } from "./source.js";
import { Succession } from "./succession.js";

const POLL_BUSY_MS = 700;
const POLL_IDLE_MS = 5000;
const HEDGE_MS = 1500;
const TOTALS_PER_REQUEST = 700;
/** Whole publications that are kept, which are fewer if they have more than so many totals in all. And districts' histories. */
const [PUBLICATIONS_MAX, TOTALS_KEPT_MAX, HISTORIES_MAX] = [48, 600_000, 20];
/** A publication may always have so many statements. It has room for more only if a quorum has signed their number. */
const STATEMENTS_UNPROVEN = 8193;
/** A long one gets time for each statement: as at 40 Mbit/s before another node is asked too, and as at 2 Mbit/s in all. */
const [HEDGE_STATEMENT_MS, PATIENCE_STATEMENT_MS] = [0.06, 1.2];

export class Feed {
  /** The newest verified publication. */
  latest = null;
  /** Verified publications, by interval. */
  publications = new Map();
  /** Proven offences. */
  offences = new Map();
  /** The committee of the interval that comes next, its operators, and all the nodes to ask. */
  committee = null;
  members = [];
  sources = [];
  /** By district, or null for the system. The last to be used is last. */
  #histories = new Map();
  #entry;
  #past = new Past(this);
  #fetching = 0;
  /** The most that a verified summary has had. */
  #statements = 0;

  constructor({ committee, entry, pin }, changed) {
    this.committeeChain = new CommitteeChain(committee);
    this.succession = new Succession(this.committeeChain, entry, Boolean(pin));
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

  /** The API's `from` and `to` for intervals `start` up to `end`. They are the committee's times, whatever the page shows. */
  times(start, end) {
    const time = (interval) => new Date(this.schedule.first_close_ms + (interval - 1) * this.schedule.interval_ms).toISOString();
    return { from: time(start), to: time(end) };
  }

  /** Fetches an earlier interval's totals. Gives true, or the reason why there are none, or null if neither can be had. */
  async load(interval, isWanted) {
    const denials = new Denials(this);
    let standing = null;
    for (const source of this.#ranked()) {
      if (this.publications.has(interval) || !isWanted()) break;
      let reason = null;
      await this.#ask(source, `totals for interval ${interval}`, async () => (reason = await this.#fetchPublication(source, interval)));
      if (reason && denials.add(source, interval, reason)) standing = reason;
      if (denials.areFinal(interval)) break;
    }
    return this.publications.has(interval) || standing;
  }

  /** What is known of a district's totals, or with null of the system's. */
  history(district) {
    const kept = this.#histories.get(district);
    const history = kept ?? new History(district);
    this.#histories.delete(district);
    this.#histories.set(district, history);
    if (this.#histories.size > HISTORIES_MAX) this.#histories.delete(this.#histories.keys().next().value);
    if (!kept) for (const publication of this.publications.values()) record(publication, history);
    return history;
  }

  /** Asks for the totals that a history lacks from `start` up to `end`, newest first, while they are wanted. */
  async fill(history, start, end, isWanted) {
    for (let top = end; top > start; top -= TOTALS_PER_REQUEST) {
      const [open, denials] = [new Set(range(Math.max(start, top - TOTALS_PER_REQUEST), top)), new Denials(this)];
      for (const source of this.#ranked()) {
        for (const interval of open) if (history.totals.has(interval)) open.delete(interval);
        if (open.size === 0 || !isWanted()) break;
        await this.#ask(source, "history", async () => {
          const unverifiable = await this.#fetchTotals(source, history, Math.min(...open), Math.max(...open) + 1, isWanted);
          for (const interval of isWanted() ? open : []) {
            const reason = unverifiable.has(interval) ? UNVERIFIABLE : UNPUBLISHED;
            if (history.totals.has(interval) || !denials.add(source, interval, reason)) continue;
            history.gaps.set(interval, reason);
            // The next operator may be the one that confirms it.
            if (denials.areFinal(interval)) open.delete(interval);
          }
        });
      }
    }
  }

  /** Adds one node's totals to a history. Returns the intervals whose totals are from before the trusted committee, and not confirmed yet. */
  async #fetchTotals(source, history, start, end, isWanted) {
    const { district } = history;
    const query = new URLSearchParams({ ...this.times(start, end), ...(district !== null && { district }) });
    const answer = await source.get(`/v1/signed-totals?${query}`, this.#roomFor(TOTALS_PER_REQUEST, 6144));
    const unverifiable = new Set();
    for (const [index, { proof }] of (answer?.totals ?? []).slice(-TOTALS_PER_REQUEST).reverse().entries()) {
      if (!isWanted()) break;
      if (!(await this.#canJudge(source, proof.signed.summary))) {
        unverifiable.add(proof.signed.summary.interval);
        continue;
      }
      const total = verifyTotal(this.committeeChain, district, proof);
      if (start <= total.interval && total.interval < end) history.add(total);
      this.changed();
      // A week's signatures take seconds, in which the page must not freeze.
      if (index % 8 === 7) await sleep(0);
    }
    return unverifiable;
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
        source.status = readStatus(await source.get("/v1/status", { patienceMs: 4000 }));
      } catch (error) {
        [source.status, source.silence] = [null, error.message];
      }
      this.changed();
      await this.#catchUp(source);
      await this.#prove(source);
      if (source.status) this.#inquire(source);
      const { closesInMs } = progress(this, (this.latest?.interval ?? -1) + 1);
      const isIdle = closesInMs > 3 * POLL_IDLE_MS;
      await sleep(isIdle ? POLL_IDLE_MS : POLL_BUSY_MS);
    }
  }

  /**
   * Fetches what a node says is new, unless another is at it already. Each node is asked from its own loop,
   * so one that stalls or bluffs delays the totals by no more than `HEDGE_MS`, and the time that a long answer gets.
   */
  async #catchUp(source) {
    const isAhead = () => source.status?.latest > (this.latest?.interval ?? -1);
    if (!isAhead()) return;
    if (source.rank > this.#ranked()[0].rank) await sleep(HEDGE_MS);
    const deadline = performance.now() + HEDGE_MS;
    while (this.#fetching && performance.now() < deadline + HEDGE_STATEMENT_MS * this.#statements) await sleep(50);
    if (!isAhead()) return;
    this.#fetching++;
    const { latest } = source.status;
    await this.#ask(source, `totals for interval ${latest}`, async () => {
      if (await this.#fetchPublication(source, latest)) throw new Error("it has none");
    });
    this.#fetching--;
  }

  /** Has a node back up its word on its latest interval, which makes it a witness that nothing is newer. */
  async #prove(source) {
    const interval = source.status?.latest;
    if (interval === source.proved && interval >= 0) return;
    let proved = null;
    if (interval >= 0) {
      await this.#ask(source, `totals for interval ${interval}`, async () => {
        await this.succession.follow(source);
        const answer = await source.get(`/v1/intervals/${interval}/total`);
        if (!answer || !(await this.#canJudge(source, answer.signed?.summary))) throw new Error("it has none");
        demand(verifyTotal(this.committeeChain, null, answer).interval === interval, "they are another interval's");
        proved = interval;
      });
    }
    source.proved = proved;
    if (this.latest) this.#seatNext();
  }

  /** Returns null, or the node's reason for serving none. */
  async #fetchPublication(source, interval) {
    const { signed } = (await source.get(`/v1/intervals/${interval}/total`)) ?? {};
    if (signed && !(await this.#canJudge(source, signed.summary))) return UNVERIFIABLE;
    if (signed?.summary?.statements > Math.max(this.#statements, STATEMENTS_UNPROVEN)) {
      this.committeeChain.at(signed.summary.interval).signers(signed);
      this.#statements = signed.summary.statements;
    }
    const room = this.#roomFor(Math.max(this.#statements, STATEMENTS_UNPROVEN), 1024);
    const patienceMs = PATIENCE_MS + Math.ceil(PATIENCE_STATEMENT_MS * this.#statements);
    const answer = await source.get(`/v1/intervals/${interval}`, { ...room, patienceMs });
    if (!answer) return UNPUBLISHED;
    if (!(await this.#canJudge(source, answer.signed?.summary))) return UNVERIFIABLE;
    const publication = verifyPublication(this.committeeChain, answer);
    demand(publication.interval === interval, "they are another interval's");
    this.#accept(publication);
    return null;
  }

  #accept(publication) {
    const { interval } = publication;
    this.publications.set(interval, publication);
    const keptMax = Math.min(PUBLICATIONS_MAX, TOTALS_KEPT_MAX / publication.districts.length);
    if (this.publications.size > keptMax) this.publications.delete(this.publications.keys().next().value);
    for (const history of this.#histories.values()) record(publication, history);
    if (this.latest && interval <= this.latest.interval) return;
    const isFirst = !this.latest;
    this.latest = publication;
    for (const source of this.sources) if (isFirst || source.status) this.#inquire(source);
    this.#seatNext();
  }

  /** Operators that leave get no later totals, so waiting for one from them would be waiting for ever. */
  #seatNext() {
    this.#seat(this.committeeChain.at(this.latest.interval + 1));
  }

  /** Asks for the evidence that may have come with the latest totals. A node that fails is asked again at its next poll. */
  async #inquire(source) {
    if (!this.latest || source.inquired === this.latest.interval || source.isInquiring || source.forgery) return;
    source.isInquiring = true;
    await this.#ask(source, "evidence", () => inquire(this, source));
    source.isInquiring = false;
  }

  /** The limit on an answer with so many statements, which each take so much besides their lists. */
  #roomFor(statements, characters) {
    const slices = Math.max(...this.committeeChain.epochs.map(({ committee }) => committee.terms.members[0].workers.length));
    return { charactersMax: statements * (characters + 128 * slices) };
  }

  /** What was signed before the trusted committee's time can be neither believed nor called false, until enough operators serve it. */
  async #canJudge(source, summary) {
    if (summary?.epoch > this.committeeChain.newest.terms.epoch) await this.succession.follow(source);
    return !(summary?.epoch < this.committeeChain.trusted.terms.epoch) || this.#past.isConfirmed(source, summary);
  }

  /** A failure moves the node down the order, and a lie is put on show. */
  async #ask(source, subject, work) {
    try {
      await work();
      source.credit();
    } catch (error) {
      if (source.blame(error)) source.forgery = { subject, reason: error.message, dismissed: source.forgery?.dismissed };
    }
    this.changed();
  }
}

function record({ districts, system }, history) {
  const total = history.district === null ? system : districts.find(({ district }) => district === history.district);
  if (total) history.add(total);
}
