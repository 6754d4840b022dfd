// Totals from before the trusted committee.
//
// A retired committee's keys may have leaked. So what it signed is believed only once more of today's operators have served
// it than can be lying, and the same goes for when each committee took over.

import { Committee, Summary } from "../proof/committee.js";
import { hash } from "../proof/crypto.js";
import { COMMITTEE_CHARACTERS_MAX } from "./source.js";

const FILE = { charactersMax: COMMITTEE_CHARACTERS_MAX };
/** So many of each operator's summaries are remembered, which is several requests' worth. */
const SERVED_MAX = 5000;

export class Past {
  /** By source, the digests of the summaries that it has served. */
  #served = new WeakMap();
  #feed;
  #search = null;

  constructor(feed) {
    this.#feed = feed;
  }

  /** Notes that a node has served a summary. Returns whether enough have, and the chain has its committee. */
  async isConfirmed(source, summary) {
    const [digest, served] = [hash("summary", Summary, summary), this.#served.get(source) ?? new Set()];
    this.#served.set(source, served.add(digest));
    if (served.size > SERVED_MAX) served.delete(served.values().next().value);
    const { members, committee } = this.#feed;
    if (members.filter((member) => this.#served.get(member)?.has(digest)).length <= committee.faults) return false;
    this.#search ??= this.#goBack().then(() => true, () => false).finally(() => (this.#search = null));
    return this.#search;
  }

  async #goBack() {
    const { committeeChain, members, committee } = this.#feed;
    for (let { epoch } = committeeChain.earliest.terms; epoch > 0; epoch--) {
      const witnesses = new Map();
      const ask = async (member) => {
        const paths = [`/v1/committee?epoch=${epoch - 1}`, `/v1/epochs/${epoch}`];
        const [file, handover] = await Promise.all(paths.map((path) => member.get(path, FILE)));
        const step = committeeChain.predecessor(new Committee(file), handover);
        witnesses.set(step.until, (witnesses.get(step.until) ?? 0) + 1);
        if (witnesses.get(step.until) <= committee.faults) throw new Error("too few operators confirm it so far");
        return step;
      };
      committeeChain.beginWith(await Promise.any(members.map(ask)));
    }
  }
}
