# district-taken-away: nine tenths of a district in a depot still count as cover

**Open.** A utility that takes away nine tenths of a district's meters, and at least 49 in all, can read a home, as can one whose taking the registers have yet to record. Operators with a register are paged within a day of its knowing, and five of them can replace the utility's key and remove the meters.

**How it showed.** It is what is left of [meters-taken-away](bug-meters-taken-away.md). With 49 of 55 meters in a depot and one home listed, the total is opened. A small district that is taken away whole also fills the pool.
Beside two liars, so does any district if one honest operator has no register, is kept from fetching it, or has one that drops a removed meter's line.

**Cause.** A district that lists 90% of its meters has no discount.

**Tried.** No fix is possible that gives a stolen register no veto. Take a district of 50 in which all report, and a register that says that 49 are removed. Either that is true and the utility holds them, or the register is stolen and all is well.
Nodes see the same in both cases, so a rule that refuses the first total lets the thief stop the second, and in that way every total. Only the figure is a choice: a higher one than 90% leaves the utility less, and lets a thief stop districts with fewer meters missing.
Nor can fewer than three sealers' counts decide, or two liars could stop totals. And a meter that no register knows to be gone looks like any other.

**Test.** `meters_give_no_cover_if_the_utility_has_taken_away_nine_tenths_of_a_district` is expected to fail.

**Cost.** None.

**Attack.** The argument holds, by reading. It rests on a choice: that a register which all operators share must not be able to stop totals. Without the exemption this bug would go, and whoever stole such a register could stop every total.
