# Attacking announced handovers, overlaps and the rows that wait

**Current.**

The goal was to count a meter twice, lose a reading, accuse an honest meter, read a home or stop the committee, with two liars, during [a handover or an overlap](announced-handovers.md).

## What broke

| bug | how it was found | state |
|---|---|---|
| [former-row-takes-place](bugs/bug-former-row-takes-place.md) | simulator, two liars | fixed |
| [two-devices-split-passes](bugs/bug-two-devices-split-passes.md) | simulator, two liars, after that fix | fixed later |
| [withdrawn-rows-return](bugs/bug-withdrawn-rows-return.md) | four real nodes, one behind a lying stand-in | fixed |
| [moved-former-keys-give-cover](bugs/bug-moved-former-keys-give-cover.md) | reading, then a test of the discounts | fixed |

My first two tries at the open bug showed nothing. In one the replacement reported so early that every operator fetched it. In the other it sent after the cutoff.

## What held

- **Run:** two of seven ignore all meters, through a stall that hides a newcomer's handover. No reading was lost. In the runs with liars in an overlap, no evidence named a meter or an honest operator.
- **Only read:** a report with one row's key and the other's class is refused, by nodes and by the audit. Evidence needs the present key and class in both reports, and one committee's keys.
  A report's nonce covers the class and the committee, so two reports share no mask. It takes three holders to spare a meter its second report, and no honest one says so beyond the horizon.
- **Only read:** the readers' bound on a mass disowning, and the limit on rounds. I found nothing.

## Read, and left

- `--at-once` belongs to a command, and not to a row. A stolen key's row that waits overlaps if a later change carries it on without that option. The guide now says so.
- A liar that has an old device's tickets might send its report just after the cutoff, to an operator that is still loading the reports that waited. It would then take the place as a late report that a lane mentions.
- An application that reached only liars can stop `roster change` until `--drop-waiting` is given.

Not played: restarts beside liars in a hidden handover or an overlap, a hostile gateway, and anything at scale.

## The tests that were changed

| test | verdict |
|---|---|
| `the_utility_alone_cannot_read_a_home`, with `--at-once` | **Weaker:** it no longer attacked the default. Restored, and it passes. |
| `--at-once` in `refusals.rs`, `rosters.rs` and `rows.rs` | As strict. They test what that option now selects, and `overlap.rs` tests the default. |
| The expected failure of short-notice, replaced by `hidden_changes.rs` | Stricter: it judges every reading, and has two controls. |
| The simulator's judge, and the waits in the check of the promises | Longer by the notice that the design adds. |
| The tests of the 90% rule | They follow version 2, on both sides of its edge. But the stolen register's test had stopped checking the total's value. Restored. |
| The stand-in in `handing_in.rs` | As strict. |
