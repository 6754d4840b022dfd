# A figure for a dark district

**Current.** The code is `crates/edge/areas/src/fill.rs`, which the office's series and the feed both call.

When a backhaul was down for eight intervals of a trial, the final series drew a straight line, and had 586 kWh for a true 433. [The late readings cannot be counted](late-readings.md). But other districts' totals show that day's weather, and the district's own past shows its shape.
The mark to beat was a *ratio*: the others' total, times this district's share of it in the hour on each side, corrected by how that share moved on other days.

## How it was judged

A district is 100 or 250 of the 537 Swiss homes, and the rest make four others. A gap is 2 or 8 hours, at a random time. The error is that of the gap's energy, as a share of the homes' use: the root mean square of 300 to 1,000 draws.
Solar homes subtract the measured export of one Australian roof (nem-reader's `Example_NEM12_month_solar.csv`), so all roofs have the same clouds, which flatters the method.

The options were tried in NumPy on the even homes: in the first four days of week 47, and later also in weeks 44, 48 and 50 of the same R package. The result was judged by the Rust code, on the odd homes and other days. The other districts are drawn from all homes.

## The options

These are districts of 100 from the homes for tuning, with 5% of the readings missing. In the solar ones, 60% have panels, and 0, 0, 10 and 40% in the four others.

| | 2 h | 8 h | solar, 2 h | solar, 8 h |
|---|--:|--:|--:|--:|
| a straight line | 17.7 | 17.1 | 24.2 | 30.2 |
| the ratio | 7.5 | 6.4 | 270 | 101 |
| its mean at that time on other days, alone | 10.6 | 7.0 | 22.1 | 16.3 |
| a regression on the others, alone | 7.3 | 4.5 | 15.2 | 10.7 |
| both, with the others as one series | 6.0 | 3.2 | 16.8 | 12.1 |
| both, with the others apart | 5.9 | 3.2 | 10.3 | 6.6 |
| gain of the gap's ends, as an AR(1) process | 0.1 | 0.1 | 0.5 | 0.2 |
| gain of a level over the hours around | 0.0 | 0.2 | 0.3 | 0.4 |

A ratio fails where panels bring a total near zero, so the parts are added. The others are kept apart since solar districts follow solar ones. Beyond eight they are pooled, in the order of their lowest reading, and beyond 256 sampled, so the cost does not grow with the roster. That pooling was not judged, for want of homes.

These gained 0.2 or less without panels and 0.6 with them, and were left out: shrinking the daily shape, smoothing it, weighing near days more, and Huber's weights. Clipping the other districts' departures cost solar districts up to 1.6.

**A wrong guess:** that one week was enough to tune on. The first version had no level. It won on week 47, and lost to the ratio over the six other weeks, by 8.0 to 7.0 for eight hours. The loss came from week 50, in which one meter goes from 10 to 95 kWh a quarter hour and stays there.
The level was added after that was seen, so the weeks below had been looked at once, in a sum. Choosing its span for each district by cross-validation did better in that week, by up to 4.2, and worse in ordinary ones, by up to 0.7. That meter is three times beyond a household's class, so ordinary weeks decided.

## The result

| odd homes | line | ratio | now | now, with no later totals |
|---|--:|--:|--:|--:|
| week 47, last three days; 100 homes, 2 h | 15.7 | 6.0 | **5.1** | 5.8 |
| 100 homes, 8 h | 16.5 | 5.0 | **3.6** | 4.0 |
| 250 homes, 2 h | 16.2 | 4.6 | **3.6** | 4.0 |
| 250 homes, 8 h | 14.3 | 3.0 | **2.6** | 3.2 |
| weeks 45, 46 and 49; 100 homes, 2 h | 13.8 | 7.2 | **6.3** | 6.8 |
| 100 homes, 8 h | 16.8 | 6.6 | **4.4** | 5.2 |
| 250 homes, 2 h | 12.9 | 5.5 | **4.4** | 4.9 |
| 250 homes, 8 h | 15.1 | 4.8 | **3.0** | 3.9 |
| those weeks, 40% solar everywhere; 100 homes, 2 h | 22.7 | over 100 | **6.1** | |
| 8 h | 31.0 | 16.8 | **4.3** | |
| 60% solar, beside 0, 0, 10 and 40%; 2 h | 29.7 | over 100 | **10.3** | |
| 8 h | 42.5 | 64 | **8.2** | |
| 60% solar, and no other has any; 2 h | 28.5 | over 100 | **21.7** | |
| 8 h | 39.7 | over 100 | **20.0** | |
| week 50, with that meter; 100 homes, 2 h | 14.8 | **5.7** | 8.3 | |
| 8 h | 15.7 | **8.0** | 9.6 | |

The last column is the feed's case, for gaps with four days or more before them. With gaps in the first two days among them it was 7 to 11, and for solar districts up to 37. A single interval is off by 7 to 11%, most of which is the homes' own chance. With no other district at all, the error is 5 to 8%.
**It misses 7% for a solar district that is unlike the others,** since nothing public then shows the clouds. A day is 24 hours of UTC, so the shape is blurred by an hour in a period in which the clocks change. That was not measured.

## Where it goes

In the series it replaces the line as the starting figure. The bills still decide how much of it was a power cut. It is printed as `filled_wh`, since `basis` alone does not tell a refused total from a thin one.

Live, nothing tells a dead backhaul from a blackout. So it has a series of its own, never beside the quality `good`, and is off unless asked for. The feed keeps no past on disk, so its state's format is the same: it fetches a week in the background at each start, and then gives the present figures again. Intervals that it has leapt over are gaps like any other.
Fetching only a dark district's past on demand would save that, but would take 17,000 downloads in a storm.

## Time

These are single runs of release builds, on four cores of a busy machine, with totals made up over loopback. The office's come from `cargo bench -p gridsum --bench office` with `DISTRICT_METERS=64`, in which every other district is dark for two hours.

| districts | the feed's first figures | its week of totals | its memory | `office series` for a week | of which `reconcile` takes |
|--:|--:|--:|--:|--:|--:|
| 400 | 0.1 s | 0.8 s | 43 MB | 2.5 s | 1.5 s |
| 3,400 | | | | 24 s | 19 s |
| 34,000 | 0.4 s | 28 s | 238 MB | see below | 154 s |

A real link adds the download of that week.
With 34,000 districts the series printed every dark row, in a few minutes, but its exit code was not 0, so the benchmark gave no time. [A later look](a-utilitys-second-week.md#what-was-wrong) has the cause.
An earlier try at that size ran beside a build, and the benchmark gave up while the office was still fetching totals.
