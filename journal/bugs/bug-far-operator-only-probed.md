# far-operator-only-probed: a counted meter could wait for its receipt for ever

**Fixed.** It was new with the meter's probes, and never released.

**How it showed.** In the promise case `liars-haul`, nine of 9,619 meters still had only four acks 200 s after the cutoff.

**Cause.** Only two liars and one far operator were left to ask. After a liar had said to wait, the meter probed the next operator. Its turn ended before the answer came, so it was never asked for its verdict.

**Fix.** After the cutoff, a meter that has `f + 1` verdicts sends no more probes. With fewer, more honest operators are left than there are liars, so one of them follows another.

**Test.** `a_far_operator_between_two_liars_is_asked_for_its_verdict` fails without it.
