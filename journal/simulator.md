# A simulator that runs the real node, and what it found

**Current.** [A later entry](what-the-simulator-missed.md) adds the real links and accidents. The "door" and the doubling timeouts of its bugs are gone.

**Problem.** Runs on real processes take many seconds each and cannot be repeated exactly, while the protocol's traps
need several coincidences at once. We wanted 100,000 runs of the production code, each replayable from a seed.

## Choices

**Whole workers, not just the state machine.** Driving `Round` alone would have been simpler and faster. It was not
built, because it leaves out the engine, the journals, catch-up and pruning. Three of the first four bugs below were there.

**Our own disk and network under Commonware's deterministic runtime.** That runtime has one disk for all its tasks and
crashes them all together, and we need one node to lose power while its peers run. So each process gets a wrapper
context with its own disk, clock offset and freeze switch.

**Real cryptography, made once.** Stubs would have hidden bad shares and the privacy check. Keys, pads and reports are
shared by all seeds instead, and most intervals have under 15 meters. 3,000 seeds took 732 CPU-seconds, or 0.24 each,
for 51,070 simulated seconds and 28.6 million messages (dev profile, a busy machine with AVX-512). The tests, with 300
seeds, took 35 s on two of its cores.

**Judging more strictly than a meter can.** A receipt needs five acks, so waiting for one misses every case in which
the liars merely did not bother to sign. The judge treats `f + 1` honest acks, or one honest rejection, as binding.

**Staged themes beside chance.** The first version drew everything at random and passed 1,500 seeds on a node that had at least
three of the bugs below. Two of them were then found by reading the code, and shown by staging them. We did not measure
how many planted mutants chance alone would catch.

**All mutants in one build.** Rebuilding after a change to the aggregator took about 75 s, which for 22 patches is
half an hour. Each is instead a search and replace behind a switch, in a scratch copy. That also gives a control for
free: the same program, with the switch off, must pass the same seed.

## Bugs found

Each is fixed, and is planted again in `tests/mutants.toml` with a seed that shows it.

1. **An on-time reading could be dropped (P10).** A node that had just fetched a report from a peer passed over the
   meter's own copy, so the report was not marked as due, and the lane could end before it was judged. A liar who hears
   a report early can arrange this. Found by reading; staged, it failed 4 of 1,500 seeds. Now whatever is spooled while
   the door is open is due.
2. **A blackout could lose published totals.** A totals file that a power cut had torn counted as saved. The round
   worked the totals out again and they were ignored; then its ledger was removed. If that happened at every node, the
   interval was run afresh and honest nodes forked their lanes. Found by reading; 4 of 1,500 seeds. The simulator had
   hidden it, since its reader fetched every total at once and so exposed the damage in time. Now a start reads the
   files of every unfinished interval, and some seeds leave a restarted node unread for 13 s.
3. **The engine's timeouts leapt from 0.5 s to 32 s.** After a round of failed views the engine is restarted with
   doubled timeouts. Its journal then replayed those failures, they were counted again, and it doubled six times in a
   row. With 400 ms links and one stalling leader the deadline passed. Found by chance, in 1 of 3,000 seeds. Now the
   view's number says how often to double.
4. **Pruning could take a live ledger.** It spared open rounds, but not one that was waiting to be opened again, here
   for its roster after a restart. That round then began with an empty ledger and forked an honest lane. Found by chance,
   in 1 of 1,000 seeds, with reports kept for one interval. Now pruning spares every round that is or will be open.

The first 65,000 seeds of the long run, at `6574ae2`, failed four times, for two more reasons. Some 20,000 seeds before it had shown neither.

5. **A meter could wait for ever.** To stop liars choosing the reason for a rejection, a meter waited until enough operators gave the same
   reason, or until a quorum had rejected. But an honest operator whose seal is not chosen may have acked, and has no more to say. With the
   liars silent and the honest reasons mixed, neither came. 3 seeds. Now a quorum of answers of any kind is enough.
6. **An auditor could be served too few reports.** A listed report that the disk lost after it was summed was left out, and the rest served
   as if they were all. The audit would have noticed, but an honest node would have looked like a liar. 1 seed. Now it says that it lacks them.

Before admission went by tickets, seeds 0 to 99,999 passed at `054bbf5`, and 1,000,000 to 1,099,999 at `93c2aa3`.
[What came after](attacking-admission.md) has a page of its own.

## Handovers

The simulator had a change of roster, but no handover and no `filibuster`. Those ran only on real processes, a few runs at a time.

**A range of seeds, not one more theme.** A theme is drawn by weight, so another would have changed what many seeds mean, and `tests/mutants.toml` records
over fifty. A flag would have made a seed alone too little to replay a run. So the seeds from 1,000,000,000 draw from their own themes.

**Meters change committee at a fixed interval.** Reports are made once for all seeds, before the run knows when its handover will be adopted. Having them follow the
real boundary would mean making them during the run. We kept the fixed one, and so also test reports to the wrong committee.
That has one artefact: a meter can address a committee before its time, and if its datagrams are lost until the round is over, it gets verdicts that it cannot verify. 2 of the first 250 seeds
failed so. No real meter can be early, so the judge owes that one no answer. It still must not be counted.

**A notice of three intervals.** With the usual twelve, most of a run only passes the time, and no fault is long enough to reach the
rule that a node opens no interval beyond the notice.

The first 1,000 seeds found two bugs:

7. **A blackout at the end of an epoch could lose its last list and reports.** An ended epoch's unfinished rounds were dropped, so that they could not keep its secrets
   alive. But that also hit a node that restarted with the last totals on disk, or fetched them at once, before it had saved the list. It erased
   its secrets 0.4 s after starting, and never served that interval's reports to auditors. In seed 1,000,000,005 five of seven nodes took the list from a peer. Had the
   cut come before any node saved it, there could have been signed totals and no list. 2 of 250 seeds. Now a node reopens such rounds for 30 s after it starts.
8. **Two liars and two rival committees could hold an interval's totals past the deadline (P6).** Each leader left its amendment out of every other proposal
   *of its own*, and in odd intervals began with two that had it. So fourteen views could fail in a row, with the timeouts doubling after each seven. Seed 1,000,000,957 closed
   51 s after the cutoff. In 1,000,000,602 a restart also set the leaders' counts back, and the interval was undecided after 86 s. 2 of 1,000 seeds. Now the
   view's number decides, so an honest leader proposes without the amendment by view `2f + 3`, and a restart changes nothing. The slowest intervals of those two runs now take 4.1 s and 2.3 s.

Three more of those seeds adopted a rival, and the plan was at fault. A `filibuster` that leads votes for its own proposal, which with two honest backers of four operators is a true quorum.
Now, of four, no rival is backed by both of the operators that such a proposal goes to.

**Since fixed, by [certificates](certified-changes.md).** Of 2,000 fresh seeds after those fixes, 1,000,001,602 failed `liveness`. All totals came within 4 s of their cutoffs, but with two filibusters and two
rivals the approved handover waited from interval 4 to 16. The likely cause is that each leader takes turns among the committees that it alone believes to have the votes, and that
only the first view or two may carry one before a proposal without any is decided. The fix for bug 8 leaves fewer such views. Taking turns by interval among all waiting committees, in
an order that every leader shares, might bound the wait. We have not tried it, nor shown that the present wait has a bound.

## Wrong guesses

- We took the runtime's determinism for granted, and the replay test passed. It failed once two tasks waited on one
  Tokio `watch` channel, which wakes its receivers in a random order. The simulator now sorts each step's wake-ups.
- A planted bug was once "caught" for the wrong reason: the plant broke roster changes altogether. Each mutant lists
  the rules that count, and that one's list was too generous.
- Corruption first chose files evenly, and mostly hit tiny markers. It now goes by the root of their size.
- We expected corruption to reach the ledger's own repair code. No seed has: the journal beneath it seems to cut
  itself off at a bad page first, without an error.

## What 6,000 seeds reached

This is a record of an earlier build.

Seeds 2,000,000 to 2,005,999 all pass. They took 278 s on 12 threads of a busy machine. Of those, 3,119 had four operators,
2,705 seven and 176 ten, and 1,220 had three workers.

| reached | times |
|---|--:|
| a datagram lost / duplicated / replayed | 156,645 / 209,152 / 176,640 |
| a reading owed as on time | 111,746 |
| the same, from a meter that also sent junk | 2,358 |
| a copy that came by the cutoff and was read over 200 ms after it | 4,896 |
| a report that was late everywhere | 10,082 |
| a fork seen | 42,509 |
| a meter's conflict seen | 17,148 |
| a report fetched | 141,721 |
| a change of leader | 28,975 |
| totals taken from a peer | 36,683 |
| a power cut / a wipe / a rollback | 4,537 / 832 / 907 |
| sums checked for privacy | 6,520 |

Seeds 1,000,000,000 to 1,000,000,999 all pass too, 330 of them with the `filibuster`. They published 2,230 intervals under the second
committee, 244 of those with opened sums, and 14,090 of their reports went to a committee that was not in charge.
Of the next 2,000 seeds, one failed: in 1,000,001,602 the handover was [adopted too late](simulator.md#handovers). All that was before changes needed
[certificates](certified-changes.md). Since then, seeds 1,000,001,500 to 1,000,001,699 have been played, and pass.

Two classic mistakes cannot be made here as they are usually put, so `tests/mutants.toml` has their nearest kin. There is no
"`fail` for a corrupt copy", because an id covers every byte of a report and a damaged one is another report. There
is no "`fail` for an unknown roster", because a round cannot be opened without its roster.

## The model of load

The workers, the engine and the liars are the real ones, but each simulated meter stands for 64 real ones. Whatever grows with the meters costs that much more, and the
aggregator's two sizes are cut to match. The liars lead the first two views.
The limit on [batches that travel whole near the cutoff](../docs/protocol.md#compact-batches) is cut only in the tests that ask for it. In a seed all batches are under it, so a test plays 210 seeds again with that limit at zero.

| what is modelled | how |
|---|---|
| a node's inbound link | Busy connections share it equally. Uploads wait for it. Datagrams are dropped beyond 100 ms of queue, and sent again on CoAP's timers. |
| accidents | In some trials, three honest operators have one each for 5 s of the burst: a clock a day ahead, reads that fail, and a full disk that costs a restart. |
| delay | 25 ms each way, and 5 ms for a sync. One honest operator can be farther away, from the start or from some moment, or have a slower disk. |
| awkward senders | In some tests, a tenth of the meters send to that operator alone or sign another reading for it, or two sevenths leave it out. For the second of these, tags are cut until they mislead as often as real ones. |
| verifying | 6 µs of the node for each report from a meter |
| the round's thread | 60 µs for a batch and 0.2 µs for an entry, of which each peer may use a sixth |

It leaves out outbound links, TCP's losses and timeouts, answers to meters, and the work of serving and checking fetched reports. Small batches weigh more than
they should. So it compares designs, and [measurements on real machines](../docs/performance.md) decide. [The journal](one-scheduler.md) has its results.
