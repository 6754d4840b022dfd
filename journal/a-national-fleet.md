# A national fleet

**Current.** The largest real fleet has 35 million meters, and each command outside the node must work on it within 8 GB. `ceremony join` stopped at seven million and a register's URL at six. A backup would have taken 23 GB, and a roster was fetched four or five times.

## The figures

`experiments/large-fleet/run` made these, in one run each. Four operators have 64 workers, of which only the first runs, and districts have 400 meters. Files were in memory, and tables came through pipes.
The four cores were shared with a build and other runs, so the table gives seconds of CPU. The waits were up to twice as long, and more with 3.5 million. **All of it was run, and none extrapolated.**

| | cc2582cd, 3.5 million: s | MiB | now: s | MiB | now, 35 million: s | MiB |
|---|--:|--:|--:|--:|--:|--:|
| `districts --first`, with keys | 13 | 881 | 15 | 274 | 146 | 2,818 |
| `districts --roster` | 19 | 883 | 19 | 270 | 212 | 2,848 |
| `ceremony host` | 47 | 1,135 | 44 | 505 | 467 | 4,482 |
| `ceremony join` | 4.0 | 731 | 4.0 | 466 | 44 | 4,454 |
| the same with `--register` | 23 | 759 | 23 | 523 | 255 | 5,003 |
| a lead worker that reads and checks a register's URL | | 1,106 | | 634 | about 250 | 5,954 |
| `roster show` | 7.0 | 768 | 7.5 | 470 | 69 | 4,453 |
| `roster change --dry-run`, one row | 4.0 | 735 | 1.4 | 494 | 24 | 4,726 |
| `roster sync --dry-run`, one row | 40 | 1,114 | 27 | 599 | 350 | 5,311 |
| `node --check` | 0.1 | 25 | 0.2 | 27 | 1.5 | 37 |
| the office's first start, on SQLite | | 747 | | 614 | 193 | 5,084 |
| a mirror that serves the roster | | 26 | | 24 | | 28 |
| `backup`, with the register | 6.7 | 2,334 | 1.3 | 21 | 11 | 25 |
| `restore` | 2.6 | 2,330 | 2.2 | 19 | 19 | 18 |

A command that needs the roster now downloads 258 MB of it for 3.5 million meters, where cc2582cd took 932 to 971, and 2,574 MB for 35 million. The office's database had 4.7 GB.

**Not run at this size:**

| | what is known |
|---|---|
| `audit` and `export` | They hold one slice, and are unchanged. 100,000 meters took 0.35 s and 94 MiB at cc2582cd, and a million 3.9 s and 244 MiB. By extrapolation, 35 million take 140 s, and 3 GB with two workers. |
| `audit --flapping` | By calculation 2 to 4 GB, and a download of 134 GB for a day. |
| Python's audit | 29 s for 200,000, so 85 minutes by extrapolation. Its memory is not known. |
| a gateway | It holds no roster, and grows only with the meters behind it. |
| invoices | [Two million](office.md#size) took 14 to 55 s, in pages. |
| rosters with changes | Those above had none. `roster show` would have made a second copy, so it now makes one district at a time. It needs the index for that, and so by calculation the memory of `roster change`. Changes are held in memory too. |

## What was changed

One copy of the roster takes 80 bytes a meter, and we allowed that. A roster mapped from its file would take none, but every user of `Roster` would have changed. These are the causes:

| cause | change |
|---|---|
| A roster's file was in memory beside the roster. | It is read and written as a stream. |
| The host kept each line of the CSV three times. | Batches go straight into their districts. |
| `roster sync` kept 150 bytes a line. | A line that only repeats the first roster takes 16, until its meter has another line or an amendment. |
| The planner kept every key as text. | Beyond 160 MiB they wait in a temporary file. |
| A register's URL was downloaded whole, and then parsed. | It is parsed as it comes. |
| A backup was one message. | [Format 2](backups.md#format-2). |
| PostgreSQL had ten minutes to store any roster. | It has 50 µs more for each meter. That was not run. |

We expected 2.8 GB for the roster, and `roster show` takes 4.4. The allocator's rounding of 87,500 districts may be why, but we did not trace it.

**Checking a register is the worst gap in time, and an attempt failed.** A profile of its second half showed 90% in a search that misses the cache. So `ceremony join` went through the rows in order of meter. With 35 million that took 305 s and 5,551 MiB, in a debug build that was a third slower elsewhere. That is no clear gain for 550 MiB, so it was taken back. Parsing the register is on one thread too.
Two small changes stayed, and were not timed: `roster sync` looks for absent meters in that order, and the index gives a row's position in its district. The table is from before them.

## Limits that stay

Nothing signed gives a roster's length. A reader takes two million meters from anyone, and raises that only when more operators exceed it than can be lying. That cost a download each time. Mirrors now send `Content-Length`, so a try that is too small costs no bytes, and the limit can double where it went up fourfold.
To sign the length would have needed a new committee file. Behind a proxy that drops the header, the tries cost bytes again.

| input | bound | what a liar can take |
|---|---|---|
| the first roster from an operator | twice its true length, or 167 MB | 160 MiB of memory, and the rest in `TMPDIR`, since it is decoded only once its digest holds |
| the roster from a ceremony's relay | 4 GiB | a nameless file in the operator's folder. A host whose plan names so long a roster takes about 7 GB. |
| a register's URL | 12 GiB, in 300 s and a second for each 10 MB | 2.3 GB of entries, and as much again while they are moved |

A length past these is refused before the first byte, if it is announced. No format stops 35 million meters, but a roster has at most 131,072 districts. So they must average 270 meters, and the planner says to give it feeders in place of transformers.

## Ten operators

`gridsum-lab run --operators`, with relayed meters spread over 30 s, and one run each on busy cores. All passed the check. The figures are a node's mean for each meter beyond the first 10,000, up to 100,000.

| | seven | ten | ratio |
|---|--:|--:|--:|
| CPU, µs | 24 | 36 | 1.5 |
| bytes received | 544 | 769 | 1.4 |
| bytes on disk | 1,165 | 2,392 | 2.1 |
| bytes of peak memory | 580 | 1,940 | 3.3 |

A node has 84 pads for each meter in place of 15, which is 1,104 bytes more, and nearly all of the last two rows. The sizing table adds that for two epochs, and scales the link. Two million meters were not run with ten. The CPU is from before the lean verifier, and is the least certain, since most of it at this size is fixed.
