# The ends of a range were misread

**Fixed.** Python read `01.10.2026` as 10 January, and turned the sign of `UTC+02:00`. The command and the API dropped a zone in brackets.

**Found by** an independent test of the clients.

**Cause.** pandas guesses, and a local time in `jiff` passes over the brackets.

**Fix.** All three refuse these.

**Test.** `test_a_time_that_could_be_misread_is_refused_everywhere`.

**Cost.** Python takes text only in ISO forms.

**Rerun.** The case that first showed it passes.
