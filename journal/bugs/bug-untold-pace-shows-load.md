# untold-pace-shows-load: samples at each change show the load, unless the meter is told of them

**Open.** If firmware takes a sample whenever a register moves, against its guide, the reports' timing shows the load. With any such source that gives no signs of life, so do missing reports at a low load. Give samples at [a steady pace](../../docs/meters.md#samples-need-a-steady-pace).

**How it showed.** It is what is left of [samples-pace-reports](bug-samples-pace-reports.md). Telegrams, Home Assistant and the example firmware are not affected.

**Cause.** Such a meter's reading waits for the first sample after the close, and often for the second.

**Tried.** The option is the cure where it is given. The meter cannot give it itself, since a steady sampler in a home with a steady load gives the same samples, and a meter that changed its moment on seeing them would show that. So any fix must move the reports of steady samplers too.

That was built and undone: `Meter::turn` gave every meter the fixed moment, 32.5 to 36.3 s after the close. The test then passed, and nine others of the meter's core failed. Some may only expect the old moment. Among them:

- `a_silent_gateway_costs_no_reading_where_the_cutoff_is_longer_than_an_interval` got no receipt in the time that it allows.
- `a_meter_that_was_held_up_sends_every_reading_that_can_still_count` sent two of its three.

`one_failed_read_does_not_make_a_reading_late` and two tests of rotations on slow links failed too. It would also put a whole fleet's reports into 4 s, which was not run.

**Fixed in part.** A source that is declared is now [sampled at its signs of life](../steady-pace.md), and one that gives none is refused. `gridsum-meter` also stops with an error once an undeclared live source has moved by one and the same step
through six changes of its pace. Firmware has no such check, and no option that would invite such samples.

**What is left.** Under a steady load, an undeclared source gives the very samples of a steady one. At 0 W it gives none, as a dead one does. The meter's host is trusted to keep the pace.

**Test.** `rows_that_come_at_each_step_are_refused_though_nobody_has_said_so` shows the refusal, and `undeclared_rows_at_each_step_do_not_show_a_steady_load` fails without the fix below.

**Cost.** A made-up source that adds the same to its counter in each turn, and is paused three times, is refused too.

**Not upheld as a limit.** An independent review agreed that no rule can hide whether such a source is idle. But the timing gives the load itself, and a later moment for all meters, spread by their phases, would hide that. It would shorten every fleet's window, so it was not built.

**Fixed for scripts.** The fixed moment was dear because every meter got it. Now only CSV gets it, declared or not, since the program knows the pace of every other source. It costs a steady script's readings time for retries: 24 s are left of the default cutoff, and not 30 to 60.
An internal review showed that it would halve the room of a planned mesh, so a meter that is told of a link keeps its window. So does one under a cutoff of less than 60 s.

**What stays.** The review upheld that such a source looks dead while it moves by less than a step within the tolerance. That is under 120 W with steps of 1 Wh, and `but_they_give_fewer_readings_at_a_low_load` pins it. It held that firmware which breaks the guide's demand for a steady pace is outside the promises, and not that no fix exists.

**Fixed for every script.** Rows now get [a fixed moment](../the-moment-of-sending.md) on a shared link and under a short cutoff too. `a_fixed_moment_shows_no_pace_under_any_timetable_and_on_any_link` fails without that.
Firmware is left. The moment on a shared link would hide its pace, and keeps a window of 25 s. But every fleet would then begin 21 s later, with 14 s left for the last meter, in the overloads that already lose readings. That was not played at scale. `nor_does_the_moment_of_firmware` is expected to fail.
