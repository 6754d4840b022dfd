# full-annex-refuses-district: a lead can name only so many of other slices' disowned meters

**Open.** If registers disown over 131,000 meters of further workers, and three operators' workers also hear nothing from their leads, a safe district can be refused for good. Each district that has a disowned meter lowers that number by two thirds of one.

**Found by** the design of [annexes](../annexes.md). It is what is left of [unnamed-disowned-refuse-district](bug-unnamed-disowned-refuse-district.md).

**Cause.** An annex is one batch, and so fits one message. A disowned meter that it leaves out is taken to be listed, unless its own slice's lanes name it.
So is one that the interval's roster lacks, because its removal has just taken effect or its enrolment has yet to. Both err on the safe side.

**A fix to try.** Further batches would let liars make a far lead fetch 12 bytes for every meter of the fleet, in each branch. An annex could hold a digest of the rest, which is fetched only if a district would be refused.

**Test.** `nor_do_silent_meters_cost_a_total_there_if_the_registers_disown_more_than_a_lead_can_name` is expected to fail.
