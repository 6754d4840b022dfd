# Full links: a pause is not the end

**Problem.** [The door](overload.md) shut at the first 200 ms without new reports, and after 20 s at the latest. That was tried only where
processors were the limit. With two `probe` liars and two million meters in the last 5 s, two nodes were still reading at 16 s and
hit the 20 s. Nothing was lost, but a little slower and on-time readings would have been called late.

So we slowed the network. `scripts/full-links` sends 50,000 readings in the last 5 s, with everything through one queue that drops what
does not fit. The uploads alone need 10, 28 and 44 s at its three rates.

| on-time readings called late or left unanswered, of 47,245 | 200 Mbit/s | 70 | 45 |
|---|--:|--:|--:|
| before (`c1b2cd5`) | not run | 38,677 | 41,789 |
| 1. each meter after the cutoff adds to the 20 s | not run | 38,845 | 42,922 |
| 2. ... and the lull must be longer by half the reports' lag | 0 | 22,428, and no totals | 41,944 |
| 3. ... and by more while most meters are missing; fetching gives way | 0 | 0 | 16,034 |
| 4. ... and reports from peers hold the door too (`aa7ee8e`) | **0** | **0** | **0** |
| cutoff to last total, in that run | 12 s | 41 s | 79 s |

Each cell is one run; step 2 was run twice and failed alike. A later run of the script passed too, with 71 and 1 readings late that
were sent in the last 250 ms, which the checker excuses.

## What each step taught

1. **We were sure that the 20 s was the danger.** It was never reached. TCP on a full link stalls for seconds, and the first stall after
   the cutoff looked like a lull. Before this we had tried to overload a committee with two cores, and it missed the deadline in one run of two, but lost nothing.
2. Uploads say when they were sent, so a node knows how far behind its link is. With the doors open, the run then **collapsed**. Each
   node fetched from its peers what was still on its way from the meters. A reply that took over 2 s was thrown away and asked for again, so
   a node sent 200 MB where 12 would do. And gateways hung up on nodes whose pings were queued behind their own uploads, and sent it all twice.
3. Now a node does not fetch while its own link is behind. It waits twice as long as the last reply took, even one that came too late.
   (Doubling at each timeout is simpler, but a dead peer would then earn a long wait.) A gateway takes any byte as a sign of life.
4. At 45 Mbit/s, 18% of packets were lost, and some nodes got nothing for over 10 s while others were busy. A report fetched from a peer is
   as good a sign that the burst goes on.

A body may also take 90 s to arrive now, where it had 30. That limit stopped no attacker, who can simply stall again.

## A fifth step

[The campaign](fault-campaign.md) then lost two readings, on a machine with ten times more work than cores. Time was earned only when a signature had been
checked, and the checks themselves were starved, so the limit shut the door on uploads that were waiting inside the node. Since `2f48d36` the limit does
not apply while the node's own work keeps uploads waiting, unless most of what it has checked since the cutoff was junk.

## A sixth

At `d605101` the script failed at 45 Mbit/s, with 142 readings left out. The limit could never pass 80 s, and that run needed about 90; the earlier passes, at 78
and 79 s, had been luck. Doubling the earned time would have let a quarter of all meters break the deadline, where it now takes half. So only the meters beyond half
earn more, five times as much. By then the deadline is lost anyway.

## Options not taken

- **Hold the door for unfinished requests.** It is the most direct sign, but one idle request would hold up every interval.
- **A long fixed lull.** Every total would wait for it. The present rule costs nothing when the burst is over or prompt: 0.64 s from cutoff to
  total with two million meters, as before.
- **A limit that always fits the deadline,** such as 50 s. It would have failed the last column. Late totals are better than wrong rejections,
  and [the threat model](../docs/threat-model.md#where-the-promises-end) says who can abuse that.
