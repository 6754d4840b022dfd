# Dialling: one of each pair calls

**Current,** but a dial [now has 10 s](bugs/bug-far-operator.md), so the other side's turns are 20 s apart, and a link forms at up to 2.4 s each way.

**Problem.** `rush-phantom-slow`, with two liars and two honest nodes 300 ms away, twice broke P6: no totals in one pass of
[the campaign](fault-campaign.md#the-last-pass), and totals 124.5 s after the close in the next. With two liars all five honest nodes are needed,
so one missing link between them stops everything. Both records look like that. In the first, nodes 1 and 3 stuck with the same counts in every interval.
In the second, one worker each of nodes 2 and 3 stuck, and both moved again within 0.3 s of each other, 114 s after the cutoff. Each pair has one slow node.

The network library turns away a peer that it is itself dialling. If a failed handshake lasts longer than the pause before the next dial, both ends are
always dialling, and refuse each other until chance separates them.

| option | a node restarted behind 300 ms each way | |
|---|---|---|
| both dial, 0.5 to 1 s apart (as it was) | no link after 16 s, three times of three | |
| both dial, 1 to 2 s apart (`b9be252`) | three links of six after 16 s in two runs, enough in the third | the scenario failed again |
| only the lower key dials | not run | a worker that has moved, or is not reachable at its address, could never join its lower peers |
| **the lower key dials, and the other too for 2 s in every 14** (`c7a3ef0`) | collecting after 2.4 s, and heard by all six within 4 s | |

The 12 s between the other side's turns is twice the limit on a dial: time for its last dial to fail, and for a whole handshake after that. So the
cure does not depend on the delay, up to the 1.5 s each way at which a handshake itself runs out of time. A test joins two workers over 1.1 s each
way. With both made to dial always, it had no link after 120 s.

**Wrong guesses.** We first blamed the code for short batches and forks, since a liar had sent the stuck nodes 1.3 GB. We then lengthened the pause,
knowing that it only moved the limit, and the very next campaign failed. We had also taken it that the library must dial every peer that it
admits; it has a second class of peer for just this.
