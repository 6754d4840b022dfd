# A node that has lost its disk is ready before it has the calendars

**Open.** A node that has lost its disk says that it is ready, and denies published calendars, until peers have reminded it of each. Before the next operator replaces a disk, wait until `gridsum calendar list --operator N` shows them all.

**Found by** an independent test of the operators' tools.

**How it showed.** All seven replaced their disks in turn, each once the last was ready. The committee then had 4 of its 7 calendars. `calendar propose` makes those of the present standing file again, and no others.
Readers ask a quorum, so one such node misleads nobody. By reading, an office that is restored from its journal alone would wait for ever for a lost calendar that has statements.

**Cause.** Calendars come back only by peers' reminders, one in ten seconds, and readiness does not look at them. Two years of weekly ones take up to 17 minutes.

**No fix has been built.** These were weighed:

| option | what stands in its way |
|---|---|
| Peers send all calendars when they are asked how far theirs reach. | The queue holds 128 messages, and nothing tells the node that it lacks one. Further workers never ask. |
| The node reads its peers' mirrors. | If mirrors wait for that too, a committee that starts together never begins. |
| The node asks each peer for the next calendar until there is none, and is ready once a quorum have said so. | It is the likely fix. It needs two messages between peers, and so a new peer protocol. |

**Test.** `a_node_that_has_lost_its_disk_is_ready_only_once_it_has_every_calendar` is expected to fail.
