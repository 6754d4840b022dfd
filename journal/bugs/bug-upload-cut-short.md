# The frame in which an upload is cut has not arrived

**A limit.** If only a part of an upload reaches a node by the cutoff, its whole reports count, but for those in a record of TLS or a frame of HTTP/2 that is not whole. Each has 16 KB at most, or some 45 reports, on each connection. Upgrade gateways, since an upload of format 3 is still late as a whole.

**How it showed.** The promise check paused all seven nodes, and their sockets filled. One report was whole on every machine, and was told `late`. A slow link cuts uploads too, with no pause.

**Cause.** All of an upload's tickets came after all its reports, and a node looked at a body only once it was whole. So a cut cost up to four uploads of 1,024 reports on each connection.

**Fixed but for that edge.** Format 4 has the tickets first. When an unfinished upload crosses its cutoff, or breaks off before it, the node admits the reports that are whole, under [the mark from before](bug-paused-uploads.md). If the rest comes, they are repeats, and get their verdicts.
The mark `late` now lies in the part that is for one operator, so a gateway no longer copies an upload to change it.

| other option | why not |
|---|---|
| Each ticket beside its report | A gateway would keep seven copies of the reports, where it has one. |
| Admit the reports whose tickets came, in format 3 | It passes a test that cuts the last byte, and saves almost nothing in a real cut. |
| Admit reports without tickets, by their signatures | A gateway would get seconds of the cores at the cutoff. |
| Admit at every mark | Each upload that crosses one would be hashed twice, in the burst. |

**Upheld as a limit** by an independent review. Part of a record cannot be authenticated, as part of a datagram cannot. What [stays in the gateway](bug-long-pause-overflows-socket.md) has not reached the machine.

**Tests.** `test_the_whole_reports_of_an_upload_that_a_pause_cuts_short_count` was expected to fail, and passes now that its client writes format 4. `the_whole_reports_before_a_cut_are_admitted_when_their_upload_crosses_the_cutoff` cuts in the middle. `the_start_of_a_body_has_the_mark_from_before_it_came_even_if_its_sender_has_hung_up` pins the edge.

The lab's hacked gateway trickles uploads across the cutoff, and none of their reports may count. Their first ones would now be on time, so each upload's first report now trickles until a second after the cutoff. An internal review checked both changes. It refused our first, which fell silent meanwhile, and would have passed a node that waits while bytes keep coming.

**Cost.** Nodes must be upgraded before gateways, as ever. A node that stood still takes the start of an unmarked upload for on time, [as it does a whole one](bug-unmarked-late-upload.md).
