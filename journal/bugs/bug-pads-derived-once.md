# pads-derived-once: one fault in deriving a pad can open a meter's readings

**A limit.** A fault may leave a pad that its coalition can guess, such as a copy of another pad. Those two operators then read every report until the meter restarts, or the epoch ends.
If it left the exchange secret zero, anyone could. A pad that is merely garbled stays secret. Reports with a wrong pad fit at most two operators, so none is saved.

**How it showed.** By reading what both runs of a report share, in [an attack on privacy](../attacking-privacy.md). The guide to porting had come to say that it takes "the same fault twice". No instruction was really skipped: the test puts the wrong pad in.

**Cause.** Reports are made twice, but pads are derived once.

**Tried.** Nothing was built.

- Deriving them twice would catch it. But the first report after a boot already waits for the pads, and a Cortex-M0 takes 1,155 million instructions to its first receipt, against about 120 million for a later one. Nearly doubling that would put that reading at risk after every power cut and handover.
- Refusing equal pads would catch one such fault among many.

**Closed as a limit.** The meter's host is trusted, and c17f7cf5 had no defence against faults at all. The guide again says that injected faults are not defended against.

**Test.** `a_pad_that_is_derived_wrongly_opens_readings_only_if_its_coalition_can_guess_it` pins the edge.
