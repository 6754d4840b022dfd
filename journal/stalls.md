# Stalls: totals in pieces, lost reports, and a seal on command

**Current.**

**Problem.** Rounds open only within `notice_intervals` of the oldest unpublished interval, and only that interval can adopt an amendment. So one interval that never
ends stops all the others three hours later, and the handover that might repair things with them. An attack from outside found two ways there in version 0.2.

| cause | what happened |
|---|---|
| The utility added 8,188 one-meter districts with long names. | With four workers the totals took 2,351,208 bytes, and a message may have 2,097,152. No worker but the lead ever got them. |
| Of four operators one was gone, and another lost its disk just after passing a report. | Nobody could fetch the report, so the pass never settled and nobody sealed. |

We ruled out abandoning an interval. Its saved readings would be lost, and operators would need an agreement on abandoning that is as hard to reach as the one on seals.

## Messages that are too long

The comment on the limit said that the longest message was a tally, and nothing checked it. Totals have one part of the list for each district and each worker, and reach about 20 MB.

| option | why not, or why |
|---|---|
| Raise the limit tenfold. | Every peer could then make a node hold ten times as much, and votes would wait behind such messages. |
| Cut any long message into fragments in the link layer. | A receiver must keep what it cannot check yet, for each peer, and one lost fragment loses all. |
| Lower the limits on districts or workers. | It is the same guess again, and would refuse deployments that work. |
| **Pieces of 512 statements, each with its Merkle path.** | A piece is a subtree of what is signed already, so it proves itself and no public format changes. Up to 511 districts still take one round trip. |

Two details came from asking what a liar would do. It can win the race for each piece and then fall silent, so every peer that was asked is asked for the next piece, even when its copy came second.
And it can ask again and again for the short last piece, which costs as much to cut as any other, so that is billed nearly as a full one.

**The first version passed its tests and did not stop the attack.** With 28 workers on a very busy machine, the leads went on and the other workers stayed at the first long totals. They asked for
16 intervals at once, repeated each request after a second, and asked for more on every reply, repeats included. Once replies took over a second, the repeats multiplied. Long totals are now
fetched one interval at a time, a request is repeated after five seconds, and only the reply to the latest request leads to another. A test plays a slow lead.

The workers then moved, and still fell behind. Each repeated its two-megabyte tally twice a second for every open round, so a long tally is now repeated less often. That change has no test of its own.
Each row is one run of the attack, with a debug build, 4 s intervals and 32 cores under a load of 70 to 400, so the rows show a trend and no more.

| | the clock's interval | the leads' next | the other workers' next |
|---|--:|--:|--:|
| first version | 33 | 22 or 23 | 15, the first with long totals |
| one interval at a time | 35 | 22 to 25 | 18 |
| tallies repeated less often | 35 | 34 | 28 or 29 |

The other messages did fit. The tally of 8,192 districts for ten operators is the closest, with 3% to spare. `net/largest.rs` now builds every kind at its largest. An exhaustive `match` alone would let
someone write an arm and never run it, so the test finds the kinds by trying every tag on the decoder.

## What "lost" may mean

An operator that has lost a report says so in its lane. We tried each meaning against two liars before building one.

| meaning | what breaks |
|---|---|
| It is a fail. | Two liars' fails and this one make a good report `invalid`, and a rejected report may then be counted. |
| It withdraws the pass. | A reading with five passes and five acks is left with four, and is dropped. |
| It settles the report, in every lane. | One liar passes any report and declares it lost. Honest operators seal without its certificate, though it reached three of them. |
| It lets the author pass another report of the meter. | Beside two liars, two reports of one meter can be certified. |
| It counts towards settling a rival report's passes. | Two liars invent rivals. Three honest passes then settle a report without certifying it. |
| It pays off the reports that a lane owes. | A liar invents reports, declares them lost and invents more, so the limit on what must travel whole is gone. |
| **It settles its author's own pass, and nothing else.** | Nothing. A liar can do as much by writing its pass after its end. |

What remains is that an operator which declares a loss no longer counts among the three that a report reached. No rule can avoid that. If the other two are slow, the rest see exactly what they would
see if those two were gone and had never had the report. So the declaration waits five seconds, in which any peer that mentions the report is asked for it. We did not tune that figure.

A declaration shares its place in a lane with the meter's fail. Giving it a place of its own would have made the longest branch that a liar can hide half as long again.

## The forced seal

The last three refusals in that table leave stalls: a meter that signed two reports of which one is lost, or a lane that is no longer followed. Each takes more than two faults. They are left to a person, because a timer that
sealed by itself would let whoever can delay the network for that long drop readings that were on time.

**The first design did not work.** It only made the node seal. But seals travel in lanes, and a lane that has forked, or owes 32,768 reports, is not followed. Its author's seal would reach nobody, the other four would
never have five seals, and the command would fail in just the cases that it is for. So a forced node also sends its seal directly, and takes one from each peer. A proposal could always bring it those, so liars gain nothing.

The admin listener had no commands and no authentication, and operators open it to their monitoring. A token in the data folder would need a write, on a disk that may be the trouble. The command is therefore signed with the worker's
link key. It names one interval and is never stored, so a replay can only repeat what the operator chose.

**Wrong guesses.** We first gave a report that could not be read a second try inside the round, and took that out again once the node itself retried refused reads. And a test of the liars' power failed
because its liar had ended its lane, which made a fifth settled lane: the others were right to seal. The test of exchanging seals passed with the exchange switched off, because its stand-in
for the engine spread a proposal that a real one would not have examined.

The seal was first sent again as if it were a new batch. In 2 of the simulator's first 300 seeds a restarted node did so, and the judge took it for a write to its lane from before it had caught up.
A peer could not tell the two apart either, so the seal now has a message of its own, which a node that has not been forced drops unread.

**Still open.** A node that is `recovering` refuses the command, since it cannot know what it has signed. If it has forked its lane, restarts, and is needed as the fifth, only an absent operator's return helps.

## Reference

These details hold for version 0.3. [The manual](../docs/runbooks.md#an-interval-stays-overdue) has what a user needs of them.

Later intervals are published meanwhile, but only until `notice_intervals` are open, which is three hours by default, or [fewer short ones](../docs/scaling.md#short-intervals). Then all totals wait, and readings wait on the nodes' disks with no receipt. Until it ends no change to the roster or the
committee is adopted. An interval cannot be skipped, so it must be brought to its totals. `GridsumIntakeWillStop` pages when an hour's intervals or fewer can still open, and after the last the node is not ready.

1. **Bring back an absent operator** if you can. That ends the stall, and costs no readings.
2. If one of the five that are left **sits the interval out**, see [a lost disk](../docs/runbooks.md#a-lost-disk).
3. If five operators take part and `gridsum status` has shown them at `settling` or `sealed` for minutes, they are waiting for something that no longer exists. A report that one disk
   lost is [dealt with by itself](../docs/protocol.md#a-lost-report), some seconds after the cutoff. For any other cause, each of the five **forces its seal**, on the node's machine and for each worker that is stuck:

```console
$ runuser -u gridsum -- gridsum force-seal --config /etc/gridsum/node.toml --interval 812 --accept-risk
Forcing the seal of interval 812 cannot be undone.
Every saved reading still counts, the totals stay exact, and no home is exposed.
A reading that arrived on time and is not yet saved may be left out. Its meter is then told `late`.
If an absent operator can be brought back instead, that costs no readings.
Worker 0 has sealed interval 812. The totals follow once a quorum of operators has sealed.
```

Without `--accept-risk` it only prints the cost. Run it on nodes that have sealed already as well, and again on one that restarts before the totals are out, since it also makes
nodes [exchange seals](../docs/protocol.md#a-forced-seal) that a broken lane would hide. Take the oldest overdue interval first. Never run it from a script or an alert: a node that is
merely cut off would then give up readings that it could have saved.

The command goes to `admin_listen`, and is signed with the node's key, so reaching that port is not enough to give it. If the log names another `admin` address than the settings do, pass it with `--admin`.
The node refuses, and says why, before its cutoff, while it is `recovering`, and once the interval is decided. Those steps, and any stall with fewer than five operators, need an absent operator back.
