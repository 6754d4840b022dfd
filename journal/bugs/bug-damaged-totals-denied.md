# damaged-totals-denied: a mirror denied totals that waited for their repair

**Fixed.** If a file of totals was damaged and could not be written again at once, the mirror answered 404 for that published interval for up to 5 s.

**How it showed.** A real node's folder of public totals was removed. Its mirror then said that published intervals were not published.

**Cause.** [The search for damage](bug-rot-never-repaired.md) takes such totals out of those that are written, and the index was a copy of that set. A mirror believes an index until the status is 5 s old.

**Fix.** While a node runs, its index only gains totals. The mirror answers 500 for a damaged file until it is repaired.

**Test.** `totals_that_cannot_be_written_again_are_not_denied`, which fails without the fix.

**Cost.** None.

**Attack.** On seven real operators of two workers each, after a change of rows and a rotation. With a repair that could not be written, and with the folder of totals removed, each worker's mirror answered 500 for 12 to 16 s and never 404. The program from before the fix answered 404 in both.
A worker whose store was older than its damaged public totals, and a wiped one, answered 500 or 503 and then 200. An interval in the future still got 404. Pruning was only read: it does not remove totals. No fault of the fix was found.
A removed folder is made again only by a restart.
