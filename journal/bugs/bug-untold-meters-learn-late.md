# Meters that are not told of their link learn of it only from trouble

**Open.** Meters that are not told of a link that is as full as 2,000 meters on 150 kbit/s can lose readings in the first window that shows it to them, and with `submit` in any. Give each [`--link-kbit-s` and `--link-meters`](../../docs/meters.md#shared-links).

**Found by** the model of a collector, after [untold-meters-fill-link](bug-untold-meters-fill-link.md) was fixed. Of six fleets of 200 that booted one by one, two lost 8 and 20 of their first readings. Two fleets of 2,000 lost none.

**Cause.** They ask for receipts, which beside two dead operators fill the window. A meter presumes a link only once its report has waited for 8 s, and forgets it within three days or when it restarts.

**Fixed in part.** By a timetable that was lengthened for a mesh, envelopes are not padded for custody. And a meter presumes a link after 8 s, and not 10, since two lying relays cost it 7. These are the readings that six fleets of 200 lost in five intervals:

| | lost |
|---|--:|
| before, on 15 kbit/s; on 20, which is still under half of the plan | 57; 0 |
| no padding | 20 |
| **and 8 s** | 2 |
| and all tries only in the last 4 s, which a bad path needs sooner | 1 |
| instead, those that send in the last 50 s always take notes | 17 |

With [the single sender](../one-sender.md), eight fleets lost 12 in all.

**Cost.** By such a timetable, a meter on a wide link must poll for a receipt that a backlog has delayed.

**Not built.** To presume the link from the start would make every other meter of such a deployment wait minutes for each receipt.

**Test.** `meters_that_are_not_told_lose_nothing_before_they_have_met_any_trouble` is expected to fail.
