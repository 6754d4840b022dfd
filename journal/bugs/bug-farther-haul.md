# farther-haul: liars can still make a far operator fetch too much

**Open.** With two million meters and an honest operator two seconds away each way, two liars can make the totals 8 s late if its link has only 300 Mbit/s, and 36 s late beside a tenth of hacked meters. The totals are right. Keep operators within half a second of each other.

**How it shows.** In the simulator of load, once each, in seconds from the cutoff, of 60 allowed. The figures in brackets are from before [laps overlapped](../overlapping-laps.md).

| the far operator | `graft`, 1 s away | `haul`, 1 s | `graft`, 2 s | `haul`, 2 s |
|---|--:|--:|--:|--:|
| has 10 Gbit/s | 37 (41) | 38 (43) | 55 (**81**) | 52 (**76**) |
| has 300 Mbit/s | 36 (48) | 41 (**63**) | 59 (**87**) | **68** (**93**) |
| [alone gets a tenth of the reports](bug-far-fetch.md) | 55 (**64** to **71**) | 55 (**66**) | **96** | **95** |

Other trials were late before, and were not run again. They had links of 10 Gbit/s, compact batches, and a tenth of the meters telling the far operator another reading. `graft` took **63** s at half a second with syncs of 0.7 s, and `haul` **106** s at a second with such syncs.
At 1.5 s even `phantom` took 57 to **71** s, by the seed. At 2 s several had no totals when they ended, 120 s after the cutoff.

The simulator does not model TCP's window. At these distances a real connection needs buffers of some 80 MB to do as well.

By argument, two seconds are at risk from about 29,000 meters in a slice. Beyond that, [shuttle](bug-shuttle.md) can pad its forks until each takes three round trips again. That was not run.

**Cause.** Liars choose how much a needed operator must fetch before the totals: up to four branches, of 72 bytes for each meter of the slice, and at a lead of several workers [12 more for each of the fleet](bug-full-annex-refuses-district.md). Every holder sends a copy, which fills a narrow link. Hoarded reports must be fetched first.

**Tried.** [Racing](bug-graft.md) every holder, and then overlapping its laps. [Keeping hidden branches from being decided](../heavy-seals.md) mended nothing, and was taken out.

**Test.** `an_operator_two_seconds_away_fetches_them_in_time_beside_hoarding_meters_too` is expected to fail. Three that were now pass:
`an_operator_two_seconds_away_fetches_the_longest_decided_branches_in_time_and_loses_nothing`, `so_does_an_operator_a_second_away_beside_hoarding_meters` and `an_operator_two_seconds_away_fetches_in_time_the_long_lanes_that_all_its_peers_have_followed`.

**Cost.** One more message between peers, and up to half as many bytes again under such an attack.
