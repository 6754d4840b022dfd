# Each round checks its own roster

**Current.**

## The problem

A node worked out its disowned meters on a timer, against whatever history it then had, and used that one set for rounds with other rosters. A wiped node has only the first roster for its first seconds.
So it [vouched for later rows](bugs/bug-blank-node-checks-old-roster.md), which is a leak, and [disowned meters that had long been swapped](bugs/bug-blank-node-disowns-swapped-meters.md), which loses totals.
Four earlier fixes had each taught the timer of one more roster: [that in force](bugs/bug-meters-taken-away.md), [that of a late lane](bugs/bug-late-lane-forgets-discount.md), [a stuck interval's](bugs/bug-sat-out-interval-refuses-district.md), and [former rows that had moved](bugs/bug-moved-former-keys-give-cover.md).

## The options

| option | why not, or why |
|---|---|
| Read the register again whenever the history grows. | It shortens the gap to one read, which may take minutes or fail. |
| Each round waits for a read since its roster was adopted. | A failing register then stops a node a notice after the next change. |
| Store only the verdicts, and how many amendments they saw. | Kilobytes on disk. But a node that restarts while it catches up needs its register again, which is one more kind of wait. |
| Store the register's differences from the first roster. | Nearly nothing at first, but 88 bytes a meter once a fleet has been replaced, or has grown from a pilot. |
| Let each round work out its meters when it opens. | No wait and no race, but it needs the whole roster on the round's thread, 5 s before the burst. |
| **Keep the register, and work out each term ahead on a thread of its own.** | Chosen. |

## Reference

- A *snapshot* is the register as it was last read, with an 11-byte digest in place of each pair of keys. The digest has a salt, since the utility makes both of the devices that it would want to confuse.
- For each term that may have rounds, and for the newest, a lead worker holds the whole roster against it. Former rows that still count are checked in their meter's present district. **An unpublished interval gets a round only once its term has been checked.**
- The snapshot and those terms' meters are one file, `register-snapshot`. So a restart waits for no check. If it cannot be written, the last one is removed, and a node without one [waits for its register](unread-registers.md).
- **A snapshot disowns no row that was adopted after it was read,** unless it plans that device, or disowned the meter's row of that time too.
- A worker is *caught up* if the present interval's roster is certain, and `2f` peers have no totals that it lacks. Its clock alone could be behind, and its peers alone could be wiped too. A snapshot that is read before then judges every row that the worker learns until then.
- [A mass](mass-disowning.md) is judged in each term, against the accepted meters in `disowned-meters` and its copy. Those change only when the worker is caught up, or by a confirmation. While a mass waits no new round opens, and those that have a log go on with the meters that they had.
- The operator is asked about a mass once the worker is caught up, or has got no further for 10 s. Under the first roster, any old fleet is one.
- The `disowned-meters` of an earlier program serves as it did, until the first snapshot. This program's has another tag in its checksum, and never passes for a check.

## What reviews found

The first design said that a stale snapshot "disowns too much, which is the safe side". That was the wrong guess. If a shared register fails while operators approve a roll-out by hand, every new key is disowned, no second snapshot shows a mass, and the district is refused for good.

Sparing every later row is wrong too. A row that only ends an overlap needs no grounds, so the utility could have given a whole depot its cover back with no person asked. Hence the two exceptions.

A second review moved the count of amendments to before the read, which can take minutes. It also found that the first build kept a restarted node out of rounds that it had already acked in, for as long as a mass waited.

A third, of the code, found that a planned device was spared if a person had approved it for another district or class. It now goes by its keys alone. One case is left, on the side of a refusal: a node that is killed before it has caught up, and whose register then stays down, judges the rows of its downtime too.

## Cost

A lead worker keeps 24 bytes of memory for each meter, where a register took 90 while it was read. It writes the file about twice for each adoption. A check holds the whole first roster in memory, as before.

These are single runs of a test build on a busy machine, without the disk. The roster had 400 districts, and 1,000 swaps in their overlap.

| meters | the file, MB | to parse the register, s | to check two terms, s | to encode; to decode, s |
|--:|--:|--:|--:|--:|
| 2 million | 50 | 6.4 | 2.5 | 0.2; 0.2 |
| 20 million | 500 | 90 | 55 | 2.1; 2.5 |

A term is checked an interval ahead at least. So rounds wait for the first two only at a blank start, and for the last at a restart.

## Left as it was

Two rules for old data still run in every folder: a lead with a bare lane [ends it twice](one-root-across-an-upgrade.md), and [a lane's mark of a renaming](annexes.md#why-it-was-undone) is heeded. A review asked to confine both to folders that were taken over. On paper each would then split the committee:

- Three wiped or new leads would seal bare lanes in an empty interval. Folders from format 2 would take that for the old program's decision, and sign another root than the rest.
- Two liars can set the mark, and it can change the pool's discount. Nodes that heed it and nodes that do not could then open different sets.

The first costs one empty batch in an interval without reports. The empty sets of spared districts are no longer written.
