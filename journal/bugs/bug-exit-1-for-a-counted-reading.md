# submit said that a counted reading would never count

**Fixed.** With a damaged `book` or receipt, the same command exited with 1, though the reading was in the total.

**How it showed.** An independent test of the meters emptied each of the two files.

**Cause.** "The meter cannot tell" was reported as a refusal. So were a reading from before an upgrade, and the operators' word that an interval is too old or of another epoch.

**Fix.** All of those give 3. If the book has lost a reading whose receipt is there, the meter makes the report in memory and compares the ids, so the same value gives 0.

**Test.** `a_counted_reading_is_never_said_not_to_count_whatever_is_damaged` fails without the fix.

**Rerun.** The first script passes, unchanged.

**Cost.** Another value for a forgotten interval gives 3 too. It still never leaves the machine.
