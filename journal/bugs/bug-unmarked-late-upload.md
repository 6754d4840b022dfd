# unmarked-late-upload: a node that stood still counts a late upload that does not say so

**Open.** If a node is paused or starting across a cutoff, an upload that reaches it after the cutoff and before it runs again is counted, if its gateway lies, sent it just before the cutoff, or has a slow clock and has never heard from that node. That takes a connection from before the cutoff, and more than one segment on it in the stall. The total is still exact, and the meter is told `saved`. Keep gateways' clocks right.

**How it showed.** It is what is left of [paused-uploads](bug-paused-uploads.md). It needs a stall across the cutoff, and a gateway that does not mark the upload. An honest gateway's resends and slow clock [are mended](bug-honest-gateway-marks-wrongly.md). It lasts only as long as the stall.

**Cause.** A node that has not run knows which bytes came while it stood still, but not when. It takes them for on time, since a false `late` loses a reading for good.

**Tried.** The kernel's receive stamps, on a socket that nobody read across a cutoff. The kernel merges the segments that wait there, and keeps only the last stamp. An upload of 20,000 bytes that came half a second early, with a ping of 17 bytes after the cutoff,
had one late stamp on every byte. So had the same bytes when all came late. No rule on the stamps can count the first and refuse the second, and an honest gateway sends such pings.
Stamps could still prove some uploads late: those that begin after a buffer with a late stamp, or that end with the socket's last byte. That was not built, since a sender that wants to be counted can avoid both.

No change of the format can close it against a liar. Whatever proves that an upload was made after some moment, its sender can leave out: it can make the whole upload on time, and send it later. The node then wakes to the same bytes in both cases.

A stricter rule on the stamps, with gateways that keep quiet before the cutoff, [was built and measured](../upload-stamps.md). It lost 581 to 912 of about 9,380 readings in the cases with paused nodes.
[The kernel's other means](../upload-stamps.md#other-ways-to-date-the-bytes) were then measured. Only a raw socket dates each segment. It needs a privilege, and a flood defeats it.

**Why the fix stays.** The old bug was worse. It needed only the stall, and lost on-time readings for good: 1,322 in one pause of 7 s. This one also needs a gateway that does not mark what is late, and then counts a true, signed reading
once, with an answer that matches the list. No reading is lost, no total is wrong, and the deadline does not move. One operator with a slow clock can already do the same.

**Test.** `a_late_upload_that_does_not_say_so_is_not_counted_by_a_node_that_stood_still` is expected to fail.

**Cost.** None.

**Attack.** The argument was read, and holds: the node wakes to the same bytes in both cases.

**What the kernel proves late is now refused.** Its counters date unread bytes in two cases: their connection was opened after the cutoff, or one segment brought all that is new since the last look.
Such bytes get a mark of that time, 50 ms early for the kernel's ticks. [The journal](../upload-stamps.md#what-is-kept) has why no more is provable.
`test_nor_does_a_late_upload_that_does_not_say_so_if_its_connection_is_late_too` has real nodes, and fails without that. `a_body_that_the_kernel_proves_to_have_come_later_has_a_later_mark` has both cases, and their edges. It costs two system calls for a connection in 50 ms, at most.
A liar can still open its connection early and send two segments, and so can an honest gateway whose long upload is on its way at the cutoff. So the bug stays open.
