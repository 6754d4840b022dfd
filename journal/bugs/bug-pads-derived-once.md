# pads-derived-once: one fault in deriving a pad can open a meter's readings

**Fixed.** A fault could leave a pad that its coalition can guess, such as a copy of another pad. Those two operators then read every report until the meter restarts, or the epoch ends.
If it left the exchange secret zero, anyone could. A pad that is merely garbled stays secret. Reports with a wrong pad fit at most two operators, so none is saved.

**How it showed.** By reading what both runs of a report share, in [an attack on privacy](../attacking-privacy.md). The guide to porting had come to say that it takes "the same fault twice". No instruction was really skipped: the test puts the wrong pad in.

**Cause.** Reports are made twice, but pads were derived once.

**Fix.** Every meter derives them twice, from the seed and the committee's keys, and makes no report unless both agree. Refusing equal pads would have caught one such fault among many.
It stood as a limit at first, on the guess that this would nearly double a Cortex-M0's time to its first receipt. But the pads are only a quarter of that.

**Test.** `a_glitch_in_any_pad_of_either_derivation_gives_no_dealer` fails without the comparison.

**Cost.** The first report after a boot or a handover takes an M0 about 300 million instructions more.
