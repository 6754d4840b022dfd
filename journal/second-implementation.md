# A second implementation, from the documents alone

**Current.** What it says of vouched meters and consents is of a design that was [removed](one-count.md).

**Problem.** "Anyone can verify a total" is only true if someone can do it without the Rust source. Code that checks
itself cannot show that: a field hashed in the wrong order passes every test. So the Python package was written from
`docs/`, the vectors and a running committee, without opening a Rust file.

**Result.** Every byte format that it needs was right. Its first run verified and audited a live committee, and it
matched the vectors with no change. What was missing was meaning: what a reader must do around the bytes.

## What the documents did not say

All of these are in them now.

| gap | how it was settled |
|---|---|
| Whether an interval's energy flows before its close or after. A wrong guess moves every row by 15 minutes, and still verifies | a live row: interval 1 ends at `first_close_ms + interval_ms` |
| That only a row's figures have a proof. Its times must come from the schedule, and a row can be left out | reasoning; a test drops a row, and another changes a row's times |
| That a verifier must compare the interval and district with its question | reasoning; tests replay true answers to other questions |
| How to verify a `Handover`. The rules were written for an `Adoption`, whose chain a reader does not have | `amendments.json` |
| That "the committee file that you trust" changes with the interval, and that one must look for a handover before believing a total | reasoning: else a retired committee's leaked keys sign today's totals |
| Which epoch's file `/v1/committee` gives | a live handover: the current one. A pinned fingerprint then stops matching, and no request gives epoch 0's file |
| That `/v1/epochs/{e}` exists, in the API's table | the wire format had it |
| That a district has exactly `K` parts, and a listed report `f + 1` commitments, as steps of the audit | implied elsewhere; both are checked |
| Whether a worker serves all totals or only its slice's | a live committee with two workers: all |
| The fingerprint's text form, and the status for an unknown district | the vectors; a live node: 404 |

The reason for which the system is refused was missing too, and was added while the package was being written. One
statement was found untrue: for reports too old to be kept, a node answered 404 "ask later", not 410.

## Version 2: stubs, vouched meters and stale answers

The package followed these changes in the same way, from the documents and vectors. Every new format matched at the first
run: the stub, the roster, adoptions, consents, and the rule's cases.

- **Reading the old rules as an attacker** found two ways for the utility to shrink a size alone: empty a district so that it
  is dropped, or push it past the limit of 8,192. Sizes come from the whole history, never from the last roster, which closes both.
- **The audit no longer downloads the signed roster.** It derives one from the first roster and the amendments, and compares
  digests. The first roster's length is signed nowhere, so the bound on that download is the sizes plus all released meters.
- **An audit needs the first committee,** whose fingerprint starts the chain of amendments. A reader with a later file walks back by
  each file's `previous`, which needs no trust.
- **A range in the past does not ask what is latest.** It used to, and the range was cut at the answer. Failing closed would then
  have made all history unreadable during an outage. Now a range that is wholly overdue is fetched by number, and a missing
  interval is a gap.
- **A wrong guess:** the check that the epoch is certain first ran on every verified answer. An operator could then abort a good
  read by adding a later row that nobody had asked for. It now runs on the intervals that were asked for.
- **Totals that break the rule raise `Invalid`, not `Unavailable`.** A quorum signed them, so another operator has nothing
  better, and `allow_gaps` must not hide them.

**Tried by hand, once:** seven real nodes behind TLS, through three roster changes (one of them a move), a consent and a
handover. Python derived the same roster as the committee, and passed the audit on both sides of the handover. From the
second epoch's file alone it passed the later one too.

## Libraries

| for | tried | outcome |
|---|---|---|
| ristretto255 | PyNaCl | has no bindings for it |
| | pyristretto | no wheel to install |
| | pysodium | not run: it needs libsodium on the system, so `pip install` would not be enough |
| | rbcl | chosen; it brings its own libsodium |
| Ed25519 | PyNaCl | libsodium's rules are the strict ones |
| parsing | pydantic | every number is in its range before it is encoded |

rbcl has three traps, and `group.py` guards each. It accepts a point with the top bit set, which RFC 9496 refuses, so
the two implementations could have disagreed about one signature. Adding an invalid point gives the identity and no
error, so points have a type that only decoding makes. And each import leaves a 2.8 MB file in the temporary folder.

## Choices

**The unsigned tables are never read.** `/v1/totals` would be one request for a whole range, but it is one operator's
word. One district comes from `/v1/signed-totals`, 500 intervals a request; all districts take a request an interval.

**`next` is not followed.** A liar would choose where it leads. The client works out the intervals from the schedule
and asks for those it lacks, which also shows when one was left out. A gap raises by default, since a day's sum with an
interval missing looks like any other.

**A wrong guess in a test.** It had all seven operators damage "the first report", and expected the audit to fail. It
passed. Operators serve reports in different orders, so each damaged another one, and the client rightly took the good
copies from the rest. The test now sorts them first.

**Tried by hand, once:** four real nodes behind TLS, a second ceremony, and an amendment that Python encoded and signed.
A client that held only the first file read 12 intervals across the handover. The tests' handovers are in memory.

**Measured** (CPU time, one run, busy machine) on a live committee with 10,000 meters, 400 districts and two workers:
the latest 401 totals in 46 ms, and the audit of 9,976 reports in 1.5 s. At that rate two million would take five
minutes; that was not run. The package does not batch signatures, since its job is to be easy to check.
