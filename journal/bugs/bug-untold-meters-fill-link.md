# Meters that are not told of their thin link can fill it for good

**Open.** Meters that are not told of a thin link that they share can fill it with their requests beside two dead operators, and then lose nearly all readings until they are told. Give each [`--link-kbit-s` and `--link-meters`](../../docs/meters.md#shared-links).

**Found by** the model of a collector, in which 2,000 whole devices [lost 27,410 of 28,000 readings](../thin-links.md).

**Cause.** A meter without a timely receipt asks all operators for the time at once, and soon asks again. On a full link all meters do, so no receipt is timely.

**Tried.** [A meter whose answers each take many requests presumes the fullest link that its timetable allows.](../../experiments/presumed-link.patch) Of 200 meters, 75 to 200 still lost their reading in each of 14 intervals, and five tests of handovers on slow or flooded links failed.
[Another sign](../../experiments/presumed-link-after-late.patch) was two readings in a row that are told `late` although servers were heard in time. With it, 182 to 200 were lost in each interval, and three quarters of the readings got no verdict at all.

**Test.** `nor_does_it_if_the_meters_are_not_told_of_it` is expected to fail.
