# slow-node-stops-following: a busy operator followed one batch for each round trip, and gave no acks

**Fixed.** That is shown in the model of load, and has not been played again on separate machines.

**How it showed.** Ten million meters beside two liars [lost 7.8%](../the-flat-profile.md#a-slow-node-stops-following). For 45 s one honest node certified about 2,000 reports a second, and admitted 160,000.

**Cause.** Its metrics show about one request for ids a second, each for one batch, of which 5% was unknown. Parities make up 2 or 3%.

- **The gaps were the liars'.** The lab's lying relays give two fifths of their groups to only two peers, so three others lack up to 11% of all reports. Nothing shows that an honest forward was lost. The node's further `overflow` began at 24 s, when its waiting batches would have reached their limit.
- **A round trip took about a second.** Ids wait for their author's disk, and then behind its forwards.
- **It brought too little.** A lane whose debt had reached 32,768 was asked for one batch, although it was followed regardless, since three peers had gone further. Any other was asked for 131,072 entries, which is 0.4 s of that burst. And one author was asked at a time, liars included.

**Reproduced** in [the model of load](../simulator.md#the-model-of-load), changed to stand for ten million meters over 30 s. Two liars `shun`, and a third operator is 0.5 s away each way and is never sent a share of the reports. Every figure is one run. Under `all` the model published nothing, with or without the fix, and near operators stalled too. We put that down to its junk, which the model scales to 40 GB, and did not trace it.
Real processes with 500,000 meters over 40 s, `all` and the same delay did not show the stall. We infer that at that rate no debt reaches its limit.

| that operator lacks | behind a lane at worst, s: before | after | close, s: before | after |
|---|--:|--:|--:|--:|
| 7% | 21.3 | 2.9 | 25.5 | 5.0 |
| 11% | 19.8 | 2.8 | 22.3 | 5.0 |
| two sevenths | 28.2 | 11.0 | none in 120 | 5.0 |
| the same, 25 ms away | 0.7 | 0.7 | 1.2 | 1.2 |
| the same, of two million | 26.0 | 10.4 | 15.1 | 5.0 |

**Fix.** A lane is *far behind* if it is a second late, and the node has stored over 131,072 reports more than it has followed of it. Such a lane is asked for ids whatever its debt, as far as the stored reports reach, within the window. A full link seldom gets there, since its lanes are ahead of its reports.

- It neither waits for the turn nor holds it. Otherwise two liars could overlap their requests, and starve the rest.
- A request covers 131,072 entries for each 250 ms of the patience. Only a lost request lets a batch be [searched twice](bug-grind.md), and that takes four times the patience. So a liar causes no more work in a second than before.

**Every attempt.** The first column has a seventh lacking, or 11% where it is marked. The others are bytes of ids for a reading, on 300 Mbit/s with two million meters and no liar. [A patch](../../experiments/ids-for-late-lanes.patch) has those from "a late lane" on.

| rule | behind, s | uploads | datagrams |
|---|--:|--:|--:|
| as it was | 24.1 | 32 | 12 |
| Late lanes do not count as congestion. **This was our first guess, and is not the cause.** | 23.1 | | |
| All authors are asked at once. | 19.7 | | |
| The debt does not count as far as three peers have followed. | 21.6 | | |
| That, and the reach grows with the patience. | 6.7 | | |
| All three. | 3.5 | | |
| A late lane that lacks under a third catches up, in turn. | 3.8 (11%) | 41 | 31 |
| The same, out of turn. | 2.8 (11%) | 72 | 67 |
| A late lane that is a lead behind all known ids, out of turn. | 2.8 (11%) | 32 | 80 |
| A late lane that is at all behind the stored reports, out of turn. | 2.8 (11%) | 48 | 22 |
| The fix, but in turn. Liars could then take half of the time. | 4.9 (11%) | 32 | 13 |
| The fix, for lanes that are not late too. | 2.7 (11%) | 32 | 14 |
| **The fix.** | **2.8 (11%)** | **32** | **14** |

**Tests.** `it_keeps_following_its_peers_lanes_meanwhile_even_from_a_second_away` was 25 s behind and closed in 39. It is now 11 s behind, and closes in 9.
`late_lanes_that_are_far_behind_the_stored_reports_neither_wait_for_the_turn_nor_hold_it` has the rule, and fails without it.

**Cost.** Lanes that catch up together ask for the same ids: 5 bytes a reading in all with 11% lacking, and 21 with two sevenths. No close on a narrow link changed, nor did its bytes with uploads that come in order.
With datagrams it takes 2 bytes a reading more. A review asked for 450 Mbit/s too, which carries most of the burst. There scattered uploads take 2 more, and datagrams 4 more, or 22 beside `shun`, of which 5 are ids.

**What is left to try.** Nothing for the stall itself. Two limits remain, and neither is known to lose a reading.

- A lane stays behind by the share that the node lacks, since the count of stored reports is the measure. That is 9 s after 30 if two sevenths never come. Real meters turn to another relay within seconds, and that node lacked 4% in the end.
- A lane has one request open, for at most 32,768 ids. That keeps up with ten million meters over 30 s while a tenth is lacking and a round trip takes a second. More would need requests that overlap.

**Tags of custody** do not wait for lanes or checks. By reading, they wait for a tick, two syncs and the anchor, and the slow node's syncs took 68 ms a pass. So they were late because [the forwards were](../the-bad-day-on-separate-machines.md#with-the-speed-work-on-other-machines). That was not timed.
