# A node that has lost its disk was ready before it had the calendars

**Fixed.** A worker fetches the calendars that it lacks. Until four other operators have no more, it is not ready, and its mirror denies nothing.

**Found by** an independent test of the operators' tools.

**How it showed.** All seven replaced their disks in turn, each once the last was ready. The committee then had 4 of its 7 calendars. `calendar propose` makes those of the present standing file again, and no others.
Readers ask a quorum, so one such node misleads nobody. By reading, an office that is restored from its journal alone would wait for ever for a lost calendar that has statements.

**Cause.** Calendars came back only by peers' reminders, one in ten seconds, and readiness did not look at them. Two years of weekly ones took up to 17 minutes.

**Fix.**

| option | why not, or why |
|---|---|
| Peers send all calendars when they are asked how far theirs reach. | The queue holds 128 messages, and nothing tells the node that it lacks one. Further workers never ask. |
| The node reads its peers' mirrors. | If mirrors wait for that too, a committee that starts together never begins. |
| The node asks each peer for the next calendar until there is none, and is ready once four have said so. | Chosen. It skips those that it holds, and goes on asking all peers every ten seconds. |

A calendar that only a retired committee has signed proves nothing, since those keys may leak. It is taken once three peers have offered it.

**Test.** `a_node_that_has_lost_its_disk_is_ready_only_once_it_has_every_calendar` was an expected failure. `a_lost_calendar_of_a_retired_committee_comes_back_on_the_word_of_three_peers` has the counts.

**Cost.** Two more messages in peer protocol 8. Readiness takes one more round trip, and one for each calendar that is lacking.

**What the fix broke.** The lab's liars that drop all their messages about calendars dropped their own questions too, so they were never ready, and two tests waited in vain. They now ask, and still answer nothing. No test changed.
