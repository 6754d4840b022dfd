# slow-servers-keep-their-turns: liars that served true handovers slowly made a meter late that slept through many

**Fixed.** If a meter had slept through many rotations, two liars that served it the true handovers slowly had up to 20 s for every one of them, and could make its first reading late.

**How it showed.** It is what was left of [liars-slow-catching-up](bug-liars-slow-catching-up.md). With 1.9 s for each piece, 16 of 21 starts and distances between the liars missed the cutoff.

**Cause.** The sources that had just served a handover in a row were asked first for the next, however long they took.

**Fix.** While it catches up, a meter times each source's turn. Once `f + 1` sources in a row have served a handover, the next round begins where `f + 1` operators have been quickest.
A turn that brings nothing, a rival or a committee file that does not verify counts in full. A source that has not been asked is taken to need twice as long as the quickest, so there is no fixed limit to keep under.
After a gateway's word, after a shorter streak, or where a turn may last over 20 s, the old rule holds.

**Test.** `two_liars_that_serve_true_handovers_slowly_do_not_make_a_meter_late_either` was the expected failure. `nor_do_liars_that_choose_their_pace`, `nor_do_liars_that_differ_beside_operators_that_differ`
and `nor_does_a_quick_liar_that_spoils_its_handovers_beside_a_slow_one` fail without the fix too.
`on_a_slow_link_sources_that_have_failed_do_not_pass_for_the_quickest` fails without the limit of 20 s.

**Cost.** 952 bytes of the Cortex-M0's flash, and four bytes of heap for each source while a meter catches up. A meter may now try a liar or a dead operator that it would have missed by luck.
Beside two liars that cost a random start 30 s at worst, and with three or more operators gone, 72 s on top of 154.
Where operators are gone and datagrams are lost as well, more first readings are late than before: 282 for 249, in 1,877 starts two to six rotations behind.

**Attack.** The old and the new rule were played through 1,141 random starts, twelve rotations behind, with eight kinds of liar, gateways, loss and operators that are gone.
Beside two liars, without loss and with round trips of up to 150 ms, the longest catching up fell from 184 s to 41 s. With only gateways nothing changed.
A first version was slower beside silent sources, and was led to a slow liar each time by a quick one with a spoilt file. Both are mended.
By reading, the times only choose where a round begins. No source is skipped and no offer is kept, so a rival still needs `f + 1` operators, or a gateway that nobody contradicts.

A second attack, by someone who did not write the fix, played the same random starts through the code before and after it. The meter was 1 to 24 rotations behind, with up to two gateways,
round trips of 30 ms to 2 s, loss of up to 10%, liars, operators that are gone, committees of 4, 7 and 10, changing members and a stepped clock.
In 3,094 starts nothing panicked, every meter caught up, and none took a rival. Late readings fell from 892 to 853. The 674 meters that were one rotation behind took the same time to the second.
In 3,738 more starts, two to six rotations behind and beside two liars, late readings fell from 122 to 49. With operators gone in place of liars they rose from 406 to 441 in 3,812, nearly all under loss. So the fix stays.

That attack found one regression, which is mended. On a very slow link, a source that had failed in an early, short turn passed for the quickest. A gateway with retired keys then took 75 meters of 1,431, where it had taken 70.
With the limit of 20 s, it takes 62 of 1,260 under either rule. That it takes any is open as [rival-handover-on-the-only-route](bug-rival-handover-on-the-only-route.md). The two runs of over 3,700 starts were made before that limit.
Each liar still has a first turn, which is open as [liars-first-turns](bug-liars-first-turns.md).

A third attack tried the limit with twelve round trips from 0.1 to 20 s, none to two liars beside a lying gateway, and 14 starts each. In each of the 36 cases as many meters were taken as with no ranking at all.
One liar was enough at 8 and 10 s, for 5 starts of 14. Late readings were not counted.

**Since then** [a search that asks its sources side by side](../one-sender.md#the-search-for-a-handover) has replaced this fix, and passes the same tests.
