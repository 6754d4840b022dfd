# While a district is being renamed, its totals can be refused

**Open.** A district's totals are refused as `disowned`, for good, while the registers call it by another name than the roster in force. Keep its name, and rename only its area.

**Found by** an independent test of the clients.

**Cause.** A register disowns each meter to which it gives another district, and goes by the name. Nodes read it at an adoption, when that begins to hold, and hourly while they find a difference. So by reading, no moment for changing the registers is safe.

**A fix to try.** Let a register give a district both names for a time. To guess that a district whose meters all have one other name was only renamed would let a small one that has gone to a depot give cover to the pool. Neither was tried.

**Test.** `a_district_that_the_register_has_only_renamed_keeps_its_cover` is expected to fail.
