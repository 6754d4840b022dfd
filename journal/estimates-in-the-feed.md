# Estimates and flags in the feed

**Current.** [The manual](../docs/reading.md#feed-scada-or-grafana) has the names and registers.

In a trial, figures marked `good` were 5% low, since the feed had only the counted sum. And one substation of 40 homes made the system `partial` in all 672 intervals, so a real outage changed no flag.

## The flag

Not calling the system `partial` for such a hamlet was not enough. With 40 of 390 homes in no total and 5% late, the coverage is 85%. The system would have been `low_coverage` for ever, and had no estimate, which is withheld under 90%.
A refused district still states how many of its meters were counted. So the 90% now go by the meters that were *heard*, in the feed and in the estimate of every reader. Whether a district is too small goes by its enrolled meters alone.

An area with a hamlet stays `partial`, as was promised, since the hamlet may be most of it. `dark_districts` shows an outage there.
Two edges remain. A hamlet that goes dark changes the system's flag only by its share of the 90%. And a district of 50 to 55 meters is often refused on a calm day, and then counts as dark, which is why the planner aims at 63.

## The estimate

It is that of `gridsum totals`, but for one thing. The command takes a dark district at the system's mean, and widens the margin. On a control room's screen that would draw the usual load through a blackout. So the feed's estimate lacks the districts that its sum lacks for want of readings, and only [a series of its own](dark-districts.md) has them.

These come from `gridsum feed --json` over the 537 Swiss homes' week, with 3 to 8% missing at random in each interval (`over_a_week_of_real_homes_the_feeds_estimate_has_no_bias_and_its_margin_holds`, one seed):

| | the sum's bias | the estimate's | the margin holds |
|---|--:|--:|--:|
| each of four districts | -5.1 to -5.4% | under 0.1% | 93.6 to 97.5% |
| the system, with a hamlet of 40 | -11.9% | 0.75% | 99.4% |

**That 0.75% is luck.** A hamlet is taken at the others' mean, and the same homes are missing every time. Over 300 draws of 390 homes with a hamlet of 40, in NumPy, the week's bias had a standard deviation of 1.9%, and was under 1% in only 39%. Without the hamlet it was at most 0.22%.
The margin held in 96% of all those intervals, but in under 9 of 10 for one hamlet in eleven. Nothing public shows a hamlet's load, and leaving it out would be 10% short. The error shrinks with its share of the meters.

## Margins

A margin needs `--homes-only`, and the roster must bear that out for the figure's own districts. To stop, as the command does, would take a control room's figures away for one new factory.
The first roster is scanned once from a temporary file, and then only changes are fetched. The command now shares that code, and no longer downloads the whole roster at each change.
The present figures wait 0.3 s for a new roster. They then go out without margins, and again when it has been read. A historian's wait 10 s, since they are sent once. After a failed read nothing waits, or a day's backlog would take 16 minutes.

## Modbus

Points are eight registers with no room between them.

| option | why not |
|---|---|
| longer points | moves every address |
| a second row for each figure in the file of points | a program that reads the file by level and name gets the estimate's address |
| a column with a second address | every file must be written again, and doubles the list that a master is given |
| **the same address, on the unit 128 away** | A file that uses both units has no estimate there. Its own point wins, and the feed warns. |

## Time

`scripts/benchmark control-room feed`, in release builds on four cores of a busy machine, without margins. Each is the worst of three intervals, in seconds from the cutoff, before and after the estimates.

| districts | Modbus | a whole scrape | the last MQTT topic |
|--:|--:|--:|--:|
| 400 | 0.011, 0.010 | 0.015, 0.018 | 0.011, 0.012 |
| 34,000 | 0.14, 0.16 | 0.21, 0.25 | 0.35, 0.40 |
