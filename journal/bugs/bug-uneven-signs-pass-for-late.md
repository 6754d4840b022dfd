# Punctual signs that come in pairs were taken to be late

**Fixed.** If a source's signs of life or untimed telegrams came in pairs, a meter took them to be late, and could lose the readings on both sides of a boundary that no sample followed soon.

**Found by** an independent test of the meters. Signs came every 10 s, each followed by a second 120 ms later. The last sample came 5 to 15 s before a close, and the source was then away until 33 s after it. Both readings were lost, and without the pairs neither was. The same happened some 100 s after the pace went from 1 s to 10 s. After a change from 1 s to 28 s, with a cutoff of 20 s, 4 of 11 readings were late with no outage. No reading was wrong.

**Cause.** Since d18bd55b, `Arrivals::behind_ms` takes the median gap for the pace. Here that is 120 ms or 1 s, so each ordinary gap counts as lateness, and the last sample before a boundary cannot stand for it. Only gaps under 50 ms are taken for one arrival.

**Fix.** The pace is the median or the mean, whichever is longer. In the mean, the longest eighth of the gaps count for no more than the longest of the rest. A plain mean, or a median weighted by length, would take one stall among a few gaps for the pace, and so hide it.

A source that has just slowed down is still taken to be late for up to 32 gaps. Those are the arrivals of [a backlog that drains slowly](bug-slow-backlog-in-mid-run.md).

**Test.** `punctual_signs_that_come_in_pairs_are_not_late` was the expected failure, and now has threes too.

**Cost.** Where over an eighth of the gaps are stalls, each is reckoned shorter than it is.
