// Following the committee from one epoch to the next.
//
// Whoever holds retired keys can sign a handover too, to a committee of its own. So one is followed only when more of the
// outgoing operators serve it than can be lying.

import { COMMITTEE_CHARACTERS_MAX, Source } from "./source.js";

export class Succession {
  /** The first interval of a successor that too few confirm. From then on the newest committee is retired all the same. */
  retiredFrom = Infinity;
  /** Set once a handover has been followed on the word of one node that the viewer did not choose to trust. */
  isUnconfirmed = false;
  #committeeChain;
  #entry;
  #isPinned;
  #canvass = null;

  constructor(committeeChain, entry, isPinned) {
    [this.#committeeChain, this.#entry, this.#isPinned] = [committeeChain, entry, isPinned];
  }

  /** Returns once this node knows of no later committee than the page does. */
  async follow(source) {
    for (;;) {
      const { newest } = this.#committeeChain;
      const handover = await handoverFrom(source, newest);
      if (!handover) return;
      if (newest !== this.#committeeChain.newest) continue;
      const { from } = this.#committeeChain.successor(handover);
      const isEntry = source.url === this.#entry?.url;
      // A page that is not pinned has its first committee on that node's word too.
      if (isEntry && !this.#isPinned) {
        this.#extend(handover);
        continue;
      }
      this.#canvass ??= this.#askOperators(newest).finally(() => (this.#canvass = null));
      const answered = await this.#canvass;
      if (newest !== this.#committeeChain.newest) continue;
      if (isEntry && answered <= newest.faults) {
        // The committee's addresses are out of this browser's reach. Totals are then shown, and are never live.
        this.isUnconfirmed = true;
        this.#extend(handover);
        continue;
      }
      this.retiredFrom = Math.min(this.retiredFrom, from);
      throw new Error("too few operators confirm its handover");
    }
  }

  /** Follows the handover that enough of these operators serve. If there is none, returns how many answered. */
  #askOperators(committee) {
    return new Promise((resolve) => {
      const witnesses = new Map();
      const ask = async ({ workers }) => {
        const handover = await handoverFrom(new Source(workers[0].url), committee);
        if (!handover || committee !== this.#committeeChain.newest) return;
        const next = this.#committeeChain.successor(handover);
        const key = `${next.committee.fingerprint} ${next.from}`;
        witnesses.set(key, (witnesses.get(key) ?? 0) + 1);
        if (witnesses.get(key) <= committee.faults) return;
        this.#extend(handover);
        resolve(Infinity);
      };
      const count = (outcomes) => outcomes.filter(({ status }) => status === "fulfilled").length;
      Promise.allSettled(committee.terms.members.map(ask)).then(count).then(resolve);
    });
  }

  #extend(handover) {
    this.#committeeChain.extend(handover);
    this.retiredFrom = Infinity;
  }
}

function handoverFrom(source, committee) {
  return source.get(`/v1/epochs/${committee.terms.epoch + 1}`, { charactersMax: COMMITTEE_CHARACTERS_MAX });
}
