# long-pause-overflows-socket: datagrams that outgrow a paused node's socket are lost

**Open.** If five nodes stand still until the cutoff, or three beside two faulty ones, their sockets can overflow, and readings that reached the machines on time are lost. Polls and repeats no longer cause that. Forged reports still can, or more first copies than fit in a tenth of the machine's memory, or than 400,000 for every four cores.
A node that is starting keeps 256 MiB more. The lost readings are told `late`. Restart nodes one at a time, and after the totals.

**How it showed.** All seven nodes were paused for 30 s across a cutoff, with 10,000 meters that sent to each. Their repeats filled the sockets, and 2,421 of 27,630 readings that had reached the machines were left out.

The promise check showed it for uploads too. With all seven paused, a gateway's connections closed their windows after 140 KB, in the middle of an upload. One report was whole on every machine and was told `late`, as were 170 that stayed in the gateway.

**Cause.** Only the kernel runs for a paused process, and a socket's buffer is finite.

**Tried.** No fix is possible for every pause. Nothing of the node runs, so only the kernel can keep a datagram, and it cannot tell a report from a forgery or a repeat: that takes the meter's key. Any buffer is therefore full after
a time that the link alone sets, which for the 64 MiB of a socket is under a second at a gigabit. A second process that spools datagrams would be paused with the machine. A node that runs again in time for a living meter's next try loses nothing of that meter's.

For uploads, two cures were weighed, and neither was built. To count the whole reports of an upload that is cut short would seldom help: all its tickets come after all its reports, so a cut among the reports leaves none that can be admitted.
To wait for the rest would let any sender stretch the cutoff. So it would take a new format of uploads, and would save only the part of one upload, and nothing that stayed in the gateway.
A larger buffer for each connection only moves the edge, and lengthens what a sender can have a node read after the cutoff.

**Test.** `every_datagram_that_comes_during_a_pause_is_read_after_it` and, with real nodes, `test_the_whole_reports_of_an_upload_that_a_pause_cuts_short_count` are expected to fail.
The second holds back an upload's last byte itself, so that it depends on no buffer's size. The check's case `gateways-hang-up` has real gateways.

**Cost.** None.

**Attack.** The argument was read, and holds. Beside two liars, three paused nodes are enough. A stranger's flood fills a socket in a pause of any useful length.

**Closed as a limit.** An unsaved reading is owed a place only if three honest nodes had it by the cutoff, or, with no liar, one faultless node, while at most 0.5% of the meters die mid-send. [The limits](../../docs/limits.md) say what to do. Nothing in the product changed. What was expected to fail now passes, and pins the edge: `every_datagram_that_comes_during_a_pause_is_read_after_it` became `what_a_pause_overflows_is_counted_as_dropped`. The upload that is cut short [has its own entry](bug-upload-cut-short.md).

**Judged again.** An independent reading [did not uphold this as a limit](../limits-judged-again.md#not-upheld), and names a fix, which has not been tried. `repeats_that_come_during_a_pause_crowd_out_no_first_copy` demands every first copy, and is expected to fail.

That fix, to steer repeats to a socket of their own, cannot go by the counter. The test at first gave first copies the counter 0, which no meter sends, and so would have passed a fix that helped nobody. A counter follows the clock, so one meter's first copy has a higher one than another's repeat, as the test now has it. The kernel can tell a poll from a report, but a repeat only by a new mark in the datagram, or by remembering each meter.

**Repeats are now kept apart.** A meter sends only its first copy to each operator as confirmable CoAP. A node has its sockets in pairs, and a classic BPF program, which needs no privilege, steers by that bit. It knows older meters' polls and probes by their kind and length.
A reader takes four batches of first copies for each one of the rest, so they keep their room in a flood of repeats too. `repeats_that_come_during_a_pause_crowd_out_no_first_copy` passes, with its repeats marked. As it was, it is now `nor_do_repeats_that_pass_for_first_copies`, and is still expected to fail. `only_the_first_copy_to_each_operator_is_confirmable` holds the meter to that.
A retry whose first copy was lost on the way is marked too, and so still shares its room with polls.

Other marks were weighed. A bit of the counter or of the token would send some older or stock clients' first copies to the wrong socket. An option costs three bytes, and lies at no fixed place. One socket for all repeats would let a single sender's flood take every probe's room, where it now takes an eighth.
The price is a second buffer for each reader, which takes memory only when it fills, and 64 MiB more during a start.

**The room now goes by the roster.** The sockets for first copies get 8 KiB for each meter, which holds six reports, so older meters' unmarked repeats fit too. `a_pause_loses_no_first_copy_of_a_large_roster_of_older_meters` sends 150,000, of which the fixed buffer kept a third.
It takes `net.core.rmem_max` at 256 MiB, as in the sysctl file, or `CAP_NET_ADMIN`.

The first design allowed a socket 2 GiB, and left the whole to `net.ipv4.udp_mem`. An internal review found two faults in that. A buffer is also a queue, so a flood that outruns the reader would have put off the end of admission by 8 s or more.
And that limit is the machine's, so to reach it would stop every other socket. A socket now has at most 512 MiB, which a reader on a busy machine takes in about 3 s, at the 5 µs a datagram that a profile of polls showed. All have a tenth of the memory, or of the container's.
So on 8 cores and 8 GB a paused node keeps some 600,000 first copies, and not 100,000.

**What is left has no fix that we know.** In a pause only the kernel runs, and its filter has neither keys nor memory, so a forgery or a hacked meter's flood takes a first copy's room. The review upheld that argument. But the loss breaks P10's own words, so the bug stays open, with `nor_do_repeats_that_pass_for_first_copies` as its expected failure.

**The price of the room.** A flood that outruns a reader now puts up to 3 s before each first copy and the end of admission, where it put 0.4 s. It takes more datagrams than the link of the sizing table carries. To shrink the buffer while the reader is behind would drop first copies just after a pause.
The tenth is each process's, so two large workers on one machine can reach `net.ipv4.udp_mem` together.

**Room by source was tried, and is not kept.** `experiments/room_by_source.py` splits the same room among eight sockets, by a hash of the sender's address. Of 200 first copies, with 20 forgeries for each in a flood:

| meters | flood | one socket keeps | eight keep |
|---|---|--:|--:|
| each at its own address | none | 200 | 200 |
| | from one address | 15 | 174 |
| | from 16 | 15 | 15 |
| behind two addresses, as with a carrier's NAT | none | 200 | **78** |
| | from one address | 15 | 78 |
| | from 16 | 15 | 14 |

So it stops only a flood from very few addresses, and loses readings with no attack where meters share theirs. To give each socket the whole room would multiply the memory and the 3 s that a flood can take.
A filter with memory needs eBPF, which Debian allows only with a privilege that the process with the keys should not have. It would tell repeats, and still not forgeries. It was not built.
