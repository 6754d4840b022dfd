# On a full link behind a gateway, a slow clock made a meter late

**Fixed.** On a link that is too full for deferrals with tags, the last meters of the window send 2.5 s before the cutoff. One whose clock was further behind than that was told `late`, with no fault at all.

**Found by** an internal review, by reading.

**Cause.** [First copies are stretched](../full-cells.md) into the 14 s after the window, which were also the margin for slow clocks.

**Fix.** A meter on such a link hears the operators' time in every third interval. It takes what that shows its clock to be behind off the stretch. Times age on their way, so it adds up to 1.5 s. It never sends before its own moment, so a time that is replayed or false costs no more than the stretch.

These are 1,000 whole devices on 37.5 kbit/s, for eight intervals, on one seed:

| slow clocks | their readings lost before | by the time alone | with the 1.5 s |
|---|--:|--:|--:|
| 100, by 3 s | 1 | 2 | 0 |
| 100, by 5 s | 9 | 3 | 0 |
| 100, by 10 s | 70 | 0 | 0 |
| all, by 3 s | 101 | 14 | 4 |
| all, by 10 s | 586 | 440 | 479 |

An earlier attempt by the signed time, whose code is lost, halved the losses of a few slow clocks, and added slightly to a whole cell's.

A cell whose clocks are all far behind must lose readings: they do not exist until their meters' clocks reach the close, and the link has only 3% to spare.

**Also mended.** The stretch divided the meter's own moment, which comes from its secret. It now multiplies that by a ratio of public values.

**Test.** `the_last_meter_of_a_full_link_is_in_time_though_its_clock_is_five_seconds_behind` now plays whole devices, since only they hear the time. Its link loses nothing: with 2% loss, the last meters have no time for a second try, whatever their clocks. A reviewer who did not write it checked that change.

**Left.** A meter knows only what its last signed time showed. One that vouches for its own clock never asks, and one with a declared crystal asks in every hundredth interval.
