# Answers that an analyst cannot misread

**Current.**

A newcomer who tried gridsum as an analyst got two wrong answers, and no error with either. `pd.read_csv(url)` for a month gave 25 hours, because
the next page was named only in a header. And the obvious daily sum turned a refused district into 0.

## Whole CSVs

| option | for | against |
|---|---|---|
| Refuse a range of more than one page | simple | a month of 400 districts takes 30 requests, which is the loop that people leave out |
| Build it whole in memory | has a length | a month is 1.2 million rows, for any stranger who asks |
| **Stream it** | one chunk of memory | the status is sent before the last row is read |

So all that can be known is checked before the first byte, and a later failure breaks the connection. Paging was not the only way to a short file: a
worker that lacked an interval left it out, and one that had fallen behind just ended early. Both are now a 404. A sum by the month may read 3,000
intervals and write one line, so a table gives up its thread by time, and not only when its chunk is full.

## Sums

A sum that has a hole could be given with a flag, but a flag is a column that nobody selects. So `net_wh` is null unless the period is whole, and the
sum of what there is has another name, `partial_wh`. There is `per=month` so that nobody need add up days. Nothing is estimated.

The API and Python have no default time zone. With UTC, every day in Amsterdam would be an hour off and look right. The command and the page use
their machine's zone, and say which. Rust, Python and the page each add up for themselves, since only what they verified may be added. Tests hold them
equal to the last digit across a change of the clocks, which is why coverage is kept in whole millionths.

## A verified month in Python

`experiments/month_of_totals.py`: 31 days of 400 districts, 1,193,376 rows, from `gridsum-lab past` over loopback, in the dev profile. That server signs each interval
as it is asked for, where a node would read it from disk. The 32-core machine was overloaded throughout (load 32 to 63), which slows every row: the
newcomer had timed the first at 42 s.

| Python's `totals` | three runs, in seconds |
|---|---|
| One request of JSON for each interval, and a pydantic object for each statement | 64.5, 64.3, 68.3 |
| Runs of intervals in binary, hashed where they lie; plain tuples | 10.1, 10.2, 10.1 |
| **And three blocks under way at once**, which hides the waiting and the signatures | 11.4, 8.3, 7.4 |
| The same again, five minutes later | 7.8, 7.7, 8.0 |
| As `energy` by the day, both times | 7.7, 7.7, 6.6; 8.2, 7.8, 8.7 |

The first run of the third row missed the aim of 10 s; a compiler and a browser were starting beside it. `gridsum totals --per day` took 4.2 to 4.9 s, and
`read_csv`, which verifies nothing, 2.1 to 2.5 s. What is left in Python is 2.4 million calls of BLAKE3 and the walk over the statements, about a quarter
each. Calling Rust would remove both, but the package is worth having because it shares no code with the nodes. The download is 150 MB, so a link under
about 150 Mbit/s sets the pace.

## Meters' own ids

| option | reading an id back | collisions | who can link a list to a home |
|---|---|---|---|
| Text in the protocol | yes | none | anyone who knows the serial number |
| A hash of the id | needs a table | one roster of 2 million in 10 million | the same: serial numbers are few enough to try |
| A hash under the utility's key | needs the key, at every meter and auditor | the same | whoever has that key |
| **Count ids off by their shape** | yes | none | anyone who knows the serial number |

Text would have changed every report and list. Counting changes no format, and refuses an id that it cannot hold. Its price is that 3.5% of all 64-bit
numbers, each of 20 digits, are shown as ids with letters; typed in digits they still name the same meter. A utility that wants its lists unlinkable enrols
random numbers, as it always could.

The first parser of roster files that named its columns refused every key. Its tests had only bad files. One now has a good one.
