# Open bugs that have no test yet

Independent tests of 95b42e6e and a1287559 found these on real processes, each with a control. None has had an attempt, and the causes are by reading. Each still needs its own entry and its expected failure.

| bug | found by | how it showed | cause, and a fix to try |
|---|---|---|---|
| blank-node-disowns-swapped-meters | a test of the nodes' fixes | Five data folders were lost before a close, and the registers took 1 s. A sound district of 60 homes, 12 of them with new devices, was refused for good in that interval, 2 times of 2. One wiped node alone reported a false mass until the close. | The other side of [blank-node-checks-old-roster](bugs/bug-blank-node-checks-old-roster.md): the first roster is held against today's register. Check again at once when the history's head changes. |
| minutes-early-sample-is-late | a test of the clients | With 60 s and a cutoff of 20 s, a meter whose clock was 26 s slow had 20 of 20 readings `late`. So had dongles that sent each 30 s in a bad phase. | A sample may stand for a boundary within 30 s, but a reading is dated only if it was taken within the slack of 10 s. Meanwhile give `--clock host`, and four samples an interval. |
| head-end-keeps-class | a test of the clients | After its row was made industrial, a meter behind a head-end had 8 of 8 readings refused, with that reason. | `response` only prints `WrongClass`. It could follow the rule for `--no-direct`. |
| announced-file-loses-readings | a test of the clients | A new meter with a rotation's own committee file lost every reading until that committee was adopted. | A predecessor is served only with an adopted handover. Meanwhile give it the committee that is in charge. |
| plain-gateway-drops-parcel-file | a test of [that fix](bugs/bug-parcel-file-has-no-owner.md), which caused it | A gateway without `--link-kbit-s` took over a dead one's parcels, and died while still cut off. 4 of 4 readings were `late`, which 95b42e6e saved. | `left_over` removes the file at once. Remove it when the last of those parcels is done. |
| gap-moves-past-short-stay | a test of [that fix](bugs/bug-gap-at-move-voids-display.md), which caused it | In one home of 220, with a move a day before a period's end, a true display took 109 kWh from the next invoice. That was billed 39 kWh for 95, marked, and its own display was refused. It had been 148. | Gaps at both ends of a short stay let energy move past it. |
| put-off-swap-at-move-bills-twice | the same test; it is older | A swap was planned for the day of a move, and put off. A household was billed 282 kWh for displays of 270, marked but `settled`. | Not traced further. |

`the_same_for_many_more_households`, which is run by hand, fails too. With seed 100 a true display is refused, and the marked invoice has 1,443 kWh for 1,526. With 101 and 108 [rounding leaves a settled invoice up to 7 kWh off](displays.md).

These are leads, and were not shown twice:

- With two hung operators and an overdue interval, an auditor takes 20 to 30 s for each interval.
- A slow gateway accepts a certificate that has expired, for as long as its links last.
- A wiped node's first check overwrites its copy of the accepted meters, so a mass may need a second confirmation.
- A journal of the office that is begun again can reuse a generation that an older backup names.
- Python's `follow(after=K)` may lose an interval that it had passed over, at a restart.
