# holiday-band-ends-calendars: an approved standing file made no calendar for a period without a holiday

**Fixed.** A band of `dates` alone passed the review, and five operators approved it. The first period without such a date then had no calendar, and so no later one had a bill.

**Found by** an independent test of d9c22dcf, on real processes.

**Cause.** The review compiled only the first period and those with a named date.

**Fix.** `review` and `approve` compile every period until a year after the last named date. The error names the period, and says to give the dates another band's name. To leave an empty band out of its calendar would have had tariffs refused that name it.

**Test.** `a_standing_file_that_lacks_a_band_in_a_later_period_fails_its_review` fails without the fix.

**Cost.** None. A file that is approved already must still be replaced.
