# Seeds, mutants and fuzzers on the final build

**A record.** Only the formal model had been run since cc2582cd. These runs are of 85757a8f, on six cores in half an hour. They found two bugs, which are open: [one in the meter](bugs/bug-last-resort-spins.md), and [one in the simulator](bugs/bug-simulator-inherits-no-time.md).

## The simulator

**Of 10,300 fresh seeds, 7 failed.** Each range began 520,000,000 into its billion. They took 90 core-minutes in a release build.

| billion | 0 | 1 | 2 | 3 | 4 | 7 | 8 | 9 | 11 | 12 | 23 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| seeds | 3,000 | 400 | 700 | 700 | 600 | 700 | 600 | 700 | 600 | 600 | 400 |
| failed | 0 | 0 | **7** | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| further seeds with disowned meters, of which none failed | 500 | 100 | 100 | 100 | 50 | 100 | 100 | 100 | 50 | 50 | 50 |

To time them, ten seeds from 410,000,000 were played in 13 ranges on 968bdc65. None failed.

## The mutants

**All 84 are caught,** 67 by their recorded seeds and 17 by tests. They have 107 edits. Two had needed new seeds: `timeouts-leap`, which 5 of 30 seeds catch, and `a-response-amplifies`, which 3 do.

An internal review read the two that had been mended, and upheld both. `share-in-a-reply` still appends the server's own share, and `privacy` catches it. `passes-spare-the-proof` still skips only the proof, and checks the commitments. No mutant has been added for custody, clues or the anchor's recovery.

## The fuzzers

No target found a fault in the product. Each had only one to two core-minutes.

| target | inputs | target | inputs |
|---|--:|---|--:|
| `backup` | 3,305,443 | `published` | 450,017 |
| `billing` | 4,919,568 | `range_proof` | 24,799 |
| `curve` | 97,271 | `relay` | 275,131 |
| `datagrams` | 3,496,730 | `round` | 6,478 |
| `disk` | 945,501 | `telegrams` | 2,703,622 |
| `envelopes` | 8,965,573 | `uploads` | 4,627,079 |
| `files` | 243,033 | the firmware's `calls` | 16,235 |

`datagrams` first failed on a new assertion, which forbade skipping a mailbox's over-long part. That is by design. It now demands the bound and a round trip, and the figure is of the run after that. Nobody else has reviewed that change.

| new since cc2582cd | what reached it | what does now |
|---|---|---|
| custody's notes | `relay`, but no seed had one for a meter | `datagrams` too, with good tags |
| joined and fresh times | nothing that verified them | `datagrams` |
| clues | nothing that decoded with one | `curve`, with right and wrong ones, and `disk` |
| mailboxes | nothing | `datagrams`, and both calls in the firmware's |
| a backup's format 2 | nothing | `backup`: only an unchanged file may open |

The firmware's target forged answers with version 2, where datagrams have 4, so none of them reached a decoder. That is mended.

**No fuzzer holds the sender to its budget.** The meter's test `sender.rs` does, with random servers. Of 500 fresh lives from seed 520,000, one [never rested](bugs/bug-last-resort-spins.md), and none overspent.
The test `overlaps.rs` was played by accident on 20 seeds from there. It failed its guard that over half as many statements as lives be exact, with 8. In 200 lives, which include those, 134 were. None was wrong.

**CI now compiles the mutants and the fuzzers.** From four cores we guessed that to add under a minute on 32. It adds 112 s to a cold run, 29 and 83, since they run in turn on the longest path. Running the second beside the other lints is yet to be tried.

## The formal model

| changed since cc2582cd | covered |
|---|---|
| Custody | Now, by `custody_is_listed` and four weakenings. No tags are replayed. |
| A lost report's rivals are fetched again, and no liar can put off a loss. | The model already assumed both. No replay checks that the code comes to rest. |
| Reports that are sent unasked, forwards that go last, one scheduler, and an upload's whole reports | Yes for safety, since the model allows any order and delay. |
| Clues | No. They fall under its assumption on cryptography. |
| The anchor keeps batches and votes, and recovers a lost log. | No. |
| Probation, and the wait for four peers' clocks | No. It has no clock. |
| Disowned meters in further batches, and the register's snapshots and grounds | No. |
| A meter's budget and dating | No. |

**Five tags do not always mean that a reading counts.** They do if no honest operator loses the report, and each tag that an ack brought was given before any honest lane ended. An ack can come later, from an operator that fetched the report after the cutoff.
`TagOfALateAck` finds such a run, in which the report is left out. The tag then comes after the cutoff, when another copy would add nothing either, so the meter's rule stands.

One more invariant made an old obligation too hard in one run of two. It, and another that was near the limit, now name their premises. CI's run on 85757a8f passed all 143 checks.

## Not run

Long runs of the fuzzers, `scripts/mutation-test`, and seeds with `--anchors`. The fuzzers were started without `scripts/fuzz`, with its flags, and their first inputs were made an hour earlier. No fuzzer reaches the gateway's HTTP for mailboxes, or what a restore does with a genuine backup.
