# spent-copy-misread: a meter read another user's file as its copy of `spent`, and passed over its own

**Fixed.** Another user of the machine could keep a meter that runs without its unit from starting. And a meter whose records were wiped, under a clock that was behind, could sign twice though its copy in memory knew better.

**How it showed.** In an attack on [rolled-back-records](bug-rolled-back-records.md). The first was found by reading: the copy's name can be seen in `/dev/shm`, and taken once the file is gone, as it may be after a logout.
A huge file there was read whole, and one that was changed for a pipe at the right moment would have held the meter for ever. The second was run.

**Cause.** Any plain file of that name was read. And formatting wrote over the copy without adding what it held.

**Fix.** The copy is read only if it is small, and belongs to the key's owner or to root. It is added after formatting too, which no longer writes it.

**Test.** `a_file_that_another_user_has_put_in_its_place_is_not_read`, and `a_wiped_meter_without_receipts_gives_up_what_it_has_signed_since_the_boot`, which failed without the fix.

**Cost.** None.

**Attack.** By reading only, and nothing was found. In `/dev/shm` only its owner or root can replace the file between the look and the read. Another user who has taken the name still leaves the meter without a copy.
