# Meters that are not told of their link learn of it only from trouble

**Open.** Meters that are not told of a link that is as full as `gridsum mesh` allows can lose readings in the first window that shows it to them, and with `submit` in any. Give each [`--link-kbit-s` and `--link-meters`](../../docs/meters.md#shared-links).

**Found by** the model of a collector, after [untold-meters-fill-link](bug-untold-meters-fill-link.md) was fixed. Of six fleets of 200 that booted one by one, two lost 8 and 20 of their first readings. Two fleets of 2,000 lost none.

**Cause.** They ask for receipts, which beside two dead operators fill the window. A meter presumes a link only once its report has waited for 10 s, and forgets it within three days or when it restarts.

**A fix to try.** Presume the link from the start, by any timetable that was lengthened for a mesh. That would make every other meter of such a deployment wait minutes for each receipt, so it was not built.

**Test.** `meters_that_are_not_told_lose_nothing_before_they_have_met_any_trouble` is expected to fail.
