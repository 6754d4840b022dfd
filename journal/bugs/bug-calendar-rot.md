# calendar-rot: a damaged calendar kept the true one out

**Fixed.** One flipped bit in a stored calendar made a node offer the damaged one, and refuse the true one, for good.

**How it showed.** A test flipped a bit in each byte of the file in turn.

**Cause.** The file has no checksum. What still decoded was held as published, and each peer's true copy then looked like its rival.

**Fix.** A file that none of its own approvals fits is skipped. Damage to the signatures alone was already mended by the next copy.

**Test.** `a_calendar_that_has_rotted_is_replaced_by_a_peers`, which is the first reproduction.

**Cost.** One signature is checked for each calendar at a start.

**Attack.** The change was read by someone who did not write it, and its tests were run again. Nothing was found. No new attack was run.

**Attack by running.** A real node was restarted 14 times with a random bit of its stored calendar flipped, or the file cut. Each time it served the true calendar within 6 s. The record in the key folder was not damaged.
