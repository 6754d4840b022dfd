# near-denial-strands-meter: a quick denial kept a meter from waiting for slow sources

**Fixed.** If near liars answered at once that there was no handover, and the honest sources' round trip was over 24 s, a meter could miss a rotation, and was then not counted for as long as that lasted. Two lying operators were enough, or one of its two gateways if it had no other route. No leaked key was needed.

**How it showed.** In [an attack with rival handovers](bug-slow-servers-keep-their-turns.md), 67 of 1,557 meters on slow links had neither caught up nor taken the rival after five hours.
In 900 such starts played again, each of the 19 that were stuck had an operator that denied at once. The retired keys played no part, and one missed rotation is enough.
Beside two liars, with the others 13 s away, a meter was still stuck after two days. So was one beside a lying gateway, whose other gateway was 7 s away, after three hours. Restarts did not help, nor did running through the notice. With round trips of 5 s, every meter followed.

**Cause.** A meter's timeouts [grow with the sources that stay silent](bug-slow-link-handover.md), and a near liar's answers keep the measured round trip short. Two rules in `device/handover_pace.rs` undid the growth.
Unless a handover was on offer or under way, one denial in a round ended the search, so the next began with the shortest timeouts. And each refusal, or time that does not verify, was taken to show that the silences were an outage.
The earlier test of denials had liars that were as slow as the others.

**Fix.** The first rule was mended first. A meter asks on while a source is silent and the denials could all be lies, until the longest timeout has been tried. Of the 19 meters, one stayed stuck.
The second rule now holds only while a reading is in a hurry. From a cutoff to the next close, a refusal shortens the timeouts only if it is the first since the close. So they grow in between, and the next reading's refusal still makes them short.
A timetable may leave under ten minutes for that, or the meter's clock may be before its first close. Refusals that keep coming are then heeded for 15 minutes, and passed over for the next 15.

**Tried.** Keeping the timeouts through a refusal, once an earlier round has had a denial, freed every meter. But a liar that denies during an outage and dribbles after it then made 18 of 120 readings late on a good link, where none had been.

**Test.** `two_near_liars_do_not_hide_a_handover_that_far_operators_serve` and `a_near_gateway_does_not_hide_a_handover_that_a_far_one_serves` fail without the fix.
`two_near_liars_do_not_hide_a_handover_on_the_slowest_link` was the expected failure. It and `nor_do_they_where_some_reading_is_nearly_always_in_a_hurry` fail without the second fix.
`liars_that_refuse_all_through_an_outage_do_not_make_the_next_reading_late` passes before and after it, and guards against what was tried.

The same random starts were played before and after the second fix. Their liars deny, dribble, refuse late or are silent, with up to two gateways and a loss of up to 10%.

| starts | stuck | late readings | starts with fewer late, and with more |
|---|--:|--:|--:|
| 3,000 with round trips of 12 to 47 s, for five hours | 222, now 0 | 10,694, now 5,936 | 651, 52 |
| 1,000 of those with intervals of five minutes | 265, now 0 | 20,470, now 6,185 | 402, 26 |
| 1,947 after an outage in which only liars were heard | 0 | 442, now 441 | 8, 7 |
| 6,052 on good or narrow links, with liars, dead sources or a whole outage | 0 | 1,992, now 1,989 | 3, 0 |

Of 2,996 more starts beside a rival handover, it took 595 both times.

**Cost.** A meter that hears few of its sources asks for longer. With two gateways, one of them dead, its questions take 332 KB a day for 54, and 113 minutes for 5. With one gateway and operators that it cannot reach, 571 KB for 313, and four hours for one.
A refusal then waits longer before it stands, up to the meter's patience. Beside two dead operators nothing changes.
A meter that is turned away with hints, as one that is not enrolled is, and that has a dead gateway and no operators, now asks almost without a pause: 1.3 MB in six hours, where it was 0.3 MB. It sends its reports no more often.
A meter that cannot reach the operators may not ask its gateway for five minutes, so a notice as short as that costs readings. With a notice of two minutes, 103 of 1,360 were late at a rotation, where 21 had been. Production's notice is three hours.
A meter that was stuck now gets as far as [a near gateway's rival](bug-rival-handover-on-the-only-route.md), which took 58 of those 900 meters where it had taken 46.
The second fix has a cost where intervals are short. A meter that liars have refused for 15 minutes of an outage may then give them long turns. With intervals of five minutes, 489 readings of 2,000 such starts were late, where 485 had been.

**Attack.** This was on the first fix. The author found the readings after an outage, beside liars that deny and dribble, on time in all 240 starts.
Someone else then played the meter's core with and without the fix, in simulated time, on a good link and on one that is slow and loses a fifth.
There were 15 sets of sources: gateways with no route to the operators, a dead gateway, two dead operators with and without one, three and five dead, and two liars.
Each had eight stories of three starts, among them a rotation with notice, an outage over one rotation or two, an outage before one, and hints that refuse every report.
Of 10,710 readings, 8,026 were on time, and 8,027 without the fix. The rest had too few operators, were refused, or were late after an outage. As many got a final answer, and as many meters followed.
The outages that differed most were played with 60 starts each: 6,750 of 6,960 on time, and 6,739 without the fix. With the fix or without, no meter sent more than 55 requests for handovers in a minute.
The attack found the costs of hints and of a short notice. With a notice of six minutes, 14 of 14,960 readings were late, and 4 without the fix. With twelve minutes or more it was no worse.
Its relays gave receipts however many operators were dead. It did not play a signed refusal, as of a wrong key or class, beside dead sources, nor a fleet's load on real servers.

Someone else attacked the second fix, together with that of [liars-first-turns](bug-liars-first-turns.md), in 11,200 random starts of the meter's core, before and after. There were seven timetables, with intervals from a minute to an hour, and one whose cutoff is after the next close.
Clocks were up to 450 s off, round trips took up to 44 s, and there were up to three gateways, of which all but one could lie. Liars held their refusals back for the quiet time, denied just within each timeout, sent junk, offered the true handover only now and then, or changed their ways at random.
Of 7,115 meters beside no rival, 119 were stuck before, and none after. Their late readings fell from 38,010 to 11,675, and on good or narrow links from 1,053 to 1,041. Their questions took 111 KB for 160. Nothing spun or panicked.
Some 50 starts had more late readings than before, most of them on slow links. Rivals took 1,713 of 4,085 meters, where they had taken 1,716. One was taken that had not been. Its link failed within 3 s of its start, which left it only liars to hear.
Restarts, steps of the clock and real servers were not played.

**Since then** [a search that asks its sources side by side](../one-sender.md#the-search-for-a-handover) has replaced this fix, and passes the same tests.
