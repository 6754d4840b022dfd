# Timing every feature

**Current.** What users call was timed at two sizes, ten times apart, to find what grows faster than its input. Only the download of the first roster clearly does.

These are single runs of release programs of 3acd3b40, on four cores of a busy machine, with files in memory. Servers shared those cores, and often other runs did too, so trust sizes more than times.
`scripts/benchmark features` checks counts of rows, audits' verdicts, and that all readers give the same sum.

## The roster

`scripts/benchmark features roster METERS` has four operators with 64 workers each, of which only the first runs.

| | 240,000 meters, s | MiB | 2.4 million, s | MiB |
|---|--:|--:|--:|--:|
| `districts --first`, with keys | 1.1 | 99 | 12.7 | 810 |
| `districts --roster` | 1.4 | 103 | 15.7 | 812 |
| `ceremony host`, until it invites | 1.2 | 103 | 17.0 | 860 |
| `ceremony join --register`, four at once | 1.9 | 97 | 14.9 | 578 |
| the workers' start | 0.8 | | 2.8 | |
| `roster show` | 1.0 | 75 | 9.9 | 548 |
| `roster change --dry-run`, one row | 0.3 | 79 | 4.9 | 545 |
| `roster sync --dry-run`, one row | 1.1 | 158 | 17.2 | 810 |
| `history` | 0.03 | 22 | 0.02 | 21 |
| `status` | 0.1 | 31 | 0.1 | 30 |
| `backup` | 0.2 | 195 | 3.1 | 1,713 |
| `restore` | 0.1 | 193 | 1.6 | 1,709 |

## One interval

`scripts/benchmark features interval METERS`, with four real operators, in seconds:

| | 20,000 meters | 200,000 |
|---|--:|--:|
| `totals` | 0.03 | 0.04 |
| `audit`, and with `--follow` its first line | 0.36, 0.13 | 1.09, 0.90 |
| `export`, and the bundle's audit | 0.19, 0.10 | 0.95, 0.72 |
| `audit --flapping`, over one interval | 0.12 | 0.95 |
| Python's audit | 2.9 | 29.2 |
| the API: a meter's inclusion, the entries, the stubs | 0.00, 0.01, 0.01 | 0.00, 0.04, 0.10 |
| the office's first start and list | 0.19 | 1.50 |
| `office silent` | 0.04 | 0.11 |
| `mesh`, for a hundredth of the meters | 0.01 | 0.01 |

## History

`scripts/benchmark features history DISTRICTS`, in seconds. `gridsum-lab past` makes a whole interval for each answer, and that is in these times.

| API, command, Python | 400 districts | 4,000 |
|---|--:|--:|
| one interval | 0.02, 0.04, 0.11 | 0.02, 0.05, 0.18 |
| a day | 0.08, 0.19, 0.25 | 0.74, 1.51, 4.27 |
| a day, added up | 0.05, 0.18, 0.31 | 0.53, 1.51, 3.54 |
| a day of areas, which the API lacks | 0.15, 0.43 | 1.03, 2.48 |
| the same, added up | 0.17, 0.30 | 0.88, 2.53 |
| 30 days of one district | 2.5, 5.6, 4.0 | not run |
| the same, added up | 2.0, 3.3, 4.0 | not run |

With 400 districts the page opened in 0.9 s. It then took 1.9 s for the system's week, 0.4 s for every area's usual, and 7.0 s for 30 days of one district.

**Thirty days of one district of 34,000** took `gridsum totals` **3.32 MB**, both ways and with all headers, and 1.5 s of CPU. The must is 6 MB, and the aim 3. The made-up server needed 213 s for it.
An earlier read, beside a build, gave all its rows too but took **510 MB**. That is the size of 128 whole intervals, so most likely one request for proofs timed out at all seven, and the reader fell back on those. No month was read from real mirrors.

## The control room

`scripts/benchmark control-room`, the worst of two to four runs, in seconds:

| | 3,400 districts | 34,000 | 34,000, beside a test's committee |
|---|--:|--:|--:|
| the feed: Modbus, a scrape, MQTT | 0.04, 0.32, 0.15, beside that committee | 0.14, 0.26, 0.41 | 0.30, 1.38, 1.12 |
| the page opens, and finds a district | 0.94 | 1.65 | 2.56 |

The page made a BigInt for each byte of a number, and an array for each hash. It no longer does. In turn, four runs each, the worst fell from 1.90 to 1.69 s. The two changes were not timed apart.
At other moments the old page took up to 2.48 s, and the new one 2.19 s beside the month's read. So two seconds hold only on cores that are free.

## What is left

The first two of these, and the fourth, have [since been mended](a-national-fleet.md).

- **A first roster of over 2,097,152 meters is downloaded several times:** 850 MB for 175. Nothing signed gives its length, so a reader raises its limit only after the operators have overrun it.
- **Roster commands hold the whole roster,** at 240 bytes a meter for one row. A backup or restore takes 750, which would be 26 GB for 35 million.
- **The page reads a district's month as JSON,** in 7.3 MB with 400 districts, where the command takes 2.3.
- **`ceremony join` takes seven million meters, and a register's URL six.** Each refuses only after the download.
- **A handover with 32 workers does not fit usual firmware.** That needs a new format. The plan refuses it without `--allow-long-handover`.

Warnings about districts' names are already summed up in a plan. `roster change` still gives a line for each district that would lose its total.

Not timed: bills, `audit --receipt`, the adoption of rows, a roster of over 2.4 million, and an audit of over 200,000. [The office](office.md#size) has earlier figures for bills.
