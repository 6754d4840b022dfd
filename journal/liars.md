# Attacking the committee

**Partly replaced.** The liars are still built in this way. The defences against forgeries at the "door" have given way to [tickets](tickets.md), and the fixed timers to [measured timeouts](timeouts.md).

The design's argument covers what liars can make honest operators *believe*. It says little of what they can make
them *do*. Every attack that worked was of the second kind, but one. None gave a wrong total or named an honest node.

All runs are of seven processes with two judging threads each, in the dev profile, on one 32-core machine that other
work kept at a load of 35 to 160. Judging threads yield to everything else, so there they sometimes starve for seconds:
with no fault at all, totals took from 0.3 s to 1.6 s, and 9.6 s once with a cutoff of only 6 s for 50,000 meters. Each
figure is one run. Read differences under a second as noise.

## How the liars are built

A liar is an honest worker with a tap at its boundary. The rival was a scripted peer with no worker inside, which would
have had to redo judging and the engine before it could lie well, and could not "behave again". It was not built. The tap
keeps a separate signed lane for each peer, forges the engine's votes with both colluders' keys, and takes the time as an
argument, so the simulator runs the same code.

Counting lies sent proves little: the first `equivocate` sent 955 and no node noticed. So a liar also counts replies
that only a deceived peer would send (`lies_heard`), and that count being 0 is how finding 4 came up.

## What broke

Times are from the cutoff to the total, for two intervals. The liars lead the first two views of the first.

| | attack | before | after |
|---|---|---|---|
| 1 | `phantom`, 50,000 meters: a seal reaches 100,000 passes, all for one meter | 175 s, 61 s; 230 to 320 CPU-s a node | 1.7 s, 1.5 s; 11 CPU-s |
| 2 | `phantom`, 10,000 meters in the last 3 s: each fetch is answered with 512 forgeries | no total in 180 s | 2.1 s, 1.8 s |
| 3 | `censor` rejects first, with a false reason | 15 of 176 reasons false | none |
| 4 | `equivocate` fails a meter twice, and forks afterwards | no evidence | convicted, in a test of the round alone |
| 5 | `stall` as the first two leaders | 2.5 s | 2.0 s |
| 6 | forgeries at all seven doors, 10,000 meters in the last 3 s | 63 s, and 1,782 on-time readings lost | 0.7 s, none lost |

**1.** A meter's candidates are a linked list, so this was quadratic. A hash index would have cost every honest report
memory, and a tree time, for the liars' sake. Instead a batch may name a meter only once, and a batch that is not followed
stays out of the table altogether. (The run before had a cutoff of 6 s and the one after 14 s, and the verifier got
faster in between. With no fault they took 9.6 s and 0.4 s.)

**2.** Checking a peer's reply went before all other jobs. Two liars with four requests each kept all four job slots full,
and the lane could never end. Making those jobs take turns gave 7.3 s, with 12 CPU-s a node against 2.6 without liars. No
honest peer ever serves a forgery, so one that does is now asked no more: 5 CPU-s. Serving reports got the same turns.

**3.** A meter stopped at three rejections, so two liars and one honest node made a valid reading `invalid`. Waiting for
three that agree, or for five in all, left 1 false: two liars against two honest `conflict` and one `late`. When no
reason has three behind it the outcome is now `late`, which claims only that the reading is not counted.

**4.** A lane that is cut off for one offence was no longer watched for forks. Those are now two flags.

**5.** A leader that sends its vote and withholds its proposal holds a view until the second timer. That went from 1 s
to 750 ms. The worst close is now 200 ms at the door, 150 ms of grace, two such views and one honest one.

**6.** This took five steps, and two of my guesses were wrong.

| the door | all seven flooded |
|---|---|
| forgeries are charged to the connection | not run; one flooded node used 102 CPU-s and 1.3 GB, as each upload had a new connection |
| charged to the address, and forgiven at 10,000 a second | 63 s. A node that checks fewer than that never suspects anyone, so junk crowded out the readings |
| forgiven only by new, signed reports | 9.3 s, nothing lost |
| and a short queue for the worst, as I took draining it for the delay | 5.5 s |
| and a pause between their jobs, as I took a busy core for it | 9.2 s |
| and a job that is mostly forgeries is checked one by one | 0.7 s |

The count of forgeries checked stayed over 20,000 whatever I did to the suspects' queue. Most are in jobs before the first
result comes back, and halving a batch in which everything is false cost roughly 300 µs a report. The short queue and the
pause stay, since they bound what a long flood costs, but neither was shown to help by itself.

Three more came from reading the code, and have no run that fails without them:

- A liar could hand each node its own long branch just before the seals, and every node would have to fetch them all. A
  lane is now followed only 128 batches, or 131,072 entries, beyond what three peers report. Those same reports expose the
  fork. Of 4,000 one-entry batches for each of five peers from each of two liars, a node then fetched 1,024.
- Only its sealer has a forked branch, yet after one short reply a node went round the other peers, 500 ms each.
- Wrong sums are kept as evidence, so 2 MB of them in each interval would have swamped the evidence that readers fetch.

## Where it stands

50,000 meters of every behaviour, two liars, cutoff 14 s. `gridsum-lab check` passed each run.

| strategy | cutoff to total, ms | CPU-s, honest node | peak MB | lies sent | heard |
|---|---|---|---|---|---|
| none | 293, 380 | 11 | 187 | | |
| `equivocate` | 621, 880 | 10 | 204 | 10,777 | 2,353 |
| `bad-sums` | 378, 406 | 10 | 193 | 182 | 1,352 |
| `ack-and-drop` | 333, 398 | 10 | 184 | 15,736 | 1,362 |
| `censor` | 354, 416 | 12 | 171 | 17,408 | 3,995 |
| `phantom` | 1,306, 1,071 | 11 | 198 | 12,086 | 4,117 |
| `probe` | 1,124, 965 | 43 | 363 | 71,282 | 15,647 |
| `stall` | 1,963, 1,274 | 11 | 194 | 14,022 | 6,360 |
| `flood` | 1,722, 807 | 22 | 268 | 1,163,485 | 2,333 |
| `all` | 1,733, 810 | 16 | 260 | 162,322 | 3,658 |

Those were at a load of 35 to 70. At 85 to 160 the same strategies took up to 11.6 s with no more CPU time, and where I
looked the extra time went to judging. `all` also passed with a liar on each side of a 3|4 split, and with two workers.

| hostile client, 50,000 meters | sent | cutoff to total, ms | the flooded node |
|---|---|---|---|
| one meter signs junk, to all seven | 2.2 GB | 515, 383 | 11 CPU-s, 194 MB |
| forgeries, to one | 5.7 GB | 429, 368 | 36 CPU-s, 326 MB |
| garbage on 500 connections, to one | 24 GB | 468, 418 | 33 CPU-s, 886 MB |
| 600 requests that never end, to one | 0.8 GB | 457, 392 | 10 CPU-s, 518 MB |

## Fuzzing

Seven targets (`scripts/fuzz`) ran for ten minutes each, twice, on one core each, and found nothing. The second time, at a193e9b:

| target | what it reads | inputs |
|---|---|---|
| `uploads` | reports, uploads, frames, receipts | 16.6 million |
| `envelopes` | peers' messages, votes and certificates | 46.9 million |
| `disk` | ledger records, chunks, the pad cache | 4.7 million |
| `files` | rosters, amendments, committee and key files, settings, scenarios and records | 0.9 million |
| `published` | totals, pages, evidence, bundles | 1.5 million |
| `telegrams` | P1 | 10.6 million |
| `round` | a script for the network, some meters and correctly signing liars | 17,096 |

`round` is the weak one: each input plays a whole interval with real signatures, and checks that it closes. No bug was
planted to show that it would find one.

## Not settled

- None of this ran at 2 million meters, or over slow links. `stall` leaves 1 s of the 3 s target for all round trips.
- `probe` makes each honest node spend about a core on reading reports for it. It delays little, but nothing stops it.
- Each address gets some 20,000 forgeries checked before it is a suspect, and junk must be read before it is refused.
  Against many addresses the defence is tokens and quotas.
- Requests for old lists share one short queue with honest peers' news. With large lists a liar might crowd it.
