# One operator could stop `roster sync` for good

**Fixed.** An application had reached only one faulty operator, who named it and withheld its rows. With six well operators, nothing more was handed in.

**Found by** an independent test of the operators' tools. A review had suspected it.

**Cause.** The newest application counted however few held it, and the command failed if it could not fetch the rows.

**Fix.** Once a quorum has answered, an application that at most two hold, and whose rows neither gives, is passed over for the next newest.

**Test.** `an_application_that_only_a_liar_holds_and_withholds_stops_no_other`.

**Cost.** None.

**Rerun.** The case that first showed it passes.
