# A meter's only line was put off after its adoption, and nothing was said

**Fixed.** With one line for each meter, a removal or a swap that was put off after its adoption left the home uncounted, and `roster sync` exited with 0.

**Found by** an independent test of the operators' tools.

**Cause.** [The earlier fix](bug-postponed-visit-goes-unnamed.md) looked only at meters that have a line which is not met.

**Fix.** A lone line that is met and dated ahead is named, if the row before it stops counting sooner. A new meter that is enrolled early loses nothing, and is not named.

**Test.** `a_meters_only_line_is_named_if_it_is_put_off_after_its_adoption`.

**Cost.** None.

**Rerun.** The case that first showed it passes.
