// Who may sign totals: a committee file, and the chain of committees that it has handed over to.

import { demand, encode, list, option, record, string, u32, u64, u8, word } from "./borsh.js";
import { Hash, Signature, hash, isSigned } from "./crypto.js";

const Worker = record({ link_key: Hash, peer_address: string, url: string, upload_url: string });
/** The text of a card leaves it out where the public authorities are meant. */
const Authority = { ...option(Hash), write: (out, value) => option(Hash).write(out, value ?? null) };
const termsWith = (authority) => record({
  version: u8,
  epoch: u32,
  previous: Hash,
  utility: Hash,
  first_roster: Hash,
  notice_intervals: u64,
  meters_min: u32,
  coverage_min_percent: u8,
  coalition_keys: list(Hash),
  schedule: record({ first_close_ms: u64, interval_ms: u64, cutoff_ms: u64, window_ms: u64 }),
  members: list(record({ name: string, key: Hash, authority, workers: list(Worker) })),
});
const Terms = termsWith(Authority);
/** The early form has no field for an authority. */
const EarlyTerms = termsWith({ write() {} });
const CommitteeFile = record({ signatures: list(Signature), terms: Terms });
const Place = record({ sequence: u64, previous: Hash });

/** The text of a file is the same in both forms, so its first signature decides. */
function formOf(file) {
  encode(CommitteeFile, file);
  const [{ members }, [signature]] = [file.terms, file.signatures];
  const mayBeEarly = signature && members.length > 0 && members.every((member) => !member.authority);
  const isEarly = mayBeEarly && isSigned(members[0].key, hash("committee", EarlyTerms, file.terms), signature);
  // After operator 1's key, only the early form may have four bytes that count 1 to 64 workers.
  demand(isEarly ? members[0].workers.length <= 64 : !members[0]?.authority?.startsWith("000000"));
  return isEarly ? EarlyTerms : Terms;
}

export const Summary = record({
  committee: Hash,
  epoch: u32,
  interval: u64,
  roster: Hash,
  amendment: option(Hash),
  statements: u32,
  root: Hash,
});
export const Endorsement = record({ operator: u8, signature: Signature });
export const SignedSummary = record({ summary: Summary, signatures: list(Endorsement) });

/** So many verified summaries are remembered, since every district's history repeats the same ones. */
const REMEMBERED_MAX = 5000;

export class Committee {
  #verified = new Set();

  constructor(file) {
    this.form = formOf(file);
    this.terms = file.terms;
    this.fingerprint = hash("committee", this.form, file.terms);
    const { version, members, schedule } = file.terms;
    this.faults = (members.length - 1) / 3;
    this.quorum = 2 * this.faults + 1;
    demand(version === 3 && [4, 7, 10].includes(members.length) && schedule.interval_ms > 0);
    demand(new Set(members.map((member) => member.key)).size === members.length, "two operators share a key");
    demand(members.every((member) => member.workers.length > 0) && file.signatures.length === members.length);
    const allSigned = file.signatures.every((signature, index) => this.signed(index + 1, this.fingerprint, signature));
    demand(allSigned, "an operator has not signed the committee file");
  }

  signed(operator, digest, signature) {
    const member = this.terms.members[operator - 1];
    return member !== undefined && isSigned(member.key, digest, signature);
  }

  endorsed(summary, { operator, signature }) {
    return summary.committee === this.fingerprint && this.signed(operator, hash("summary", Summary, summary), signature);
  }

  /** Returns the operators who signed, if they are a quorum and every signature holds. */
  signers(signed) {
    const { summary, signatures } = signed ?? {};
    demand(!(signatures?.length > this.terms.members.length), "an operator's signature is repeated");
    const digest = hash("signed summary", SignedSummary, signed);
    const operators = signatures.map((endorsement) => endorsement.operator);
    if (this.#verified.has(digest)) return operators;
    demand(summary.committee === this.fingerprint, "it is signed under another committee");
    demand(summary.epoch === this.terms.epoch, "it names another epoch than its committee's");
    demand(new Set(operators).size === operators.length, "an operator's signature is repeated");
    demand(operators.length >= this.quorum, `it has ${operators.length} signatures, not ${this.quorum}`);
    for (const endorsement of signatures) {
      demand(this.endorsed(summary, endorsement), `operator ${endorsement.operator}'s signature does not hold`);
    }
    if (this.#verified.size >= REMEMBERED_MAX) this.#verified.clear();
    this.#verified.add(digest);
    return operators;
  }
}

/** The trusted committee, and those after it. It may also have earlier ones, whose signatures alone prove nothing. */
export class CommitteeChain {
  constructor(trusted) {
    this.trusted = this.newest = trusted;
    this.epochs = [{ from: 0, committee: trusted }];
  }

  /** The committee in charge of an interval. */
  at(interval) {
    return this.epochs.findLast((epoch) => epoch.from <= interval)?.committee ?? this.trusted;
  }

  get earliest() {
    return this.epochs[0].committee;
  }

  /** Checks that a committee handed over to the earliest, and finds the first interval that was no longer its own. */
  predecessor(committee, handover) {
    const next = new CommitteeChain(committee).successor(handover);
    demand(next.committee.fingerprint === this.earliest.fingerprint, "it hands over to another committee");
    return { committee, until: next.from };
  }

  beginWith({ committee, until }) {
    this.epochs[0].from = until;
    this.epochs.unshift({ from: 0, committee });
  }

  extend(handover) {
    this.epochs.push(this.successor(handover));
    this.newest = this.epochs.at(-1).committee;
  }

  /** The committee that a handover from the newest brings, and its first interval. */
  successor({ place, committee: file, adoption }) {
    const old = this.newest;
    old.signers(adoption);
    const form = formOf(file);
    demand(form === Terms || old.form === EarlyTerms, "it is in an earlier form than the committee before it");
    const Succession = record({ place: Place, kind: word("roster", "committee"), terms: form });
    const digest = hash("amendment", Succession, { place, kind: "committee", terms: file.terms });
    const { amendment, interval } = adoption.summary;
    demand(amendment === digest && this.at(interval) === old, "the committee before did not adopt this one");
    demand(file.terms.previous === old.fingerprint && file.terms.epoch === old.terms.epoch + 1);
    return { from: interval + Number(old.terms.notice_intervals), committee: new Committee(file) };
  }
}
