# dribbled-handover: liars held up a meter's search for a handover

**Fixed.** A lying operator could hold a meter's search for a handover for eight minutes, so a meter that the handover took by surprise missed its cutoff.

**How it showed.** Two liars claimed 256 pieces, and sent each after 1.9 s. 13 of 28 meters were late, with five honest operators 50 ms away.

**Cause.** A meter asks one source at a time, and a turn had no limit.

**Fix.** A turn lasts five timeouts, which is 10 s on a good link. That doubles only for every `f + 1` turns that ran out, so liars alone do not lengthen it. Timeouts that grew in an outage shrink again when a report is answered.

**Test.** `liars_that_dribble_a_handover_do_not_make_a_reading_late` is the first reproduction, also after outages. It fails without the fix.

**Cost.** A handover far longer than the usual 8,192 bytes may take several turns on a slow link.

**Attack.** Only read. Two liars cannot double a limit, nor fill the last four round trips, unless lying gateways or silent operators help them.
