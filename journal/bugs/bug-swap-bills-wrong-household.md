# A household was billed a share of a device that came after it had left

**Fixed.** A statement is shared only over the intervals in which its key was enrolled. A household with none of them is estimated from its own past, or settled by the display.

**Found by** an independent test that played the leads of the others.

**How it showed.** A household took 5 kWh and was billed 248. Its true display was refused as `below_statements`.

**Cause.** Both the figures and the unmetered time were shared by all of a stay's days.

**Fix.** Each household has its own keyed and unstated intervals, for the invoices and the reconciliation alike. The estimate of last resort, from the statement's own rate, is denied to such a household too, since it would show the next one's use.

**Test.** `a_household_has_no_part_in_the_statement_of_a_device_that_came_after_it` fails on the earlier program. Its script passes, with `GRIDSUM_ACCEPT_ONE_DISK` set, since it has one disk.

**Cost.** The new household's check exits with 3, since its meter does not know when it was enrolled. That of an earlier `gridsum-meter` calls the invoice wrong.
