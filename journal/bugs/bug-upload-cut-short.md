# An upload that a pause cuts short is late as a whole

**Open.** If nodes stand still across a cutoff with part of a gateway's upload in their sockets, even the reports that are whole in that part are late. Restart nodes one at a time, after the totals.

**How it showed.** The promise check paused all seven nodes. One report was whole on every machine, and was told `late`.

**Cause.** All of an upload's tickets come after all its reports, so a cut among the reports leaves none that can be admitted.

**Not fixed.** It needs a new format of uploads, with each ticket beside its report. That would save part of one upload, and nothing that [stayed in the gateway](bug-long-pause-overflows-socket.md).

It was weighed again when [repeats got their own sockets](bug-long-pause-overflows-socket.md), and nothing was built. The format alone would change nothing: a node reads a body whole before it looks at it, and dates it by its last byte. It would have to admit each piece under that piece's own mark, and gateways would have to learn which format a node takes.
To admit the reports whose tickets came would pass the test, which cuts only the last byte, and save almost nothing in a real cut. To admit ticketless reports by their signatures needs no new format, but gives a gateway seconds of the cores at the cutoff.

**Test.** `test_the_whole_reports_of_an_upload_that_a_pause_cuts_short_count` is expected to fail.
