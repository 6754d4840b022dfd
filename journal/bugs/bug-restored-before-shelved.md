# restored-before-shelved: an anchor gives back only what is on its shelf

**A limit.** If everyone who had an interval lies or is restored, [the shelf](bug-restored-signers-forget-totals.md) brings it back, with three exceptions. Each takes at least five faults.

| when | what is lost |
|---|---|
| The machines go back after they have spoken in the interval, and before they have shelved it. Totals go there within 0.3 s of being published, and a list within 1 s and the time to send it. | The interval holds up later ones until `rejoin --accept-risk`, or lacks its list. |
| Newer items have pushed it out. | The oldest stubs, then the oldest lists, and much later the oldest totals. |
| Every operator had said that it has the list. | The list, if all five honest operators are restored. The stubs, if all who counted are. |

**Why it stays.** To close the first, an anchor would have to hold every report and batch before an ack leaves, and be a second node. Shelving before the signature would narrow it by under a second, of a minute, and put 80 MB on the way to the totals whenever an operator is down.

**Tests.** `a_list_reaches_the_anchor_within_a_second_and_only_if_some_peer_lacks_it` and `the_oldest_lists_make_room_for_lists_and_never_push_out_totals`.
