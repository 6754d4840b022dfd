# page-alarms-silenced: a liar's proof against itself stopped the page's alarms

**Fixed.** After one liar served a true proof of its own fork in interval 2^40, the page never showed another alarm.

**How it showed.** Every redraw threw "Invalid time value", before new elements were added.

**Cause.** Evidence of any interval was taken, and a date was made of it.

**Fix.** Evidence about intervals that cannot be open yet is passed over, and a proof must be about what its label says. The commands print such an
interval as a number, and Python reads no evidence.

**Test.** `test_a_liars_proof_against_itself_does_not_silence_the_alarms` is the first reproduction, and fails without the fix.

**Cost.** None.

**Attack.** The change was read by someone who did not write it, and its tests were run again. Nothing was found. No new attack was run.

**Attack by running.** In 14 runs in Chromium, after a rotation, two liars answered first with old totals, with proofs against themselves for intervals up to 2^64 - 1, and with random values in the place of any field. No script failed, and the alarm for overdue totals came each time.
