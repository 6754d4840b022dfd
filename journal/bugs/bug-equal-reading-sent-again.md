# equal-reading-sent-again: a clock that was set back learned which quarter hours were equal

**Fixed.** Whoever set a meter's clock back to an interval that it had signed saw its report once more if the new quarter hour's reading was the same to the Wh, and nothing otherwise.

**How it showed.** After a reading of 251 Wh the same interval was shown three times more. With 250 and 252 Wh the meter was silent, and with 251 it sent. So one reading that the attacker knows, such as a zero, gave away each later one that equals it.

**Cause.** A reading from samples was posted as one from `submit` is, and posting the same reading again makes it wait for a receipt again.

**Fix.** Samples no longer change a reading that may have been signed. [An interval that the meter had forgotten](bug-equal-readings-show.md) was another road.

**Test.** `a_clock_that_shows_an_interval_again_learns_nothing_of_the_second_reading` is that case. It failed without the fix.

**Cost.** Playing a recording again no longer fetches a receipt whose file has been lost. `submit` still does.

**Attack.** The road through samples was only read, and held. In a test, `submit` without `--interval` [still shows the same bit](bug-equal-reading-submitted-again.md).
