# Attacking a home's privacy and the one total

**A record** of a short attack, mostly by reading, on what earlier ones had not tried with these two aims. **Neither was reached.**

## Which entry had which aim

| aim | attacks since 1bd5d95f |
|---|---|
| two totals | [the anchor](attacking-the-anchor.md), [the recovery](attacking-recovery.md), [a report's way](attacking-a-reports-way.md), this one |
| a lost reading | the first three of those, [the exchange](attacking-the-exchange.md), [the close](attacking-the-close.md), [handovers](attacking-announced-handovers.md), [the range](attacking-the-range.md) |
| a value outside its class | [the range](attacking-the-range.md), with no real process |
| a home read | [the short report](attacking-privacy.md), [the roster's sync](attacking-the-roster-sync.md), [the steady pace](attacking-the-steady-pace.md), handovers, [the office's journal](attacking-the-office-journal.md), this one |
| a late total, or none | the close, the recovery, handovers |

## What was found, by reading

`gridsum restore` renames a file that is in its way to `NAME.before-restore`. If that held an epoch's secrets, no rotation erases it, and each later backup takes it along. Whoever later steals it could, with two liars, open that epoch's recorded reports.
The same goes for an `operator.key` that a person moves away within the key folder, if it holds an epoch's secrets. So destroy both once the node runs.

A restore also brings back an approval of a committee that the operator has since taken back. That was not tried.

## What was run, and held

Each row is one run of 3acd3b40's real processes, with 1,500 meters of every behaviour and three intervals. The checker found one exact total for each district and interval that had any.

| two liars | workers | further faults |
|---|--:|---|
| `bad-sums` | 2 | Workers are killed just after each cutoff, once all five honest leads. All but the first kill came after the totals, and so missed the signing. |
| `equivocate` | 1 | One node is wiped between two intervals, and later three are rolled back. |
| `probe` | 2 | Two operators are cut off at a cutoff, a worker is dead through the next, and a lead is wiped. |

The existing test that a meter's sends do not depend on its reading passes. Nobody answers in it, so it says nothing of notes.

## What was only read

| idea | why it fails |
|---|---|
| Have a lead countersign one root, and sign another when its worker returns. | It keeps its first signature, which it logs before sending. |
| Get a second set of sums from pieces or reminders. | The sets are chosen once, from whole tallies. |
| Subtract areas, or the feed's figures. | They only add up signed totals, and leave refused districts out. |
| Have one home joined into a district by itself. | The tool only writes files. The committee still applies the rules of cover. |
| Have a restored node trust its old record. | The mark is written before the key, and counts as a boot. |

Group verdicts, abridged logs and the wait before a seal got no attack beyond those runs, whose load was light. No time was measured on a device.

## The changed tests

Up to deb8d8b60, the Rust and Python tests had changed only in comments since 3acd3b40. They are as strict.
