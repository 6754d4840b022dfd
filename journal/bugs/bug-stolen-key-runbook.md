# The runbook for a stolen key enrolled no key, and operators were told that no row waited

**Fixed.** The runbook has the registers corrected first, and `roster approve` and `roster review` count the rows that their options leave out.

**Found by** an independent test of d9c22dcf.

**How it showed.** Every operator objected `NOT AS IN THE REGISTER`. `roster approve --confirmed` then printed "No rows wait for your approval", while `roster review` showed one. The thief's key went on counting.

**Cause.** The runbook lacked the step, and the message was chosen after the rows had been filtered.

**Fix.** Both commands say how many other rows go on waiting, and how to see them. In JSON, `approve` gives that as `still_waiting`.

**Tests.** `a_new_meter_is_not_enrolled_among_the_utilitys_own_and_the_other_rows_need_nobody`.

**Cost.** None.
