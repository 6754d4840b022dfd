# A proof, and keeping it true of the code

**Current.**

**Problem.** The arguments for saving and closing were a few sentences each, and the simulator tries only the runs that a seed happens to draw. A first model of version 0.2
proved the main claims, and showed seven of those sentences to be incomplete or too strong. But it was dense, nothing ran it, and a model that nobody holds to the code is soon
a proof of something else. Two new rules, [lost reports and forced seals](stalls.md), were about to be added to the part that it describes.

## Choices

**One model, used three ways.** The rules are Python functions whose connectives take either Booleans or Z3's formulas. So the same text is proved, searched for counterexamples and
run beside the real nodes. A specification in TLA+ or Ivy would have needed a second copy or a translator for the replay. We did not try either.

**Weakened rules are subclasses.** The first model had a flag for each inside the rule itself, so that `ack` could not be read without its mistakes. Now each mistake overrides one named condition, in a file of its own.

**The solver is limited by steps, not seconds.** With a timeout, a busy machine would fail a true proof. Each obligation also gets a fresh context, so that its answer does not depend on what the process solved before.

**The replay takes the simulator's runs.** The first attempt traced the aggregator's test bench, with a stand-in engine and no bad shares or forgeries. The simulator has all of those. Three ways to see what its nodes do:

| way | cost in the node | why not, or why |
|---|---|---|
| Read the logs from the simulated disks afterwards. | nothing | They are pruned during a run, and do not say when a node restarted. |
| Trace each step of the model where the code takes it. | a line in a dozen places | A step that is wrong would be traced by the same wrong code. |
| **Show the existing fault hook each action, and how many records a restart replayed.** | two empty methods, two calls and a counter | The write-ahead log already says nearly everything. |

The count of records matters because a crash may or may not keep a write that was never synced. What the log did not give back is taken out of the history. Verdicts are noted where they leave the node,
so one that rested on such a record is refused. Steps that leave no record, such as verifying, are supplied by the replay, and must be allowed like any other.

## What the replay is worth

The simulator's judge sees a bug only in a run where it goes on to break a promise. The model refuses the step. Of the same 40 seeds:

| planted bug | runs that the judge fails | runs that the model refuses |
|---|--:|--:|
| ack after sealing | 5 | 9 |
| seal on four lanes | 1 | 15 |
| seal without settling | 7 | 20 |
| decide on four seals | 1 | 40 |

The model allows all 300 runs of the real code. Counted for each meter, they have 30,437 passes, 25,139 acks, 10,902 restarts, 442 forced seals that would otherwise have waited, and 11 declared losses. It found no bug in the code.

## What the new rules cost

The model allows a forced seal at any moment, and a loss of any stored report. Saved reports still count and rejected ones never do, with no new condition. [The table of claims](../formal/README.md#the-claims) has what does narrow.
Two results deserve stating exactly.

- **One honest seal that waited is enough** to keep the promise to reports that were on time. So up to `f` honest operators can force their seals at no cost at all.
- **Declaring a loss does not end every stall.** If a meter signs two reports and the only copy of one is lost, the passes of the other never settle, though nobody who passed that one has lost anything.
  And an operator does not declare a report that it sees certified, so if `f + 1` lose the same one, the others wait. The search finds both runs, and they are why the command exists.

Two other meanings of "lost" are kept as weakenings: one that withdraws the pass loses a saved reading, and one that settles every lane's pass lets a liar drop a report that was on time.

## What went wrong

- **We modelled the rule for losses from its description, and the code was narrower.** A lane has room for one fail or one loss for each meter, and a certified report is not declared. Every replay would have passed, since a replay
  checks what nodes may do and not what they must. So the claims that the close cannot stall still rest on a person's reading of the code.
- **No ordinary seed makes an honest operator lose a report,** as the simulator counts whoever has a damaged disk as faulty. The replay's own check that every step is taken showed it. Some runs now have that damage added.
- **With losses, Z3 could no longer prove in one go that passes settle.** Other random seeds did not help, nor did turning off its matching. It took five lemmas, and a name for the formula that they all assume.
- **We took "a restart must not reopen admission" for an assumption that the code has to meet.** It does not meet it if the clock has gone back. But whatever comes then has come after the cutoff, and is owed nothing. What is needed is only that admission does not end early.

## Time

With four jobs, on a machine whose load was ten times its 32 cores, everything took 8 min 50 s and 23 minutes of CPU. That includes building the simulator's copy, but not its dependencies, which it shares with the real one.
We have no figure for an idle machine. The parts' tasks added up to:

| proof | weakenings | limbs | replay |
|--:|--:|--:|--:|
| 39 s | 58 s | 11 s | 992 s |

## Left as it was

The proof of `narrow.rs` is of a transcription, since its words are plain integers that cannot be swapped for symbols as vectors can. A digest of the source makes the check fail when it changes.
A machine-checked proof of the Rust itself, with Verus or Kani, was not tried.

## A lost report that came back

The replay later refused one run of the real code in 300: seed 221, with reports lost. An operator could not read a report, ended its lane without it, restarted, and then passed it. No promise was broken.
The simulator had overwritten the file during a sync. The sync then completed, so only the cached copy was bad, and a power cut dropped that. A real machine can do the like.

The model took a loss to be for good. We could have made the simulator's damage permanent, but that would have hidden a case that the code really has. So the model gained the action `find_again`, at any moment,
and every claim is proved with it. One invariant had to say more: a lost report, like a stored one, came from its meter.

At first the replay supplied the action for any damaged operator that had restarted. A review found that less strict than before, since it would excuse a lane that ended too early. So the simulator now records
whose files were damaged with writes unsynced, and only those operators may find a report again.

The replay fails if no run takes some action, and seed 221 was the only one that took this. When the round's ticks changed, none of the 300 did. Another lucky seed would have lasted until the next
such change, so the case is now staged (`Plan::bad_cache`): an operator that is cut off has its reports damaged during a slow sync, ends its lane, and loses power. Each of its ten seeds takes the action 9 to 12 times.
