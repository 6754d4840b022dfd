# Samples at a steady pace

**Current.**

Anyone can see whether a meter reported, and the network sees when. Both followed the load if samples came whenever a register moved. Three patches had gone into the core for that: a fixed moment of sending, a tick that ended the interval,
and a fixed moment of dating. [The long tolerance](bugs/bug-long-tolerance-shows-load.md) would have needed a fourth, and none helped a quiet home that [had no sample near a boundary](bugs/bug-silence-shows-load.md).

Now the drivers make the pace steady, and the core takes it to be so. `Meter::tick`, `gridsum_tick` and the special dating are gone.

| option | why not, or why |
|---|---|
| Repeat the last value on the driver's own timer. | A source that hangs would sign 0 Wh into totals for ever. |
| Pass on each change, and fill the gaps with repeats. | A busy home's boundary is then sampled sooner than a quiet one's, which an old signed time can probe. |
| Send every meter's report at the fixed moment. | It [was tried](bugs/bug-untold-pace-shows-load.md), puts a fleet into 4 s, and does nothing for silence. |
| **Sample only at signs of life from the source.** | Chosen. A source that can give none is refused. |

A repeat is marked. It may stand for a boundary, but is no second witness: it excuses no fall, and it is no movement of 0 in the search for coarse steps. It cannot confirm a reading either, and whether the next sample is a repeat follows the load.
So these sources keep their fixed moment, just over halfway to the cutoff.

## Home Assistant

Its `last_reported` looked like a sign of life for free, but the REST API [serves a cached one](https://github.com/home-assistant/core/issues/181392). So a sensor must serve, such as the meter's clock.

At first that was an option, and without it any change was a sign, which still showed a low load. Now it is [looked for, and required](attacking-the-steady-pace.md#home-assistant). A voltage changes irregularly, so the samples are not the signs, but every poll within 30 s of one.
Polls that the last sign did not reach are withheld, and given with the next sign's values if that reaches them. This is a timer of the driver's, but a device that hangs gives nothing beyond the tolerance, or an eighth of the interval.
We first thought that this was enough. But the core's own tolerance came on top, so such a poll now stands for a boundary [only if its sign could](bugs/bug-hang-moves-boundary.md).

## Results

In virtual time, over eight intervals, for a meter whose own moment is early in the window. Each row held for steps of 1 and 10 Wh.

| source | readings at 0, 100 and 1,500 W | sent after the close, at all three |
|---|---|--:|
| telegrams or rows, every 10 s | 8, 8, 8 | 17 s |
| rows at each change, with a sign every 10 s | 8, 8, 8 | 33 s |
| Home Assistant, with the meter's clock or a power that wavers | 8, 8, 8 | 33 s |

## What went wrong

A test's register that moved by exactly 36 Wh every 30 s lost two readings as "coarse": the zeros between equal movements count as changes. With two polls a second that would have hit steady homes on Home Assistant, which is why repeats are left out there.
Telegrams that show one value several times still have it, under a load that is steady to the Wh.

The recorder did not shrink. It needs the last sample that was no repeat, and lost the field for an inherited one, so it still has 19.
