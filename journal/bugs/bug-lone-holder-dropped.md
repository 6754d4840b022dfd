# lone-holder-dropped: a reading that reached only one far operator was left out

**Fixed.** With nobody faulty, a reading that reached just one operator, 200 ms away, shortly before the cutoff was left out, and its meter told `late`.

**How it showed.** The check's case `dying-at-cutoff` lost 6 of 9,255 readings.

**Cause.** Once five lanes had settled, an operator waited only 150 ms for the other live ones. The far lane's pass must arrive, and the report must then be asked for, sent and verified.

**Fix.** It waits 0.75 s for a live peer's lane to end, and 2.25 s in all for one that has ended to settle. That covers half a second each way. No wait covers [every distance or load](bug-stalled-lone-holder.md), since a slow holder looks like a dead one. It now [grows with the peer's lag](bug-slow-lone-holder.md).

**Test.** `a_report_that_reached_only_a_far_operator_just_before_the_cutoff_counts` fails without the fix. `dying-at-cutoff` now keeps every rule.

**Cost.** Nothing if every peer is prompt or dead. A liar, or an operator that is far or overloaded, can add 2.1 s to each close, and adds 0.6 s if it merely never ends its lane. The figures for liars in the documents on performance are from before this.

**Attack.** Read only. [Shuttle](bug-shuttle.md) uses the longer wait to hand a far operator a fork before it seals, and now keeps the deadline all the same.
