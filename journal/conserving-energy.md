# One rule for sharing a meter's energy

**Current.** It replaces the search in [Settling by the display](displays.md), whose rows, reasons and marks stay.

## The problem

Displays were settled one row at a time. Each took what it could of its statements, and a greedy search then moved the differences across gaps, through two neighbours at most. Seven fixes had each added a case. True rows were still refused ([at a short stay](bugs/bug-gap-moves-past-short-stay.md), [beside a bench](bugs/bug-benched-device-voids-display.md)), [hours were billed twice](bugs/bug-put-off-swap-at-move-bills-twice.md), and the rounding that rows passed on to each other left settled invoices up to 7 kWh off. Random households failed with seeds 100, 101 and 108.

| option | why not, or why |
|---|---|
| One more case for each bug | The last such fix had caused the next bug. |
| A curve for each register, bounded by difference constraints | A model of 20,000 devices refused none of 37,100 true rows. But it refused too little: beside an absent statement, a slip billed 2,160 kWh for a stated 216, and a row that opened amid a statement turned 672 into 1,520. It had no bands, export or swaps, and it takes the square of its nodes for each bound. |
| Let the call name the enrolled time, so that the meter leaves the rest out | The office's key alone would then choose a figure's intervals, such as one target and 49 quiet ones. Today that takes a public calendar and five operators. |
| **A flow through a network** | It is the same kind of constraint, but energy can move only along an edge, so whatever has no edge is refused. Statements that are cut, carried or of two keys need no common curve. |

## The rule

For import and for export, whatever enters a node leaves it.

| node | takes | gives |
|---|---|---|
| a statement, with the blank stays that it carries | just what it states | to its *cells*, to the time that was cut from it, or across a gap to its neighbour |
| a row | its cells, and its unstated intervals within the class | what its display moved, within rounding |

A cell is as much of one household's part as lies in one row, or in none. One in no row stays within the class. A gap joins two statements of one key that meet and both have spread intervals, if all intervals from a reading to their meeting can be among those. An absent statement gives no edge.

**Rows are used if such a flow exists.** If not all fit, those that fit without gaps are taken first, in order of time. An exact statement has one edge, so nothing can change it.

What the rows leave open is guessed in this order. Each guess is as near as the earlier ones allow, so none can spoil a row.

1. Each row stays within the rounding of that register's own figures.
2. Gaps are closed if they can be, the shortest first. So are the hours between a move and a change of key.
3. Rounding goes to 0, evenly over all rows.
4. The gaps that stay open carry the least that they can.
5. A statement that lies wholly in rows is cut as it would be without them.
6. Each row's remainder is shared by intervals, and then each statement's. What crossed a gap goes to the household beside it.

Each step depends on the bounds alone, and not on the paths that the search finds. Every period builds the network from all of the meter's rows if any statement or gap is shared, so periods that are run apart agree.
Bands come afterwards, as before: a part gets no more of a figure than the statement has, beside its `gap_kwh`. So a home's check is unchanged.

## Where a reading lies

Half of the faults were in placing a row, and not in the sharing. A row names only days, and its ends move to a change of key on those days. A swap that was put off leaves two changes at which nobody read anything.
So a key's stretch between two of another is *put off* if one row spans it, and has not just its days. Its changes are passed over, and its time is unstated for that row, and cut from the new device's statement. On the day of a move, statements are parted at midnight whatever the keys do. Two rows that meet on a day meet at one moment.

## What an internal review changed

- The design also stopped cutting statements for [a vacancy](bugs/bug-running-meter-cut-in-vacancy.md) and for [a day before the first enrolment](bugs/bug-last-bench-day-takes-share.md), since the class bounds a liar either way. That only moves the error to the home whose meter ran elsewhere, or whose former system still billed that day. Both are limits now.
- A row that is too low could push a neighbour beyond its class. Cells in no row are capped.
- Beside a blank statement or a device that has gone, a gap has no figures on its other side. A day of it explains 3,146 kWh, as it did before. `a_row_beside_a_blank_statement_is_believed_as_far_as_the_class_allows_in_their_gap` pins that.

## Results

Every earlier test of displays passed unchanged on the first build. The random households have a fourth kind of town, with swaps that are put off and devices on benches, and the former program fails all three of its seeds. They also demand that the periods' separate runs add up to a device's register, whichever displays are read.
`the_same_for_many_more_households` passed with each of the seeds 100 to 299 for the three earlier kinds of town. The fourth was played only with 43 of those, for want of time.

A guess is still a guess: with gaps at both ends and no row for either neighbour, the longer gap takes the difference. A slip that a shared statement, a gap or unstated time can explain is believed until another row contradicts it. All such invoices are marked.
