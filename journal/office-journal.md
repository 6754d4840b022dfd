# The office's journal

**Current.**

A receipt tells a meter that it may forget a statement. The receipt stood for one copy, in a database that people restore as a routine. So a restore [lost statements](bugs/bug-old-backup-loses-statements.md), moves and days that were given up,
and [the means](bugs/bug-estimates-across-restore.md) that keep two estimates from showing a neighbour. With a real restore, an office held 0 of the 7 statements that it had signed for.

Both bugs had been argued to be unfixable, and the argument was right about what it assumed: that the database is all that the office remembers. It dismissed a second file because "it goes with its disk". But most restores follow a mistake or a failover, and a file can be on another disk.

## What was chosen

One file, to which every write that nobody else could repeat is appended. The database holds the journal's position in one setting, so the position goes back with it. [The manual](../docs/billing.md#the-journal) has the procedures.

| question | options | chosen |
|---|---|---|
| When is it appended? | After the commit, or before it under the writers' lock. | **Before.** After the commit, a crash leaves a row that the journal lacks, so each repeat must find out whether it is in the journal, and two offices may append in another order than they committed. Before it, a failed commit only leaves the database behind, as a restore does, and one replay mends both. |
| Is it sealed? | To the office's key, or in the clear with mode 600. | **In the clear.** It holds what each backup holds. Sealed, a lost key and a lost database together would lose bills that the meters no longer have, and no command could replay without the key: one that met a killed office's last append would have to wait for a restart. |
| How is a torn end told from damage? | By the last frame's looks, or by a head that is rewritten after each append. | **The head.** A last frame with a flipped bit looks torn, and dropping it would lose receipts in silence. The head also shows a file that was cut short. It costs a second sync for each batch. |
| What does the database hold? | A name and an offset, or an offset and a running hash. | **The hash,** which starts from a random name. A journal that was restored and has grown again has the same offsets. |
| What if none is named? | Refuse to start, or a default beside the database. | At first the default, with a warning, since it outlasts every restore. Now it [refuses](#starting-safely). |

A first journal, one that replaces a lost one, and a backup from before the journal are one case. The database replays the journal that is new to it from the start, and is then copied into it, with a cursor in the same setting.
So the copy may be cut short at any point. A backup from before the journal doubles it once. A journal's generation and the time of its beginning say which of two is the later, and an older one is never adopted, since its moves would replace newer ones.

A replay checks each signature again. It waits until the database has the calendar, and as many adoptions as were known when the statement came, and invoices wait with it. A statement whose key has been replaced since is set aside as evidence, as it was the first time.

## What went wrong

- The test that changes each seventh byte of a journal found a restore that succeeded. It was right: the damage lay before the backup's position. But such damage would have waited for the day on which no backup was left. The office now reads the whole journal each day.
- A new journal at first only added moves. A backup from before it would then have brought back a move that had been undone, so a copy into a later generation begins by clearing them.
- A statement from [an upgraded database](opening-early-files.md) has its signature on an earlier form. The first replay set every one aside, and would have estimated their homes. It now checks both forms.
- Neither expected failure restored anything. One never sent the statement that it asked for, and the other deleted two rows. [Both were replaced](replaced-tests.md#restores-that-are-real).

## Starting safely

Two starts went on with only a warning, and could lose statements that had receipts: [on the database's disk](bugs/bug-journal-beside-database.md), and [with no journal](bugs/bug-empty-database-passes-for-new.md). Both now stop. The second needs a way to tell a restore from a first start.

| option | why not, or why |
|---|---|
| Always demand a command for the first journal | It would be in every script, and so be run in a restore too. |
| Stop if a period under this key has ended | Moves are recorded before that, and the key may have changed. |
| **Stop if any calendar is published** | The guide starts the office before the first calendar, so it needs no further step. |

`--begin-journal` has no variable, so that it cannot stay behind in `office.env`. A service uses `new-journal`, which acts once.

## What is left

If the database and the journal go back together, nobody can tell, and the meters' last six statements are all that comes back.
The journal is never shortened. Its cost at two million meters, and on a network file system, has not been measured.

## Reference

These details hold for version 0.3. [The manual](../docs/billing.md#the-journal) has what a user needs of them.

The journal is a file to which the office appends all that only it knows: statements, moves, display figures, days that were given up, and the peers' means. A statement gets its receipt only once it is synced in
both the database and the journal. A database that has gone back is brought level from the journal before any meter is called or any figure is billed.

The office reads all of the journal at its start and each day, and is not ready if it is damaged.

### What survives

| event | outcome |
|---|---|
| The office is killed, or PostgreSQL crashes or fails over to a standby that lagged. | No statement with a receipt is lost. Meters send the others again, and a repeat gets a receipt and no second row. |
| The database is lost, or the journal. | Nothing is lost. [Restore it](../docs/runbooks.md#restore-the-office). |
| The office is down, for any length of time. | Operators keep totals for good. Meters keep their statements, and [some 68 days](../docs/billing.md#send-statements) of profile. |
| The committee is out of reach. | Statements are still taken for the calendars that are known, if five operators were last heard near or after the period's end. Others wait, since their keys may have been replaced. |
| The database or the journal is out of reach, or full. | Meters are told to wait. An office that is only starting exits with 3. |
| A connection to PostgreSQL falls silent. | Others go on. It is given up after a minute, or after ten if it was storing what the committee has signed. |
| An operator serves a false total. | Another is asked. Nothing is stored that does not verify. |
| A stored row is damaged. | Whatever reads it stops, and names it. [Restore](../docs/runbooks.md#restore-the-office), and copy no single row back. A meter whose enrolment or move is damaged waits meanwhile. The [SQL views](../docs/billing.md#sql-views) check nothing. |
| A table or an index has lost a row, or gives one twice. | Moves and means are stored twice, and are still found. A run that has missed a meter or would bill one twice fails, perhaps only at its end, so discard its output and restore. A lost statement counts as not sent. |
| A statement is damaged, forged, misshapen, early, or at odds with one that is held. | It is refused, and [the database names its meter](office.md#which-meter-a-warning-is-about). The rest of its batch is taken. |
| A flood. | 65,536 requests by HTTP and 4,096 by datagram may wait, and further ones are turned away. It can delay bills, and lose none. |
