# full-annex-refuses-district: a lead can name only so many of other slices' disowned meters

**Open.** If registers disown over 131,000 meters of further workers, and three operators' workers also hear nothing from their leads, a safe district can be refused for good. Each district that has a disowned meter lowers that number by two thirds of one.

**Found by** the design of [annexes](../annexes.md). It is what is left of [unnamed-disowned-refuse-district](bug-unnamed-disowned-refuse-district.md).

**Cause.** An annex is one batch, and so fits one message. A disowned meter that it leaves out is taken to be listed, unless its own slice's lanes name it.
That errs on the safe side.

**Tried on paper.** Nothing was built.

| way | what stopped it |
|---|---|
| Call it a limit, since it takes three faults. | An independent review refused. A passing partition costs a total for good, where only delay is allowed. |
| An untold worker waits if its lead's annex is full. | Only its lead could tell it that. To remember the last interval's word fails after a restart, and in the first interval of a mass. |
| It waits whenever the annex could be full. | That is always, beyond 131,000 meters. A dead lead would then stop its other workers, and three whole operators would no longer suffice. |
| The annex has a digest of the rest, which is fetched before a refusal. | A decided sealer may die, or lie, with the only copy. Leads that go on without it would rule otherwise than those that have it. |
| Further batches | It is sound, and the one to try. But a liar can then make a far lead fetch 12 bytes for every meter of the fleet in each branch, which from six workers on is more than its reports allow. |

**Test.** `nor_do_silent_meters_cost_a_total_there_if_the_registers_disown_more_than_a_lead_can_name` is expected to fail.
