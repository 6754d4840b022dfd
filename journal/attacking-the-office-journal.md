# Attacking the office's journal

**Current.**

The aim was to lose a statement that had a receipt, to get a wrong invoice called exact, or to learn a neighbour's statement, against [the journal](office-journal.md), [the displays](displays.md) and the upgrades.
The reviewer had not written the code. Appending and replaying held. What broke lay where one journal, or none, gives way to another.

## What broke

Each was found by reading, and then seen in a test.

| bug | what it took | what it gave |
|---|---|---|
| [old-office-skips-journal](bugs/bug-old-office-skips-journal.md) | Two offices, upgraded one at a time, and a restore. | A statement with a receipt was lost. |
| [new-journal-cut-short](bugs/bug-new-journal-cut-short.md) | A kill during `new-journal`, and a restore. | All statements since the backup were lost. |
| [backup-names-no-journal](bugs/bug-backup-names-no-journal.md) | The backup from before the upgrade, and a command before the office's start. | A wrong invoice, called exact. |
| [set-aside-returns](bugs/bug-set-aside-returns.md) | A deleted row, another statement, a new journal and two restores. | A wrong invoice, called exact. |
| [password-inside-a-name](bugs/bug-password-inside-a-name.md) | An empty variable, or a wrong separator. | The password, in an error. |
| [release-cannot-be-packed](bugs/bug-release-cannot-be-packed.md) | `scripts/package`. | No packages. |

## What was run, and held

A throwaway test had two offices share a database, and killed both at a random moment while statements came. It then restored a random backup, or none, or made a backup, or replaced the journal. It ran 30 rounds on each database.
After every round, each statement with a receipt was there: 490 on SQLite and 442 on PostgreSQL. Another 4 and 12 were stored whose answer never came. The suites of torn, damaged, old and foreign journals and of failed commits pass too.

## The departures from the design

| departure | verdict |
|---|---|
| The append comes before the commit. | Sound, and simpler. A failed commit is a restore. Its price is that a command which reported a failure may have taken effect. |
| The journal is in the clear. | It shows a little more than the database: the order in which statements came, moves and displays that were undone, rows that were deleted, and each earlier state of the means. Whoever reads it has every statement anyway. But it can never forget a household, and its volume needs the database's guard. |
| A first journal is made unasked. | An empty database does pass for a new office. It is now [a stated limit](bugs/bug-empty-database-passes-for-new.md), with a warning and a tested way back. |
| There is a default place. | It outlasts every restore of the database, and no loss of the disk, in the packages too until a volume is mounted. Outside them, a restore of the whole folder takes both back. The office warns of that only on SQLite. |

## What was only read

- **Estimates.** The means are in the journal before any is used, and a replay ends on the last. No way to a neighbour's statement was found while the journal is in use.
- **Displays.** A figure enters no mean, and every invoice that it settles stays marked. A row that spans a move shares one remainder between two households, as the manual's rows do not.
- **Early forms.** The four bytes that tell two committee files apart do so for every file that is valid. A device's build lacks that check, but no node signs the file that would need it. An early statement's message is a strict prefix of today's, so it is no other statement's, and its fields mean the same.
- A move that was undone before the upgrade comes back with a backup that is older still. Clearing it would also clear the moves of an office that had gone back to the old programs.
- An office whose journal is damaged before its position is not ready, but goes on giving receipts. The manual said that meters wait, and is corrected.
- Setting a statement aside is not in the journal. Until a restored office has fetched the amendment again, a replaced key's statement is billed, as it was before the amendment came.

No power was cut, and no network file system or real systemd was used. A trace of one append showed its frame synced, then its head, and only then the confirmation. An office was restored from each of 12 files that a power cut could leave of that append, and lacked nothing that had been confirmed.

## The changed tests

Of [the six](replaced-tests.md#restores-that-are-real), none is weaker than what it replaced.

| test | verdict |
|---|---|
| `a_statement_comes_back_however_old_the_backup_is`, and the estimates across a restore | Stricter. The old ones restored nothing. |
| `a_backup_of_a_running_office_restores_its_bills_on_sqlite` and its twin, and the case `bills` | Stricter. Each old demand is still made, after the journal is lost too. |
| `statements_reach_the_office_by_every_way_and_a_home_checks_its_invoice` | The same. With the old journal, no meter would have had to send again. |
| `a_households_last_stay_is_blank_if_little_of_it_was_timed` | The demand has moved to the office, which bills the same 3,360 kWh. That needs two figures that a person reads, which is the stated limit. |
