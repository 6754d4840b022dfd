# Keeping the roster from one file

**Current,** but for how long an overlap lasts and when rows are handed in, which have [a later design](lasting-overlaps.md).

## The problem

A trial as a utility found that each swap lost its home twelve intervals, that a day's moves took two commands at each of five operators, and that nothing spoke of the ceiling until it was reached.
A row holds a notice after its adoption, so one that is handed in after the visit loses that notice.

Handing it in earlier did not help much. The manual said that the old key counts for a further notice "if an application waits". By the code, a node signed for the end of the overlap as soon as the adopting
interval was published, before any application could name the new history. So the two keys shared one interval, and the van had to come in just that quarter of an hour.

## Options

| for a date | costs |
|---|---|
| A date in the amendment | A new format, and a roster with its pads for each distinct date, where a node holds three at most. Every reader must follow. |
| Hand the row in exactly a notice ahead | No change to nodes. A leader that leaves it out, or a van that is 15 minutes late, costs an interval. |
| **Let every overlap last a notice, and hand the row in so that it lies around the date** | One condition in the node. A replaced key lives three hours longer, unless `--at-once` is given. |

The plan keeps no state. It is worked out from the file, the history and the clock in each interval.
A swap is due a third of a notice early, others of the next third go along, and rows that would end its overlap wait.

In `tests/api/wanted.rs` of the register's crate, visits fall at random in eight hours, while other meters are added in three intervals of ten:

| swaps a day | homes | lost only the visit's interval | the same, when two leaders in seven leave changes out |
|--:|--:|--:|--:|
| 1 | 14 | 14 | 14 |
| 10 | 140 | 140 | 140 |
| 50 | 700 | 700 | 696, and four lost two |

That model has punctual vans. `examples/daily-work/roster.sh` shows one swap on real nodes and meters.

A dry run takes 0.04 s for 60 meters. For two million it takes 7.7 s, with the roster's download from four real nodes on the same four cores. `--follow` fetches and parses them once.

## The register

A register had one line for a meter. To confirm tomorrow's key it had to disown today's, and a fleet with swaps every day would have paged its operators for ever.
Now it may have a second line, `planned`. Three rules keep that from being a new way to read a home:

- A planned device lies in the utility's van, so once it is enrolled the meter is disowned, and gives no cover, until the register says `installed`.
- It counts against the 5%, and no approval lets it leave a district exposed. Installed keys are exempt from that rule, as they are the cure. Planned ones are the opposite.
- It confirms nothing but new keys or a class for a meter that the register has installed in the same district.

We did not give the register a date. A node would then have trusted a key by the clock, whether or not the van had come.

## Approving ahead

A swap beyond the 5% needs people, who will not come within the hour. But approved rows are adopted at once. No node signs for a run that has an empty amendment, though it reviews the rows.
So rows of the next four days are left after one. That needed no change to nodes.

`roster approve` now shows the rows and asks for four digits of their fingerprint. It has no `--yes`: unattended moves would let one shared register read a home.

## Not done

A successor under another id. Its row could not overlap, and the office would need a link that only the utility vouches for. Under one id, the office already makes one invoice of both devices, and the display settles the old one's last days.

## Reference

These details hold for version 0.3. [The manual](../docs/runbooks.md#change-the-roster) has what a user needs of them.

`gridsum roster sync --follow` is the service.

Without `--follow` it runs once, and exits with 1 if rows wait. It refuses a file that lacks over 1% of the meters (`--absent-max`), or that would bring back a former key.

In a swap:

The two rows *overlap* for a notice, or under two among other swaps: a report under the old one counts unless one under the new one does, and has its receipt only with the totals. So a lone visit may be an hour early or two late.
Any other line with a time in `from` holds from that time, or the command names it and fails. From then on, the meter's undated line is ignored.

### A few rows, or a stolen key

    gridsum roster change --utility-key utility.key --enrol changes.csv --remove gone.csv

For an enrolled meter an empty field keeps its value, so `17,Hill` is a move. `gone.csv` lists ids. Stop `gridsum-roster` first, and put the same in its file before you start it again.

- For a stolen key give `--at-once`, which leaves that meter no overlap, even if its row is adopted already or has to wait. The key still counts for a notice.
- Rows that wait are adopted once five operators have approved them all. If they approve only some, or another change comes first, run the command again.
- Each later change carries them on, up to about 2.7 million. A new row for the same meter replaces one, and `--drop-waiting` gives all up.
