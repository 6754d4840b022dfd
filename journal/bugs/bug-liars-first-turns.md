# liars-first-turns: a meter that has little time to spare for catching up loses it to the liars' first turns

**Fixed.** If a meter had slept through so many rotations that catching up took most of the time to its first cutoff, two liars could make that one reading late. Twelve rotations and a round trip of 500 ms were enough.

**How it showed.** It is what is left of [slow-servers-keep-their-turns](bug-slow-servers-keep-their-turns.md), and breaks DG5 of [the list of promises](../../tests/promises/LIST.md) for such a meter.
Of 130 random starts beside two liars, with round trips of 150 to 450 ms and up to two gateways, 34 took over 58 s. None did without liars.

**Cause.** A meter asks one source at a time, and learns that one is slow only by giving it a turn of up to 10 s.

**First fix.** Only the time to spare has grown. Once `f + 1` operators in a row have each served a handover within 6 s, a meter asks the next source for the first piece at once, without the short question. That saves one round trip in four.
The same 12,000 random starts were played before and after, with liars, dead sources, outages, slow and narrow links, and rivals. In the 2,005 beside liars, late readings fell from 490 to 428.
In all, 204 starts had fewer late readings and 4 had more, each of those with a tenth of its datagrams lost. No more meters were stuck, or taken by a rival.

**Tried.** Ranking the sources halved the late starts on such links, from 68. No order can spare a source's first turn. Shorter turns [strand meters on slow links](bug-slow-link-handover.md).

A probe was built and undone. It sent the short question to all operators at once, and timed the fifth that had a handover. Up to two turns then ended as soon as an answer took twice as long, and 200 ms more.
In 1,820 starts beside liars, late readings fell only from 437 to 424. Of 10,000 starts of all kinds, 77 were worse, 17 of them without any loss, and a rival took a meter that it had not taken before.
A lost datagram or a narrow link looks like a liar to it, and a liar can keep just within its limit.

Leaving out the short question after any one quick source was built too. Near liars with retired keys then took 42 of 1,054 meters on narrow links, where they had taken 30.

Fetching from several sources at once was not built. It takes a buffer of up to 8 KB for each, and the firmware's heap has room for one more at most, which two liars can fill.

Asking one source for all of its later pieces at once was built, in [this patch](../../experiments/pieces-side-by-side.patch), and left out. It keeps the turns and the wait for rivals, and passes the tests of handovers.
Twelve rotations behind, a meter was then on time up to a round trip of 700 ms without liars, for 500 before. Beside two liars it was 450 ms for 400, so the expected failure stayed. And a gateway or a node that is short of room serves only one piece at a time.

**Test.** `two_slow_liars_do_not_make_a_meter_late_that_has_little_time_to_spare`, at 350 ms, fails without the fix. `nor_one_whose_link_is_slower_still`, at 500 ms, was expected to fail.
`quick_rivals_do_not_keep_a_meter_from_the_short_question` guards the narrow links.

**Cost.** After a rotation, one question for the next handover is a kilobyte long.

**Attack.** Someone else played it in [the attack on near-denial-strands-meter](bug-near-denial-strands-meter.md), with paths that were narrow to some operators or to all. Liars served true handovers quickly, and then dribbled the next or offered its rival.
On production's timetable, 522 starts on such paths had 203 late readings for 204, and rivals took 21 of 493 meters both times. Nothing was found.

**Second fix.** [A handover is fetched once](../one-sender.md#the-search-for-a-handover), and the questions go side by side. That takes 6 round trips for each rotation, where it took 9 to 12. Turns go to whoever has cost the least.
The expected failure passes unchanged. Each liar can still have one turn of up to 10 s, which is the 20 s that are promised, so a meter with less than that to spare can be late.
