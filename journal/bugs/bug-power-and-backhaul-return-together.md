# Meters that booted late in a window flooded their link with requests for the time

**Fixed.** When power and an untold backhaul of 5,000 bytes a meter returned together, 25 s after the close, up to 2.9% of the readings were lost.

**Found by** the model of whole devices, with 1,000 meters beside two dead operators.

**Cause.** A meter that has lived through an outage presumes a full link. One that has just booted did not, even after all seven operators had been silent in turn. It then asked all at once, and in every other round with 1,037 bytes each. A hundred such meters kept the queue full until the cutoff.

**Fix.** A whole round of silence makes a meter presume the full link, even while a reading waits.

| on eight seeds | lost |
|---|---|
| before | 0, 0, 0, 6, 7, 15, 16, 22 |
| only three of a round's requests are padded | 0, 0, 0, 0, 2, 4, 15, 16 |
| the first round's pauses vary at random | 16 to 47 |
| **the link is presumed** | none |

**Test.** `a_backhaul_that_returns_with_the_power_35_seconds_before_the_cutoff_loses_no_reading`.

**Cost.** On a wide link that is down for a meter's whole first round, later tries are further apart.
