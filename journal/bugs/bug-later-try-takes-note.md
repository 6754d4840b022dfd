# A later reading took a retry's note

**Fixed.** If `submit --wh 1000` ended with 3, and then a reading with `--interval` did too, the first command's retry was signed for a later interval.

**Found by** an independent check of the fix for [submit-retry-still-misdated](bug-submit-retry-still-misdated.md), which caused it.

**Cause.** Whichever try ended with 3 last had [the note](../retries-of-submit.md).

**Fix.** A try that names its interval never replaces the open note of one that did not.

**Test.** `a_later_reading_that_names_its_interval_leaves_a_retry_its_own` fails without the fix.

**Cost.** None.

**Rerun.** The case that first showed it passes.
