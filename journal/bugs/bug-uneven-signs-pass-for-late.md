# Punctual signs that come in pairs are taken to be late

**Open.** If a source's signs of life or untimed telegrams come in pairs, or have just slowed down, a meter takes them to be late, and can lose the readings on both sides of a boundary that no sample follows soon.

**Found by** an independent test of the meters. Signs came every 10 s, each followed by a second 120 ms later. The last sample came 5 to 15 s before a close, and the source was then away until 33 s after it. Both readings were lost, and without the pairs neither was. The same happened some 100 s after the pace went from 1 s to 10 s. After a change from 1 s to 28 s, with a cutoff of 20 s, 4 of 11 readings were late with no outage. No reading was wrong.

**Cause.** Since d18bd55b, `Arrivals::behind_ms` takes the median gap for the pace. Here that is 120 ms or 1 s, so each ordinary gap counts as lateness, and the last sample before a boundary cannot stand for it. Only gaps under 50 ms are taken for one arrival.

**A fix to try.** Weight the median by the gaps' lengths, or take the mean.

**Test.** `punctual_signs_that_come_in_pairs_are_not_late` is expected to fail.
