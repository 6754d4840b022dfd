# delays-stop-meter: telegrams that were held up stopped an honest meter

**Fixed.** The check for a source that speaks at each step of its register took a delay for a change of pace, and ended the program.

**How it showed.** In virtual time, at 3,600 W, with a telegram each second that the host dates. Every telegram is then 1 Wh further, and they were held up for 9 s now and then.

**Cause.** The check allowed 2 s of jitter. One delay makes a long run, a short one and a normal one, which were three of the six changes.

**Fix.** Runs must differ by over twice the tolerance, which no delay within the tolerance can do.

**Test.** `telegrams_that_are_held_up_under_a_steady_load_do_not_stop_the_meter`.

**Cost.** An [undeclared source](bug-untold-pace-shows-load.md) in steps of 1 Wh is now found only once the load goes under about 240 W.
