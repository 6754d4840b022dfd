# meter-keeps-first-cutoff: after a ceremony shortened the cutoff, meters lost every reading

**Fixed.** Each wait now goes by the committee in charge of its interval, in firmware too.

**Found by** an independent test of d9c22dcf, on real processes.

**How it showed.** The cutoff went from 30 s to 12 s. Meters with a telegram every 10 s went on holding each reading for the next telegram, and 55 of 55 were told `late` in every interval. A restart did not help.

**Cause.** The recorder was given the timetable of the meter's committee file, once.

**Fix.** [No moment is kept](../the-moment-of-sending.md). The same mistake was in three more places:

- A script's rows got their fixed moment only if the file's cutoff was 60 s or more.
- A reading was withdrawn only until the *newest* committee's cutoff. During the notice of a shorter one, a reading that was known to be wrong could so be sent and counted.
- `gridsum audit --month` went by the file's cutoff, and named false gaps after a longer one. The auditor now keeps the handovers beside its record.

**Test.** `a_reading_is_held_by_the_cutoff_of_its_own_committee`, the four after it in `moments.rs`, and `a_months_report_goes_by_each_committees_own_cutoff`.

**Cost.** Some flash, which [the entry](../the-moment-of-sending.md#cost) gives.
