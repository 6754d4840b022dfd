# estimate-shows-few-in-a-band: an estimate followed the few homes that fed in during one band

**Fixed.** If fifty homes fed in by day and only two by night, a silent home's estimated export by night followed the smaller of those two.

**How it showed.** In an attack on [estimates-leak](bug-estimates-leak.md). It was 32 kWh, from that home's 20.

**Cause.** The floor of 50 counted the homes that fed in at all, and not those in each band.

**Fix.** Export is shared only among the bands in which 50 peers have fed in, or evenly if there is none. Import has no such floor, since nearly every home takes some in each band.

**Test.** `an_estimate_does_not_follow_the_few_homes_that_feed_in_during_one_band`, which fails without the fix.

**Cost.** Estimated export can be in the wrong band. Its sum is the same.

**Attack.** Only read. A suspicion that was not run: a merged figure counts in each of its bands. So fifty homes whose night is merged with their day lift the floor, and the night's share then moves with the few batteries, though mixed with those fifty.
