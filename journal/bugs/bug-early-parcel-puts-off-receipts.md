# One early parcel at a fast gateway put off a mesh's receipts

**Fixed.** At a mesh's gateway whose clock was ahead, one parcel for a later interval made every deferral ask for a wait of up to 92 minutes, and took away the receipts' share of a full link.

**Found by** a reading of the fix of [slow-gateway-refuses-all](bug-slow-gateway-refuses-all.md). A test of the gateway on real sockets then showed it.

**Cause.** A gateway lets in what is on time by its own clock or by the operators'. A link's pacer goes by the latest cutoff of any parcel, and that was measured by the operators' time alone, so it could be a day away.

**Fix.** A parcel whose interval has not opened by the corrected time brings no cutoff.

**Test.** `a_parcel_that_only_a_fast_clock_lets_in_puts_off_no_other_meters_receipt` fails without the fix.

**Cost.** None.
