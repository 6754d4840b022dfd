# `feed --json` loses lines on a socket

**Fixed.** If the output of `feed --json` was a socket, a reader that restarted missed the lines that it had not read. A line of over 64 KiB could also be torn in a pipe that outlived a stopped feed, which spoilt its repeat.

**Found by** an independent test of the readers' fixes.

**Cause.** [The first fix](bug-json-feed-skips.md) waits only for a pipe, and ends a torn line only in a file.

**Fix.** The socket's buffer is made small, and a line stays owed until twice that buffer has been written after it. Asking the kernel by `SIOCOUTQ` would need no repeats, but no crate in use offers that without `unsafe`.
While a line is written, `lines.writing` in the state names the output. A feed that finds the same output named there first ends the line.

**Test.** `test_lines_that_a_sockets_reader_never_took_are_still_owed`, which was an expected failure, `test_a_sockets_next_reader_misses_no_line_and_gets_few_twice` and `test_a_line_that_a_stop_has_cut_short_in_a_pipe_does_not_spoil_its_repeat`.

**Cost.** On a socket, a restart repeats the last 16 kB of lines. By TCP a line counts as taken once the reader's machine has it.

**Rerun.** The case that first showed it passes.
