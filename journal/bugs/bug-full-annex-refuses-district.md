# full-annex-refuses-district: a lead could name only so many of other slices' disowned meters

**Fixed.** If registers disowned over 131,000 meters of further workers, and three operators' workers also heard nothing from their leads, a safe district could be refused for good.

**Found by** the design of [annexes](../annexes.md). It is what is left of [unnamed-disowned-refuse-district](bug-unnamed-disowned-refuse-district.md).

**Cause.** An annex was one batch, and so fitted one message. A disowned meter that it left out was taken to be listed, unless its own slice's lanes named it.

**Fix.** A lead names those meters in further batches, after its declaration, and writes no annex. Its lane has room for every enrolled meter. A piece that a torn log loses leaves its meters in the count, which is the safe side. None is added to a lane that has begun, so none is taken off twice.
Only the mark of a renamed district had needed the single batch, and nobody sets that now. Stored annexes keep their ruling.

| way | what stopped it |
|---|---|
| Call it a limit, since it takes three faults. | An independent review refused. A passing partition costs a total for good, where only delay is allowed. |
| An untold worker waits if its lead's annex is full. | Only its lead could tell it that. To remember the last interval's word fails after a restart, and in the first interval of a mass. |
| It waits whenever the annex could be full. | That is always, beyond 131,000 meters. A dead lead would then stop its other workers, and three whole operators would no longer suffice. |
| The annex has a digest of the rest, which is fetched before a refusal. | A decided sealer may die, or lie, with the only copy. Leads that go on without it would rule otherwise than those that have it. |
| A bitmap of the other slices | It would take a bit for each meter, but a lead does not have their slots. |
| A Bloom filter, held against the listed meters | It errs on the safe side, but at five million disowned it takes 30% of the others for disowned too. |
| Room only as far as three lanes' counts go | A register that differs could then stall an honest lane. |
| **Further batches** | Chosen, at the cost below. |

**Tests.** `nor_do_silent_meters_cost_a_total_there_if_the_registers_disown_more_than_a_lead_can_name` was the expected failure. Its meters are not enrolled, and so are no longer named at all. `nor_if_the_leads_name_them_in_several_batches_and_the_listed_ones_are_still_no_cover`, which is run by hand, has 440,000 that are, and passed. Its leads must ask for a second piece of the silent meters, so there the totals wait until the partition ends.

**Cost.** With several workers, a liar can make leads fetch 12 more bytes for each meter of the fleet in a branch, beside 72 for each of the slice. That is a third more with two workers, two thirds with four, and 3.7 times as much with sixteen. It is never more than one worker would bear for that fleet, but it adds to [what a far operator must fetch](bug-farther-haul.md), and was not timed. The peer protocol is 13.
