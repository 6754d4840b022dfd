# Full links: a pause is not the end

**Replaced.** Admission no longer waits for a lull, but [ends exactly at the cutoff](the-cutoff.md). What a node on a full link fetches is decided by [one scheduler](one-scheduler.md).

**Problem.** [The door](overload.md) shut at the first 200 ms without new reports, and after 20 s at the latest. That was tried only where
processors were the limit. With two `probe` liars and two million meters in the last 5 s, two nodes were still reading at 16 s and
hit the 20 s. Nothing was lost, but a little slower and on-time readings would have been called late.

So we slowed the network. `scripts/load full-links` sends 50,000 readings in the last 5 s, with everything through one queue that drops what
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

A body was also given 90 s to arrive, where it had 30. That limit stopped no attacker, who can simply stall again.

## A fifth step

[The campaign](fault-campaign.md) then lost two readings, on a machine with ten times more work than cores. Time was earned only when a signature had been
checked, and the checks themselves were starved, so the limit shut the door on uploads that were waiting inside the node. Since `2f48d36` the limit does
not apply while the node's own work keeps uploads waiting, unless most of what it has checked since the cutoff was junk.

## A sixth

At `d605101` the script failed at 45 Mbit/s, with 142 readings left out. The limit could never pass 80 s, and that run needed about 90; the earlier passes, at 78
and 79 s, had been luck. Doubling the earned time would have let a quarter of all meters break the deadline, where it now takes half. So only the meters beyond half
earn more, five times as much. By then the deadline is lost anyway.

## A seventh: where the bytes went

That did not mend the script: totals came after 119 s, for uploads that need 44. Six steps had given the door more time, and none had asked why it needed so much.
So we counted the link's bytes, and the nodes' by kind of message. The runs were side by side on a busy machine, each in its own namespace.

| MB at 45 Mbit/s | before, three runs | after, six runs |
|---|--:|--:|
| **on the link** | 527, 740, 394 | **299 to 303** |
| uploads | 239, 281, 239 | 239 |
| reports served to peers | 117, 245, 77 | 2 to 7 |
| lanes pulled whole | 102, 216, 14 | 0.1 at most |
| other batches, ids and statuses | 44, 64, 42 | 40 to 41 |
| **cutoff to last total** | 89 s, 126 s (failed), 69 s | **53 s** |

We had suspected TCP's resends and the gateway's. In the first run TCP resent 939 segments of 350,000, and the gateway resent much only in the run that had
already collapsed. The waste was the nodes' own, and it fed itself.

- **Fetching resumed after 1 s without uploads,** and a full link stalls for longer. The replies then caused the next stall. A node now sits out up to 5 s while many
  meters are missing, and still 1 s when few are. Fetched reports do not renew that pause, or a node that has to fetch everything would stop after each reply.
- **A lane was pulled if its ids took 500 ms,** and again every 500 ms, each time whole and behind the last reply. A node that is behind now waits as long as its reports lag.
- **A node could miss that it was behind.** In one run at 35 Mbit/s a node fetched nearly every report before its own copy came, so it timed almost none, and shut its
  door after 26 s. Copies are now timed too, but only while most meters have come through peers, since anyone can send copies.
- **An upload had 90 s, at both ends, though the door can stay open for 200.** Both limits now come from one constant, which a test ties to the door. A limit on lack of
  progress would not do: an upload that waits behind others on its connection makes none. The gateway's 20 s for stragglers stays. It begins only when a report has its final answer.

Every run since is below; those at 45 Mbit/s include three of the whole script, and two with everything on one core. The lower rates are not the script's, and show the margin.

| runs that kept every promise, and cutoff to last total | 45 Mbit/s | 35 | 30 |
|---|--:|--:|--:|
| the first two changes, with fetched reports renewing the pause | 6 of 6; 53 to 54 s | 4 of 5; 68 to 111 s | 3 of 3; 80 to 102 s |
| ... not renewing it, and 200 s for uploads | 9 of 9; 52 to 53 s | 5 of 5; 69 to 70 s | 1 of 3; 102 to 117 s |
| ... and copies timed | **12 of 12; 52 to 57 s** | 5 of 6; 68 to 78 s | 3 of 6; 70 to 122 s |

Five runs in the last row fail the checker anyway, because the starved fleet sent up to 2.3 s late. One is at 45 and one at 35 with every promise kept. The other
three, one at 35 and two at 30, called 2,000 to 14,000 on-time readings late.

With no limit on the link, 100,000 meters took 0.31 to 0.32 s from cutoff to total in three runs, and 0.31 to 0.64 s before.

## An eighth: the slowest node

At 35 Mbit/s and below it could still collapse. TCP shares the link unevenly, so the slowest node earned least and reached the door's limit first. It then fetched all that it
lacked at full speed, and slowed the others until they reached theirs. Now a node earns time for the meters that three operators have passed, if those are more than it has
heard from itself. One of the three is honest, so liars cannot invent them, and the limit still follows the share of all meters that really came late.

| runs that kept every promise; on-time readings called late in the others | 35 Mbit/s | 30 | 25 | 20 | 15 |
|---|--:|--:|--:|--:|--:|
| before (`9368f83`) | not run | 1 of 4; none | 0 of 4; 8,745 to 17,002 | not run | not run |
| after | 2 of 2 | **4 of 4** | **3 of 4**; none | 0 of 2; 24,000 | 0 of 2; 35,000 |

The failure at 25 missed only the deadline, after two nodes shut their doors at 48 s. At 20 Mbit/s the link carries 1% of the meters a second, which is
[the stated edge](../docs/threat-model.md#where-the-promises-end): any slower, and meters earn time more slowly than it passes. Moving that edge would let fewer hacked meters
break the deadline. None of this was measured with two million meters.

## Options not taken

- **Hold the door for unfinished requests.** It is the most direct sign, but one idle request would hold up every interval.
- **A long fixed lull.** Every total would wait for it. The present rule costs nothing when the burst is over or prompt: 0.64 s from cutoff to
  total with two million meters, as before.
- **A limit that always fits the deadline,** such as 50 s. It would have failed the last column. Late totals are better than wrong rejections,
  and [the threat model](../docs/threat-model.md#where-the-promises-end) says who can abuse that.
