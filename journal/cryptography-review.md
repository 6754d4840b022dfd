# A second reading of the cryptography

**A record** of a review from within the project. It covers the code of that time, and is no audit.

Someone who wrote none of the code read it as an attacker, starting from the promises and the docs. This is a review from
within the project, of one sitting. **No outside audit has been done.**

It found no wrong answer in the arithmetic, no input on which two engines disagree, no way to forge, and no way for two
operators to get a share or a total over fewer than 50 meters. What it did find is mostly about *erasing* secrets. No
format changed.

## What was read

All of `curve`, `crypto` and `ceremony`. In `protocol`, all that is hashed or signed. The meter's dealer, key file, outbox and
tracker. In `aggregator`, everything that touches a share, from the jobs to the opening. In `node`, the pad cache, erasure,
links, votes and amendments. The audit's checks, the client's following of epochs, and the page's verifier.

Not read: the aggregator's lanes and closing, the node's store, TLS, most of the Python client, and the insides of
dalek, fiat-crypto, Merlin, HPKE and Commonware.

## Fixed

Each has a test. Those of 1, 3 and 4 were seen to fail before the fix. The test of 2 proves nothing when run as root.

| | severity | finding | fix |
|---|---|---|---|
| 1 | medium | Only `ceremony finish --dir` erased `ceremony.key`, yet a node serves its epoch without that step. The key and the ceremony's public files give back all of that operator's secrets, so erasing the epoch achieved nothing, and the next ceremony took up the same key. | The folder notes which ceremony key opened an epoch's secrets, and that key goes when the epoch does. |
| 2 | medium | A key file of mode 400 was accepted, but could not be opened to be overwritten, so it was never erased. | Erasing makes it writable first. |
| 3 | medium | Only the systemd unit forbade core dumps. Anywhere else, a crash could write every key and pad to a file that nothing erases. | A process that reads a key file sets its own limit to 0. |
| 4 | low | Secrets in `operator.key` itself were replaced by a rename, which leaves the old blocks. | They are overwritten like the others. |
| 5 | low | Rust accepted a summary with the right committee and the wrong epoch. The wire format and Python refuse it. It takes a quorum to sign one, so the page still does not check. | Refused. |

The docs also claimed too much. "Secrets on the heap are wiped" is untrue of what dalek's batch encoder, the TOML parser and the
pad cache's reader and writer allocate. And the threat model lacked three limits: a meter kept from a handover deals to
retired keys; an operator's signing key outlasts epochs; and restoring many nodes at once can open an interval twice.

## What was checked, and how

**Limb bounds** are now calculated in tests, from the largest value of each limb, so they cover every input. They hold.
The old tests of extreme limbs could not reach AVX2's bounds, as their values came in through five long limbs; the new
ones set all ten short limbs by hand. The calculations restate the formulas, so they must change when those do.

**Exceptional points.** Each element is tried as all four of its points, at four scales. Encodings with `s^2 = 1` or `-1`
are tried in every lane, beside good ones. By hand: the addition is complete, and no top digit can carry, at any width.

**Batches.** Errors planned to cancel in the residue and in the placed sum, or to look like one error at an honest
neighbour, are put across each boundary of the hunt. All verdicts are right, and with weights of 1 these tests fail. A
node's weights come from ChaCha20, seeded by the operating system. Identity keys and zero scalars get the same verdict from
dalek's single check and our batch.

**Engines.** The tests of `crypto` and `protocol` run only on the fastest engine. They were run once on each of the three, so
all give the library's proof bytes, its verdicts, and the same test vectors.

**Timing with AVX-512 IFMA** had never been traced, though it is what most operators will run. `experiments/secret-steps` sets
the trap flag and compares three sets of secrets, with the numbers 0, 21,930 and 65,535:

| work | instructions run | that ran out of order | whose address differed |
|---|---|---|---|
| take a share | 30,774 | 0 | 0 |
| deal | 335,424 | 0 | 0 |
| derive a key and sign | 440,570 | 0 | 0 |
| an operator's pads for one meter | 863,808 | 0 | 0 |
| prove | 4,991,995 | 0 | 0 |
| control: a sum that is known to leak | 721,225 | 9,990 | 148 |

Three samples and one compiler are evidence, not proof: a branch that is almost never taken would not show.

**Domains and nonces,** by reading. Each use of the hash has its own tag, and its parts have fixed lengths or are Borsh. A
mask's nonce covers the keyset, meter, class, interval and reading, so a reading dealt again after a handover or a change
of class shares nothing with the first. A pad covers the meter's number, so enrolling a victim's exchange key gains nothing.

**Releasing shares,** by reading. Shares leave a worker in two messages: a tally to its own lead, and signed sums over the
decided, disjoint sets. The likeliest leak seemed to be a report added twice, or left in the running sums, after a lost
chunk or a recount, since that would release a sum one meter away from the true one. No such path was found.

## Accepted

| severity | what | why |
|---|---|---|
| low | Freed memory can hold an ended epoch's keys and pads. | They are one operator's, and take access to the live process. An allocator that wipes would tax every burst. Restart after an epoch. |
| low | An old pad cache is erased only once the next seat is ready, and a failed attempt waits for the next change or restart. A crash while writing a key file can leave a private temporary file. | Each takes another failure first, and the first two log an error. The last is fixed below. |
| low | The compiler turns eight-lane selections into loads and stores under secret masks. | Their addresses are fixed, and an attacker cannot choose the digits. |
| low | Proofs and signatures are deterministic, so a fault injected into a repeat can reveal the reading or the key. | A retry must be the same bytes, and whoever can do this holds the meter. |
| low | The outbox keeps readings in the clear. | The key beside them opens every report anyway. |
| note | A first roster in binary may hold the identity as a key, for which anyone can sign. | Fixed later: no roster may hold it, and no signature verifies under it. |
| note | An audit does not check range proofs. | Stubs carry only their hashes. A bad proof is counted only if more than two operators lie. |

## A later pass, over the faster verifier and the shared file writer

Another reader took what changed after `c1b2cd5`: the lockstep transcripts, the sum by tails, the generators in the
variable-time sum, the `Outlook`, the refusal of the identity key, `Draft` and its callers, and the Python client's tokens.
It found no wrong verdict, no secret in a variable-time sum, and no new way for a share to leave. Again the faults were in erasing.
Each fix has a test that failed before it.

| | severity | finding | fix |
|---|---|---|---|
| 6 | low | A crash while an epoch's key file was written left all its secrets under a random name, for good. | A draft is named after its file, and goes with its epoch. |
| 7 | low | A pad cache was written into any draft that was already there, and so kept that file's mode, say 644 after a restore. | A draft is always a new file. |
| 8 | low | Signing a ceremony twice, or rebuilding a damaged pad cache, freed the first copy's blocks without overwriting them. | The old copy, and the cache's old draft, are overwritten. |

**Suspicions that came to nothing.**

- *No test had more proofs than one long sum holds.* One now has up to 1,601, of both widths, with bad ones that drop out at
  each stage. It gets the library's verdicts under both outlooks, on all three engines. The fuzzers ran 119,618 cases
  against that library and 75,630 against dalek, with no difference.
- *A damaged cache might reach the assertion on the number of pads.* Every flipped bit and every truncation of a small
  cache gives no pads at all. By reading, a roster gives a meter all its pads or none, and a key file is checked for its number.
- *Amending a roster skips the check for the identity key.* It does, but such an amendment is refused before any vote.
- *A few bad proofs might make long sums ruinous.* These are milliseconds of CPU for a job of 512 proofs, with the bad ones
  evenly spread (AVX-512 IFMA, median of 9, a busy machine). One by one, 512 good proofs take 103.

  | bad proofs | 0 | 1 | 4 | 16 | 64 | 512 |
  |---|---|---|---|---|---|---|
  | `Clean` | 15.8 | 23.5 | 32.3 | 48.3 | 85.1 | 255 |
  | `Hostile` | 17.6 | 18.8 | 22.3 | 38.5 | 75.4 | 243 |

  So one bad proof in 2,048 costs 7.7 ms and long sums save 7.2 on as many, as `Outlook` assumes. A job that is all bad costs
  15 times a good one, and over twice what single checks would. That is accepted: each takes an enrolled meter's signature.

**Not examined:** the insides of the `keccak` crate, and its parallel paths on other processors; instruction traces, which were not run
again; the page's verifier. The Python changes were only read.
