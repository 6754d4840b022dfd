# unmarked-late-upload: a node that stood still counts a late upload that does not say so

**Open.** If a node is paused or starting across a cutoff, an upload that reaches it after the cutoff and before it runs again is counted, unless its gateway marks it as late. The total is still exact, and the meter is told `saved`. Keep gateways' clocks right.

**How it showed.** It is what is left of [paused-uploads](bug-paused-uploads.md). It needs a stall across the cutoff, and a gateway that lies, has a slow clock, or sends again what it first sent on time. It lasts only as long as the stall.

**Cause.** A node that has not run knows which bytes came while it stood still, but not when. It takes them for on time, since a false `late` loses a reading for good.

**Tried.** The kernel's receive stamps on TCP were considered, and not built. The kernel merges the segments that wait in a socket and keeps the last stamp, so an upload that came on time looks late once any byte follows it.
They could still prove some uploads late: those that begin after a buffer with a late stamp, or that end with the socket's last byte. A sender that wants to be counted can avoid both.

**Test.** `a_late_upload_that_does_not_say_so_is_refused_by_a_node_that_stood_still`, an expected failure.

**Cost.** None.
