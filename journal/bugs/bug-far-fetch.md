# far-fetch: reports crossed a long link at a thousand for each round trip

**Fixed.** With two million meters, two silent operators and one that was half a second away, hacked meters or lying relays could make the totals late by 25 s, or by over a minute.

**How it showed.** In the simulator of load, beside the strategy `shun`, with links of a gigabit. In seconds from the cutoff, of 60 allowed:

| who sends what | 150 ms away | half a second away | the same, fixed |
|---|--:|--:|--:|
| A tenth of the meters send to the far operator alone, in the last 2 s. Its lane cannot settle until four others have fetched them. | 48 | **over 120** | 22 |
| Two sevenths never reach it, as when two relays or a gateway leave it out. It must fetch them to sign. | 3 | **85** | 5 |

**Cause.** A peer was asked for at most 1 MiB of reports at once, however far away it was.

**Fix.** A peer's window has a stretch, which triples it with each round trip while replies take at most half as long again as its quickest, and shrinks when they take longer. So a narrow link is not taken for a long one.
It ends at 16 MiB for each second of the round trip, and at 16 MiB. A peer that answers within 64 ms gets none.
A peer may have 32 requests open, where it had four. So that a liar's 32 replies do not keep others from the cores, peers now take turns there.

**Test.** `a_tenth_of_the_meters_that_send_only_to_a_far_operator_at_the_cutoff_are_fetched_in_time` and `a_far_operator_that_two_relays_leave_out_fetches_their_reports_in_time`.
Without the fix the first of those trials has no totals after 120 s, and the second has them after 67 s.
Also `a_window_is_stretched_by_the_round_trip_and_only_while_replies_do_not_queue` and `a_peer_that_sends_many_replies_at_once_keeps_no_other_waiting_for_a_core`.

**Cost.** Up to 13 MB of one peer's replies may wait for a core, where 1 MiB did. No format changes.
At a second each way the first case takes 39 s, so with the bulkiest liars it is still late: see [farther-haul](bug-farther-haul.md).

**Attack.** Each of the four tests fails with its part of the fix switched off. Two things broke, and are fixed: [route-grows-long](bug-route-grows-long.md) and [padded-replies](bug-padded-replies.md).
Eight simulated trials on links of 70 to 300 Mbit/s were run with and without the three fixes of the [fresh attack](../fresh-attack-on-the-deadline.md), and none was over 0.3 s slower with them. `scripts/load full-links` was not run.
By reading, a liar can earn a stretch by answering late, but it could always send as much unasked, and what it sits on is asked of others after the same patience.
