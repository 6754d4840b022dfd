// Evidence against an operator. Anyone can accuse, so the page shows only what it has checked.

import { bytesToNumberLE, hexToBytes, ristretto255, ristretto255_hasher } from "../../vendor/crypto.js";
import { decode, demand, list, record, u16, u32, u64, u8 } from "./borsh.js";
import { Endorsement, SignedSummary, Summary } from "./committee.js";
import { Hash, Signature, hash, tagged } from "./crypto.js";

const batch = {
  scope: record({ committee: Hash, roster: Hash, interval: u64, slice: u16 }),
  author: u8,
  previous: record({ batches: u32, entries: u32, digest: Hash }),
  body: Hash,
};
const Link = record({ ...batch, signature: Signature });
const Basis = record({ committee: Hash, interval: u64, commitments: list(list(Hash)) });
const sums = { operator: u8, basis: Hash, shares: list(record({ value: Hash, blinding: Hash })) };
const Vote = record({ summary: Summary, by: Endorsement });

/** In the order of their tags. Each check returns the interval and the culprit. */
const OFFENCES = [
  ["fork", record({ a: Link, b: Link }), fork],
  ["bad_sums", record({ basis: Basis, partial: record({ ...sums, signature: Signature }) }), badSums],
  ["two_roots", record({ a: Vote, b: Vote }), twoRoots],
  ["false_root", record({ vote: Vote, published: SignedSummary }), falseRoot],
];

const UNPROVEN = "its evidence proves nothing";
/** Bad sums for the most districts that there can be are shorter. */
const PROOF_CHARACTERS_MAX = 3_300_000;

/** Returns `{kind, interval, operator}`, as the proof itself has them. */
export function verifyEvidence(committeeChain, proof) {
  const steps = stepsToVerify(committeeChain, proof);
  for (;;) {
    const { done, value } = steps.next();
    if (done) return value;
  }
}

/** The same as a generator, which yields wherever the page may pause. Sums for every district take seconds. */
export function* stepsToVerify(committeeChain, proof) {
  demand(typeof proof === "string" && proof.length <= PROOF_CHARACTERS_MAX);
  demand(/^[0-9a-f]+$/.test(proof) && proof.length % 2 === 0);
  const bytes = hexToBytes(proof);
  demand(bytes[0] === 3 && bytes[1] < OFFENCES.length);
  const [kind, codec, check] = OFFENCES[bytes[1]];
  const outcome = check(committeeChain, decode(codec, bytes.subarray(2)));
  const [interval, operator] = Array.isArray(outcome) ? outcome : yield* outcome;
  return { kind, interval, operator };
}

function fork(committeeChain, { a, b }) {
  const committee = committeeChain.at(a.scope.interval);
  const signedDigest = ({ signature, ...signed }) => {
    const digest = hash("batch", record(batch), signed);
    demand(signed.scope.committee === committee.fingerprint, UNPROVEN);
    demand(committee.signed(signed.author, digest, signature), UNPROVEN);
    return digest;
  };
  const place = (link) => [...Object.values(link.scope), link.author, link.previous.batches].join();
  demand(place(a) === place(b) && signedDigest(a) !== signedDigest(b), UNPROVEN);
  return [a.scope.interval, a.author];
}

function* badSums(committeeChain, { basis, partial: { signature, ...signed } }) {
  const committee = committeeChain.at(basis.interval);
  demand(basis.commitments.every((points) => points.length <= committee.terms.members.length), UNPROVEN);
  yield;
  demand(basis.committee === committee.fingerprint && signed.basis === hash("basis", Basis, basis), UNPROVEN);
  demand(committee.signed(signed.operator, hash("sums", record(sums), signed), signature), UNPROVEN);
  let allFit = signed.shares.length === basis.commitments.length;
  for (let index = 0; allFit && index < signed.shares.length; index++) {
    if (index % 32 === 0) yield;
    allFit = fits(signed.shares[index], basis.commitments[index], signed.operator);
  }
  demand(!allFit, UNPROVEN);
  return [basis.interval, signed.operator];
}

const BLINDING_BASE = ristretto255_hasher.deriveToCurve(tagged("blinding base", 64).digest());

function fits(share, commitments, operator) {
  const { Point } = ristretto255;
  try {
    const [value, blinding] = [share.value, share.blinding].map((hex) => bytesToNumberLE(hexToBytes(hex)));
    const step = (sum, point) => sum.multiplyUnsafe(BigInt(operator)).add(Point.fromHex(point));
    const committed = Point.BASE.multiplyUnsafe(value).add(BLINDING_BASE.multiplyUnsafe(blinding));
    return commitments.reduceRight(step, Point.ZERO).equals(committed);
  } catch {
    // An invalid scalar or point fits nothing.
    return false;
  }
}

function twoRoots(committeeChain, { a, b }) {
  const committee = committeeChain.at(a.summary.interval);
  demand(a.by.operator === b.by.operator && areRivals(a.summary, b.summary), UNPROVEN);
  demand(committee.endorsed(a.summary, a.by) && committee.endorsed(b.summary, b.by), UNPROVEN);
  return [a.summary.interval, a.by.operator];
}

function falseRoot(committeeChain, { vote: { summary, by }, published }) {
  const committee = committeeChain.at(summary.interval);
  committee.signers(published);
  demand(areRivals(summary, published.summary) && committee.endorsed(summary, by), UNPROVEN);
  return [summary.interval, by.operator];
}

function areRivals(a, b) {
  return a.interval === b.interval && hash("summary", Summary, a) !== hash("summary", Summary, b);
}
