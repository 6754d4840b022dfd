// Turns what a node says into totals. Nothing else makes one, so whatever the page shows has passed here.

import { demand, i64, list, option, record, string, u32, u64, word } from "./borsh.js";
import { demandAllowed, demandAllowedAlone } from "./cover.js";
import { Hash, climb, hasher, merkleRoot } from "./crypto.js";

const status = word("published", "refused");
const Published = record({ status, wh: i64, blinding: Hash });
const Refused = record({ status, reason: word("too_few_meters", "low_coverage", "disowned") });
const Statement = record({
  district: option(string),
  outcome: { write: (out, outcome) => (outcome?.status === "refused" ? Refused : Published).write(out, outcome) },
  counted: u64,
  enrolled: u64,
  list: list(record({ count: u32, root: Hash })),
});

const hashStatement = hasher("statement", Statement);

const NOT_SIGNED = "its figures are not the ones that were signed";
/** No district's name is longer, and no list has more parts. */
const LENGTH_MAX = 256;

/** All of one interval's totals. */
export function verifyPublication(committeeChain, { signed, statements }) {
  const committee = committeeChain.at(signed?.summary?.interval);
  const signers = committee.signers(signed);
  const { interval, root, statements: count } = signed.summary;
  demand(Array.isArray(statements) && statements.length === count && count > 0, NOT_SIGNED);
  demand(merkleRoot(statements.map(leaf)) === root, NOT_SIGNED);
  const totals = statements.map((statement) => flatten(interval, statement));
  demandAllowed(committee.terms, totals.slice(0, -1), totals.at(-1));
  return { interval, committee, signers, districts: totals.slice(0, -1), system: totals.at(-1) };
}

/** One district's total, or with `null` the system's. */
export function verifyTotal(committeeChain, district, { statement, position, path, signed }) {
  committeeChain.at(signed?.summary?.interval).signers(signed);
  const { interval, root, statements: count } = signed.summary;
  demand(climb(leaf(statement), position, count, path) === root, NOT_SIGNED);
  demand(statement.district === district, "it is another district's total");
  const total = flatten(interval, statement);
  demandAllowedAlone(committeeChain.at(interval).terms, total);
  return total;
}

function leaf(statement) {
  // Hashing a name of megabytes would freeze the page.
  demand(!(statement?.district?.length > LENGTH_MAX || statement?.list?.length > LENGTH_MAX), NOT_SIGNED);
  return hashStatement(statement);
}

function flatten(interval, { district, outcome, counted, enrolled }) {
  return { interval, district, wh: outcome.wh ?? null, refusal: outcome.reason ?? null, counted, enrolled };
}
