# What the simulator missed

**Current.**

**Problem.** Someone who had not written the simulator planted ten bugs, and it caught five. Plain accidents had also stopped real nodes in ways that no seed had shown:
a clock that was wrong for two seconds, one failed read, a disk that was full for five seconds, and a roster with the most districts. Our own mutants had all been caught,
because we had chosen them knowing the judge. All times here are from a very busy machine.

## Five planted bugs

| bug | why it got past | what catches it now |
|---|---|---|
| A restarted node does not catch up. | It does harm only with an old disk, and such a node counts among the `f`, whom the judge does not blame. | A rule on the order of events: no vote or batch before the statuses of `2f` peers have been delivered. |
| A peer's sums are not checked. | The liar gave wrong sums to a third of its peers, and its true signature to another, so the totals still came. | A theme in which wrong sums come first and the liars sign nothing. |
| `f` ended lanes prove the cutoff. | No liar ended its lane early. | The strategy `end-early`. |
| A lane that passes a meter twice is not frozen. | No promise breaks. The bug only lets a liar cost more. | The strategy `attest-twice`, and a rule that reads from statuses how far such a lane is followed. |
| A batch's signature is not checked. | Every liar signed properly, in its own name. | The strategy `impersonate`. |

Each is now caught within the first 60 seeds. Two needed a judge of conduct and not of outcomes, and two needed liars that are less clever: ours had all been written to find
holes in the protocol, so none tried what one line plainly refuses. The new strategies are not part of `all`, so the lab's existing runs are as they were.

## Accidents

They have seeds of their own. Drawing them among the ordinary faults would have given every recorded seed another meaning, and some of those took 1,500 seeds to find.

**The real links, on simulated TCP.** The simulator had handed messages from worker to worker, and so had never run a handshake, a rate limiter or the dialling. The links now
take any runtime. Commonware's own simulated network has no delays or faults, so we wrote one of about 170 lines. Runs over it still replay exactly.
What it cannot see is the real runtime's choice of clock, since that is the very part that it replaces. A test with real processes covers that.

**A disk as unforgiving as the real runtime.** Ours had refused writes when full, and then forgotten it. The real one can fail at the sync, and refuses that file until the process ends.

| the node | seeds with accidents | failed |
|---|--:|--:|
| with the monotonic clock, before the fixes for disks and long totals | 96 | 25 |
| with those, and the fix below | 900 | 0 |

**Random read errors were not enough.** No seed with only those failed on the old node. The totals are read from disk only once they have left the cache, and forgetting them matters only once the
interval's logs are gone too. That is now staged, as `unreadable_archives`.

**One new bug.** In one of the 96, every node started with an empty disk while its clock was 15 minutes behind. An empty disk cannot contradict an early clock, so they believed it, took the
correction for a jump, and opened no round. We considered treating every step before the first interval as a start does. But then a jump an hour past that interval would be believed after two
minutes and not fifteen. So a time that was trusted before the first interval now gives way only to a clock that a start would believe at once.

**Under load,** three honest operators each have an accident for 5 s, beside two liars. With 1,000 simulated meters standing for two million, the close took:

| liars | accidents early in the burst, one narrow link | accidents across the cutoff |
|---|--:|--:|
| none | 0.3 s | 7.4 s |
| `phantom` | 4.4 s | 24.8 s |
| `stall` | 2.0 s | 13.9 s |
| `shun` | 1.6 s | 19.3 s |
| `ambush` | 7.7 s | 18.8 s |
| `smuggle` | 2.0 s | 18.9 s |

Those figures are from before the timeouts of the vote were changed.

## cargo-mutants

It made about 1,500 small changes to the aggregator, and 36 to the rule for cover. Against the tests as they were we ran 757 of the aggregator's: 519 were caught, 107 did not compile, and **131 went unnoticed.**
The simulator or the node's tests would have noticed many of those, but take minutes for each. Some were on the path of a promise:

- A restarted round could ignore the decision in its log, or a peer's word that there was one.
- The last passes could follow the `end` in a lane that was nearly as long as allowed.
- A report on the list could be called `late`, and a recovering operator could answer.
- `2 * f` could become `2 + f`, since every test had seven operators.

We then wrote tests for each part by itself, and ran the rest against those. The synchronizer had had none that did not need a whole committee.

| at the end | mutants | caught | do not compile | have a reason |
|---|--:|--:|--:|--:|
| the aggregator | 1,523 | 1,270 | 218 | 35 |
| the rule for cover | 36 | 34 | 2 | 0 |

The aggregator's figures add up four passes, each over what the earlier ones had left, while the code was changing. No survivor was a bug in the code as it stood.

**What cost time.** The copies that cargo-mutants makes lose their files' times, so each job built every dependency again. The script makes its own copies. A build without optimisation takes 2 s, and a
survivor costs the whole suite, 32 s. So tests of single parts, which run first and take 0.2 s together, also make the run faster.
