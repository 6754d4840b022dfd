# first-reading-late: the README's first reading could be told `late`

**Fixed.** On two cores, a newcomer who followed the README while the demo was billing had their first reading told `late`.

**How it showed.** The demo printed no interval for 70 s, though intervals went on.

**Cause.** The README had the reader count from the last interval on the screen.

**Fix.** It has them count from the one that `gridsum status` names.

**Test.** `test_the_first_reading_counts_from_the_committees_status` fails without the fix. The first reproduction has this way as its control, which
worked. It was not run again.

**Cost.** None.
