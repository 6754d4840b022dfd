# A later history showed less than an earlier one

**Fixed.** `gridsum history` showed N amendments, and a command that began up to 194 ms later showed N - 1 and exited with 0. That breaks DR5, and took no fault.

**Found by** a failure of `a_stall_that_hides_the_handover_to_a_newcomer_loses_no_reading` in CI, which an independent test of the core traced to the product. It followed 1 change in 20 with disks in memory, and about a third where syncs took 50 ms.

**Cause.** A reader took an adoption from the first operator that served it, and ended the history at five denials. Operators begin to serve an adoption up to some hundreds of milliseconds apart, so one could serve it while five still denied it.

**Fix.** `Reader::complete` returns only once five serve the last adoption that it added. Three of those are honest, so no five can deny it afterwards, whatever two liars say. If that takes over 15 s, the history is incomplete, and the command exits with 3. [The options, and the other places that were looked at](../lasting-answers.md).

`gridsum calendar list` had the same race. It waits likewise, and says so if too few serve what it prints.

**Test.** `a_later_history_has_the_amendment_that_an_earlier_one_showed`, `a_history_whose_last_amendment_too_few_serve_is_incomplete` and `a_list_of_calendars_that_a_later_one_could_take_back_says_so`. Each fails without the fix.

**Cost.** Seven more requests, whose bodies are not read, and the wait for the fifth operator.

**Rerun.** The case that first showed it passes.
