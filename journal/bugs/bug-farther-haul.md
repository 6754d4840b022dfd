# farther-haul: liars can still make a far operator fetch too much

**Open.** With two million meters, two liars can make the totals late, by 33 s in the worst trial with honest meters, if an honest operator is two seconds away each way, or a second away behind a link of 300 Mbit/s. Beside a tenth of hacked meters a second is too far on any link, or half a second if its syncs take 0.7 s, and at two seconds they can be over a minute late. At two seconds, slices of over 29,000 meters are at risk too. The totals are right. Keep operators within half a second of each other.

**How it showed.** In the simulator of load, in seconds from the cutoff, of 60 allowed:

| the far operator's link | `graft`, 1 s away | `haul`, 1 s | `graft`, 2 s | `haul`, 2 s |
|---|--:|--:|--:|--:|
| 10 Gbit/s | 41 | 43 | **81** | **over 60** |
| 300 Mbit/s | 48 | **63** | **87** | **93** |

If a tenth of the meters also [send to the far operator alone](bug-far-fetch.md), on links of a gigabit, `graft` takes 44 s at half a second and **64** to **71** at a second, and `haul` 23 and **75**.

On links of 10 Gbit/s, with compact batches and a tenth of the meters telling the far operator another reading, `graft` takes **63** s at half a second with syncs of 0.7 s, and `haul` **106** s at a second with such syncs.
At 1.5 s even `phantom` takes 57 to **71** s, by the seed. At 2 s several such trials had no totals when they ended, 120 s after the cutoff.

The simulator does not model TCP's window. At these distances a real connection needs buffers of tens of megabytes to do as well.

By argument, the limit for two seconds is about 29,000 meters in a slice. Beyond that, [shuttle](bug-shuttle.md) can pad its forks until each takes three round trips again. That was not run.

**Cause.** Liars choose how much a needed operator must fetch before the totals: up to four branches, of 72 bytes for each meter of the slice.

**Tried.** [Racing](bug-graft.md) every holder, with windows of up to 24 MiB. Before it, a second was too far on any link. Larger windows need more memory for each peer, and copies already fill a narrow link.
[Keeping hidden branches from being decided](../heavy-seals.md) brought `haul` from 76 s to 26 s, and was taken out. Lanes of real reports that all other operators have followed still take 83 s, so five signatures on each sealed head would be no cure either.

**Test.** `an_operator_two_seconds_away_fetches_the_longest_decided_branches_in_time_and_loses_nothing`, `so_does_an_operator_a_second_away_beside_hoarding_meters` and
`an_operator_two_seconds_away_fetches_in_time_the_long_lanes_that_all_its_peers_have_followed` are expected to fail.

**Cost.** None.
