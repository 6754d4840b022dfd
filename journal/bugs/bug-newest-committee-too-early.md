# A meter with the newest committee file lost its readings until the handover

**Fixed.** A meter that was set up with `history --newest-committee` during a notice lost every reading until that committee took over, which is up to three hours.

**Found by** an independent test of the meters, which lost 9 of 9 on each of two routes.

**Cause.** A committee's file does not say when it takes over, so the meter dealt every reading to it.

**Fix.** The command prints the committee that is in charge. A meter that is given a later one [fetches its predecessor](../early-committee-file.md).

**Test.** `a_meter_whose_committee_has_yet_to_take_over_loses_no_reading` fails without that search.

**Cost.** 2.1 KB of flash, so the Cortex-M0's image leaves the search out, and must be given a committee that has taken over. Until a meter's first receipt, the predecessor's keys can open one notice of its readings.

**Rerun.** The case that first showed it passes: none of 24 readings is lost.
