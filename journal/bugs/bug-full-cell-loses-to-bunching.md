# A small cell with room for little but parcels loses some until its meters have settled

**Open.** With 37.5 kbit/s for each 1,000 meters and a cutoff of 110 s, a cell of 500 meters loses more than 0.5% in 11 intervals of 18 on real processes, and up to 3%. That holds while its meters' moments are a fresh draw, as after they have all booted, and in the model ends within a few intervals. A cell of 1,000 lost 0.2% at most in 18 real intervals, and over 0.5% in one of the model's 60. [The last check](../the-last-check-of-the-bad-day.md#what-broke) lost 2.6% of both sizes together, which the small cell alone hardly explains.
Give a cell 50 kbit/s for each 1,000 meters, which loses none, or what `gridsum mesh` asks for.

**Found by** real processes, once [the quiet time](../a-cells-quiet-time.md#on-real-processes) was mended. Cells of 1,000 then lost up to 3.0%, and those of 500 up to 5.8%.

**Cause.** Parcels and their answers need 94% of the window. Random moments bunch by more than a queue of 2 s holds. The link then idles at times, and each datagram that it drops costs a probe and its answer.

**Fixed in part,** by 14 bytes less for each reading, better timers, and a new moment for a meter that has collided. [The entry on bunching](../bunching.md) has each attempt with its figures.

**No fix is left to try within wire format 4,** though it is not known why the small cell loses twice as much on real processes as in the model. Moments from the meter's number help only where numbers run consecutively. Shorter tickets in a parcel would save 30 bytes, and [were measured](../bunching.md#fewer-bytes), but need a new format. So would keeping a moment through a boot.

**Tests.** `and_a_cell_of_half_the_size_loses_no_more_than_that_in_any_interval` draws fresh moments, and is expected to fail. `and_no_more_than_that_in_any_interval` has the cell of 1,040, and `a_cell_of_half_the_size_settles_on_moments_that_lose_one_reading_in_200_at_most` the later intervals.
