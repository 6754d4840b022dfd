# The demo's week asked for its statements too soon

**Fixed.** On a busy machine, `gridsum-lab demo` and `gridsum-lab week` could end with `meter 1001 has no receipt for a statement: None`.

**Found by** `tests/test_settlement.py`, once, on three cores at a load of about 100.

**Cause.** The office calls for a period's statements only when it knows that no amendment of that period is missing. It notes that apart from its totals, and either can come first. The week waited only for the totals. Its meters ask once, where a real one asks again, so the answer `Wait` ended the run.

**Fix.** The week also waits until the office knows the roster to the period's end.

**Test.** None, since it would take a whole week. A trigger in the office's database held that note back until 10 s after the meters' turn had come. One run without the fix ended with the same message, and one with it passed.

**Not certain.** The first failure's logs were removed with the demo's folder. An office that fails to answer also says `Wait`, and that still ends the week.

**Cost.** None.
