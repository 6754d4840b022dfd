# Switched feeders

**Current.** [The manual](../docs/reading.md#areas) has the file.

In a trial, moving 32 homes to another feeder took five approvals and three hours. Moving a whole district needed only the file of areas, but that rewrote history: one past total of a substation went from 145 to 58 kWh.
Regrouping whole districts shows nothing new. So areas have dates, and districts are cut where the network can be switched.

## The file

| choice | why |
|---|---|
| A row holds until its district's next. | With an end as well, rows could overlap or leave gaps. |
| `from` needs its offset. | The command, the feed, the office and Python run on different machines. A bare date would give each another total. |
| An interval goes by its start. | Periods do too. An interval that a switch cuts is wholly in the old area. |
| The tree is checked at each change, on reading. | A fault in next week's rows shows today. |
| A tree is built when it is asked for, and the last is kept. | A year's switching times 34,000 districts would not fit in memory. |
| A dated district that the roster lacks is still an error. | A mistyped name would otherwise leave the true district in its old area, with no sign. |

The first version gave an area whose districts had all been switched away a load of 0. That is true of a dead feeder. But the planner also empties a feeder's name when it joins it with another, and that would have shown as a `good` 0 kW. So such an area has no figure.

A row that is added later with an earlier time does change what readers then work out, which is how a mistake is mended. What the feed has sent stays.

The feed reads the file for each interval, since a restart makes its figures stale. It passes over a version that has a fault, or that is under a second old and so may be half written. In Prometheus a switched district's label `parent` changes, so query it by `level` and `name`.

## The planner

The export names each meter's `section`. The nearest switch would not do as a name, since it changes when a section is fed from its other end.
Districts are packed within each section, then small sections on their feeder, and then small feeders as before. A section that shares a district is named in a warning, since switching it alone would need moves. The export does not say which sections touch, so small ones are joined in the order of their names.

A later run keeps the earlier rows, and dates what differs. Without `--from` it takes the present, so that no run rewrites history by an omission. It refuses a time before the file's last change, and replaces the rows of that very time, so a run can be repeated.

## Time

These are single runs of release builds, on four cores of a busy machine, against `gridsum-lab past`. The dated file has four switches a day for a year. The earlier programs read one with no dates.

| | districts | before | with dates |
|---|--:|--:|--:|
| `totals --areas --per day`, for a day | 400 | 0.13 s | 0.16 s |
| for a year | 400 | 43 s | 46 s |
| for a day | 34,000 | 7.5 s | 8.6 s |
| Python's `energy`, for a day | 400 | | 1.7 s |
| | 34,000 | 34 s of CPU, and 1.9 GB | 34 s, and 2.1 GB |

A year of 34,000 was not run, and would take about 50 minutes. Python took 2.6 GB at first, until it joined only the rows' positions.
The planner takes 0.1 s for 28,000 meters. For 2.4 million in 11,900 sections it takes 5.6 s, and 7.6 s to switch 2% of those, with no move.
