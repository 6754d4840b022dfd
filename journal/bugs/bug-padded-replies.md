# padded-replies: a liar's replies could hold four times the memory that was reckoned

**Fixed.** A lying operator could keep 64 MiB of junk waiting for a core in each open interval, and could keep a window of 16 MiB while it delivered nothing.

**How it showed.** In an attack on [far-fetch](bug-far-fetch.md), by reading and then in the two tests.

**Cause.** A reply's reports were counted but not measured, so each of 32 replies could take 2 MiB. And only a reply could shrink a stretch.

**Fix.** A reply is refused if one of its reports is longer than any can be. A request that is lost takes its size off the stretch.

**Test.** `a_reply_with_a_padded_report_does_not_wait_for_a_core` and `a_peer_that_stops_answering_loses_its_stretch`. Each fails without its half of the fix.

**Cost.** None.

**Attack.** Only read, and nothing was found. A reply is bounded in the count and in the length of its reports before it waits, and one to a probe must be empty.
