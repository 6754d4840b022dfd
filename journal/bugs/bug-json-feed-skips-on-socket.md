# `feed --json` loses lines on a socket

**Open.** If the output of `feed --json` is a socket, a reader that restarts misses the lines that it had not read. Use a pipe or a file. A line of over 64 KiB can also be torn in a pipe that outlives a stopped feed, which spoils its repeat.

**Found by** an independent test of the readers' fixes.

**Cause.** [The first fix](bug-json-feed-skips.md) waits only for a pipe, and ends a torn line only in a file.

**A fix to try.** Wait until `SIOCOUTQ` is 0. No crate in use offers that without `unsafe`, which only `meter-c` may have. Or keep a socket buffer's worth of lines owed. For the torn line, grow the pipe to hold it. None was built.

**Test.** `test_lines_that_a_sockets_reader_never_took_are_still_owed`, which is expected to fail. The torn line has none.
