# Auditing two million reports, served by operators who may lie

**Current.** Its sizes and times are from before [stubs](stubs.md) and [the faster verifier](verifier.md).

**Problem.** An audit of 2 million meters should take 15 s on 8 cores. The reports are 524 MB even without their range
proofs, and they come from an operator who may be one of the liars.

## Whose fault is a bad report?

A report that does not match the list could mean a false total, or just a lying server. If the audit failed on it, any
one operator could make honest totals look false. If it started again elsewhere, each liar would cost a whole pass.

A report's id covers all its bytes, and the signed list names the id. So the audit looks each report up first. One
that is not listed is the server's fault, and is passed over. One that is listed is the committee's, and anything
wrong with it is a finding. A flag for each entry makes a repeat harmless, so the next operator's stream only fills the
gaps, and the same code reads a bundle. Reports need no order, which spares the node a sort of its spool.

A report that nobody shows is a finding only once `f + 1` operators have served theirs without it. Before that it is
"could not audit", since two liars and five operators out of reach look just the same.

**A mistake.** At first the only defence against a slow server was a floor of 128 KB/s, set low for the sake of slow
links. At that rate a liar holds a full audit for 68 minutes. This came from doing the sum, not from a test. Raising
the floor would lock out slow links, so each operator now gets a trial, 3 s for each 32,768 reports, and the slow ones
get their time only if nobody is fast. A liar that stays just inside the trial can still stretch an audit to three
minutes, and an auditor whose own link fails the trial is back at the floor. [That was mended later](bugs/bug-slow-audit.md).

## Cost

100,000 meters from a bundle in memory (`crates/edge/audit/tests/audit/cost.rs`, now in [a patch](../experiments/retired-measurements.patch)). Dev profile, three runs each, on a shared
32-core machine at a load of 11 to 21. The one-thread times were printed in whole seconds.

| signatures in a batch | 1 thread | 8 threads |
|--:|--:|--:|
| 1 | 6 to 7 s | 0.97 to 1 s |
| 64 | 3 s | 0.48 to 0.52 s |
| **512** | 3 s | 0.47 to 0.51 s |
| 2,048 | 2 to 3 s | 0.56 to 0.64 s |

Batching halves the cost, and nearly all of that is had by 64. At 2,048 it is slower on 8 threads, probably because a
run is then only 16 batches. Only `C_0` of the three commitments is decoded, since only it enters a total.

Against seven real nodes with 100,000 meters in 400 districts, `gridsum audit` took 3.0 to 3.2 CPU-seconds, and 1.1 to
1.2 s on 8 threads at a load of 80. A node served its 26 MB of reports in 0.32 to 0.39 s; the download overlaps the
checking.

Twenty times these figures is 62 CPU-seconds, and about 10 s on 8 free cores. **That is an extrapolation:** no audit of
2 million meters was run for this entry. All of it predates the [faster verifier](../docs/cryptography.md#the-arithmetic).

**Left out: range proofs.** They would take the download from 262 to 680 bytes a meter, and cost several times all
the rest. They would catch only a quorum that vouched for a reading outside its class. The docs say so.

## Reference

These details hold for version 0.3. [The manual](../docs/reading.md#auditing) has what a user needs of them.

### Each check

| what | so that nobody can |
|---|---|
| A quorum signed exactly these statements, one for each district of the signed roster | change or drop a total |
| That roster follows from the first one and the adopted amendments, each with its signatures | enrol a meter, move one or shrink a district off the record |
| Each list has the signed root, is in order, and names no meter twice | count a meter twice |
| Each listed meter is enrolled in that district, and served by that worker | invent a meter, or move one |
| Each listed report has the listed id and its meter's signature, for this epoch, interval and class | forge or replay a reading |
| The listed reports' commitments add up to each total | be wrong by even 1 Wh |
| The counts are true, and a total is refused exactly when [the rule](../docs/protocol.md#cover) demands it | expose a small or dark district, or withhold a large one |
| The system's total covers the published districts, and the pool exactly when that may be opened | expose them by subtraction |

A finding names its place:

    Wrong: district "Farms": the listed reports' commitments do not add up to the total of 1831 Wh.
    Wrong: meter 7: the listed report was not signed by the meter.

The first 1,000 are shown. A district whose list or reports are at fault is not added up as well, nor is a system
total that covers it, so one fault does not bury itself in its consequences.

### What it needs

The audit takes one [slice](../docs/scaling.md#several-workers) at a time, and keeps of each only a sum for each district. So its memory follows one worker's meters, however many
workers there are. It keeps the first roster in a temporary file, at 73 bytes a meter, and makes each slice from that. Set `TMPDIR` if the usual folder is small, or is itself memory.

- **Range proofs.** The audit sees each report's stub, of 159 bytes, which has only a hash of the proof and of the
  shares' commitments. That readings are inside their class rests on the five operators who passed each, of whom three are honest.

### Who signed for the roster

Each change of the roster or the committee carries five operators' signatures, and each signature states its ground: the operator's register, its
approval by hand, or the utility's word. The audit verifies them and counts them by ground, and with `--json` lists each under `changes`.

      changes     2 hold; `gridsum history` shows who signed for each
                  7 signature(s) by an operator on its register
                  3 signature(s) by an operator on its own approval

A ground is the operator's own claim, which it cannot later deny. Nodes may keep different sets of five for one change, so an operator that is not shown may have signed too.
These signatures never show that a change was adopted. Only the signed totals that name it do, and the audit demands both.

### Kinds of evidence

| kind | the culprit signed |
|---|---|
| `fork` | two different batches at one place in its lane |
| `bad_sums` | partial sums that do not fit their commitments |
| `two_roots`, `false_root` | two sets of totals for one interval, or another than the published one |
| `two_readings` | as a meter, two reports for one interval |

Evidence does not fail an audit: the totals are right in spite of two liars. An operator that was restored from an old
disk can fork without malice. `--evidence FILE` checks an answer saved from `/v1/evidence`, whatever its intervals,
each by its own interval's committee and roster. There a proof that does not hold is a finding. One about a later interval than the
audited one may rest on keys that the audit does not know, so if it does not hold, the audit stops with exit code 3.

### The threshold for flapping

A *lapse* is an absence from the lists, of any length, between two intervals in which the meter was counted. `--flapping N`
reads the verified lists of the `N` intervals up to the audited one, 96 by default, and names the meters with at least
`3 + N / 16` lapses, or `--lapses`. The text shows the worst five of each district, and `--json` all. Chance names few:

| intervals | lapses to be named | of two million meters that each miss one interval in 200, named |
|--:|--:|--:|
| 8 | 3 | 2 |
| 15 | 3 | 40 |
| 31 | 4 | 15 |
| 96 | 9 | 0 |

Each interval costs a download of 40 bytes a meter, so a day of two million is 7.7 GB. Memory is one interval's list and 16
bytes a meter, however long the range. Nodes keep lists for two days by default. If any in the range cannot be read, the
meters found in the others are named, and the exit code is 3: whoever hides a meter may hide a list too.

### When an operator lies to the auditor

It costs time, and is mentioned in a `note:`. Each piece is verified as it arrives, and what one operator damages,
leaves out or sends too slowly is taken from another. If no other has it, one that cut the audit off is asked up to three times more. That a listed report does not exist becomes a finding only when
three operators have served their reports without it. With fewer it may be the liars' doing, and the exit code is 3.

### The format of a bundle

Version 4 is the 15 bytes `gridsum bundle\n`, the byte 4, and these sections. Each is a `u64` length and that many
bytes, encoded as in [the wire format](../docs/wire-format.md).

| section | holds |
|---|---|
| committee | the first `CommitteeFile` |
| adoptions | a list of `Adoption`, from the first |
| totals | the `Publication` |
| roster | the first roster's file |
| list | for each district, a list of the slice's entries |
| reports, any number of times | [a run](../docs/wire-format.md#report-and-stub) of the slice's stubs, in any order. An empty one ends them. In version 3, which is still read, each begins with a `u32` count |
| evidence | a list of `Evidence` against the slice's meters, and with the first slice against operators |

The last three come once for each slice, in order. The audit goes back to the roster for each, so a bundle must be a file and not a pipe.
