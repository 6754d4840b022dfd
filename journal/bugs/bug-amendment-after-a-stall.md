# In a stall, the office billed a replaced key as exact

**Fixed.** If totals stalled for longer than the notice, from the interval that adopted a new key, the thief's statement got an exact invoice of -28.00.

**Found by** an independent test of the core, which paused the second workers of three operators.

**Cause.** The office counted the roster as known for a notice from the last close, by its clock. But an older interval that has no totals yet can still adopt a change. [An earlier play](bug-unheard-amendment-billed.md) had paused whole nodes, which then deny nothing.

**Fix.** The notice is counted from the oldest interval that five operators' statuses leave open, which is asked before the history. Going by the office's own totals would not do: one operator can serve totals while five still deny their adoption, and a restored office would wait for a year of them.

**Test.** `nor_while_a_stall_holds_up_the_amendment`.

**Cost.** Seven small requests in each pass. Statements wait while totals are over a notice behind their period's end.

`statements_reach_the_office_by_every_way_and_a_home_checks_its_invoice` had nodes that make no totals for a week, which is such a stall. Its notice is now as long as that week, and nothing else changed.

**Rerun.** The case that first showed it passes.
