# Long lanes, shown to all but one

**Partly replaced.** The bound on a lane's batches stands. Pages and turns among sealers have given way to [one scheduler](one-scheduler.md).

**Problem.** An operator votes only with every batch that the five seals reach, and an honest seal reaches whatever its author followed of the liars' lanes. So two liars can
make their lanes as long as the rules allow, show them to all honest operators but one, and then withhold their votes. The one left out is needed, and must first trace both lanes.
We saw this while working on [narrow links](narrow-links.md), and a reviewer who had not written that code built it as the `shun` strategy.

We had expected the bytes to matter: 288 MB at two million meters. The reviewer found that **the number of batches** matters more. A lane's entries had a limit, but a batch
may hold a single one, and each costs a signature check. A peer's messages may take only a sixth of the round's thread, which is 2,700 batches a second.

| two million meters on separate machines, cutoff 60 s, links not capped | batches traced | cutoff to last total |
|---|--:|--:|
| before (`000a98b`, with the strategy added) | 76,990 | 33.8 s |
| eight pages at a time, from one peer (`2ff59f4`) | 82,686 | 18.0 s |
| and a bound on the batches (`9631b6b`, `d95ffaf`) | about 10,000 | **6.9 and 7.2 s** |

In the last row the liars fill the batches that they are allowed, so the bytes are about the same in all three.

## Bounding the batches

| option | why, or why not |
|---|---|
| A fixed limit in the rules for a lane | An honest lane that reached it could never settle, and a trickle of reports can drive it there. |
| No more than twice what other lanes have | One honest lane can rightly be far longer than the rest, and would then never be followed. |
| Skip the signatures of traced batches, as the hash chain vouches for them | 83,000 batches are still 650 pages, and a batch with a bad signature might later be served to a peer. |
| **Follow a lane no faster than an honest one grows** | Chosen. It only ever delays, so it cannot make anything wrong. |

An honest operator writes one batch in a tick, so a lane may have 1,024 and a quarter more than one for each tick. That is 5,100 by the cutoff. A branch that a seal reaches has the
same limit, with a margin; or a liar could feed one to three honest operators, lead, and leave the other two to trace it after the decision.

## Choosing whom to trace from

Asking every sealer wastes a narrow link. Asking one lets a liar answer each request just before its timeout, 244 times. So sealers take turns of 500 ms, and one keeps its turn
while it brings two thirds of the best that any has. A model of the link, which is now a test, found three faults in our first version.

| fault | in the model | mended by |
|---|---|---|
| The best faded with every turn, so a liar could slow down along with it. | 7.3 s, against 2.8 s with no liar | fading only when the turn changes hands; liars can still make it take up to three times as long |
| Turns too short for the link only added copies. | 21 copies of each page at 40 Mbit/s, with one sealer | lengthening the turns: 2.3 copies; with four sealers 1.03 |
| A larger window starts faster, but each handover wastes it. | 3 copies at 30 Mbit/s | half a turn's worth, and no more |

The reviewer then found six more, each now with a test (`07085b8`, `e3526f2`). Most came in with these changes.

- A liar that sealed early could stretch the turns to 15 s, and sit one out when the honest seals came.
- A branch with three sealers was asked of nobody else, though the one honest sealer may have lost its disk.
- A forged count of batches put thousands on one page.
- A node with a slow clock refused batches that its peers had rightly followed.
- A seal that named one lane's head as another's had honest peers send the same pages for ever.
- A liar's early seal made a node on a full link trace the very batches that it had put off.

## What is left

`shun` is now the worst pair of liars that we know, and misses the aim of 3 s. What remains is the bytes, which one peer may send at about 50 MB/s. We know of three steps, and took none.

- Tracing the two lanes from different peers might save 2 s.
- Pulling a lane from other peers before the seals would beat this strategy, but not a liar that forks at the last moment, after which its lane is followed no further.
- Pausing a lane that names too many reports which nobody else has would leave a liar only real reports to name. With traces in short form, that might remove most of the cost.
