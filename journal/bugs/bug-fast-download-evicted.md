# fast-download-evicted: a crowd could cut the very download that never paused

**Fixed.** A download whose reader took every byte at once was taken for one that had stalled, and a crowd of new connections could have it closed. It also kept a readers' thread to itself meanwhile.

**How it showed.** `a_crowd_of_newcomers_cuts_no_download_that_is_moving` failed in 14 of 150 runs on busy cores.

**Cause.** Progress is noted at the end of a connection's turn, and a turn lasted for as long as its writes succeeded.

**Fix.** A turn ends once it has written 256 KiB.

**Test.** `a_turn_ends_even_if_the_caller_takes_all_that_is_written`. It fails without the fix. The first test then passed 200 times in a row, beside the same load.

**Cost.** One more turn for each 256 KiB of such a download. It was not measured.

**Attack.** Only read, and nothing was found. The count of written bytes is cleared after each turn that reached the limit, so no connection can wait on it for good. Reads keep their own limit in each turn.
