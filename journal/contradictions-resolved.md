# Where the manual contradicted itself, and what shortening it dropped

A model's list of the promises of 3acd3b40 found 21 places where two pages disagreed. Another model resolved them by reading, and ran nothing.
Where pages differed on a fact, the code decided. Where the product falls short of a promise, the promise stands, and the text points to the bug. To reword the promise would have been shorter, and would have hidden the bug.

## The contradictions

| | the pages disagreed on | resolution |
|--:|---|---|
| 1 | which promises the open bugs break | Gone already. The README has the one list, and a late first start is on it. |
| 2 | faulty relays on a thin link: half of the time, or most | The promise is half again, with a link to [the bug](bugs/bug-thin-link-turns.md). |
| 3 | "connected": 2 s, or half a second | A long link or a slow disk is no fault. The deadline is tested at 2 s with small slices, and missing it at full size is [a bug](bugs/bug-farther-haul.md). |
| 4 | whether a pause only delays | P9 stands. The README and the promises name [the long pause](bugs/bug-long-pause-overflows-socket.md). |
| 5 | whether a late reading is left out | P7 stands. The README, the overview and the promises name the liar, the slow clock and [the paused node](bugs/bug-unmarked-late-upload.md). |
| 6 | whether the utility or the network learns a reading | The README ties its claim to the threat model, as P4 does, and says that totals leak estimates. |
| 7 | whether a receipt shows a reading in a total | The audit shows it on its district's list. It is in a total unless P5 refuses that. |
| 8 | whether totals come once five can talk | The protocol and the runbook say that a node which sits out, or doubts its disk, may not count among the five. |
| 9 | whether a lost disk costs saved readings | Both pages say that this takes three operators that lie or lose their disks. |
| 10 | a second route, `--no-direct`, and forged hints | The promise stands, with a link to [the bug](bugs/bug-deferral-is-not-authenticated.md). The meters' page says that a paced mesh gives up the second route. |
| 11 | 750, 900 or 1,000 bytes a meter | They are the measured edge, the plan, and what the judge owes a place at. The only advice is now to follow `gridsum mesh`. |
| 12 | whether a meter stops after three minutes | `--timeout` is 180 s beyond what a shared link needs. The wire format says so. |
| 13 | 30 or 60 s for a request | `FOLLOW_UP` is 30 s, and `FIRST_FOLLOW_UP`, for a first report at a relay, 60 s. The wire format has both. |
| 14 | whether to follow a redirect | Neither the Rust nor the Python client follows one. A 307 means to ask worker 0, at its URL in the committee file, so no liar chooses where a token goes. |
| 15 | when Python calls totals stale | It uses the cutoff, plus the lesser of 60 s and an interval. Its page gave only the default. |
| 16 | 8 intervals, two hours or two days for an audit | Sums can be audited for two hours, and 8 intervals at least. The command checks a receipt for two days. Python's page says so. |
| 17 | whether clients work with any node of their format | The changelog names the readers that also need an order among the builds of 0.3.0. |
| 18 | whether firmware never signs twice | The opening claim was gone. The promise has its two edges back, a restore and a formatting. |
| 19 | `scripts/campaign`, and the lab's commands | Both scripts exist, and the changelog no longer says that one replaces the other. The wrong commands were gone. |
| 20 | the source of T1 to T4 and B11 | The list says that those words are the project's own additions to the brief. |
| 21 | "no line may be softened", beside "Limit" | The list says that such a note records a shortfall, and takes nothing from the line. [The limits were judged again.](limits-judged-again.md) |

Two newer ones turned up. The wire format had version 2 of the rule for cover, and the changelog version 3. And the threat model still said that a stolen register can refuse a district only while a tenth of it is missing.

## What dbbca444 dropped

That commit cut the manual from 85,000 words to 55,000. The list's promises were read against the shorter pages. For the wire format, the scenarios, the limits, the threat model and the changelog, a script also looked for
each old tag, route, option, field, link to a bug and number of four or more characters. So a dropped rule of a format that has none of those could have been missed.

No upgrade step and no limit's link to its reason was lost. These are back:

| page | restored |
|---|---|
| promises | One signature even after pruning or a clock that is set back. Firmware makes the same reports, and loses none that was sent. To whom a meter sends does not depend on its reading. Python agrees with the command. An auditor can be written from the wire format. A rotation misses no interval. The guides work as written. |
| meters | `inspect` exits with 1. The last reading is kept, and a wrong clock removes nothing. A repair loses no receipt. A clock that is far ahead spends no interval. What a gateway repeats, and says after a restart. |
| wire format | The group's order, two examples of witnesses, and where an id or its number is taken. |
| scaling | A stalled download holds nothing. An overlong body is refused unread. A damaged slice is made again. |
| limits | Why a break-in takes two notices, and what a transformer's ratio costs. |

The latest results now say that the whole check was last played on 3acd3b40, and not on today's code.
