# Attacking the roster's sync, and bills of minutes

**Current.**

Someone who wrote none of it tried to read one home, as the utility with two operators and the network. The ways were [the sync, dated swaps and a day's approval](roster-sync.md), and then [bills of short intervals](short-intervals.md).

## What broke

Each was found by reading, and then seen to fail in the register's own tests.

- [An approval outlived the register's plan](bugs/bug-approval-outlives-plan.md), which reaches the goal.
- [A dated line undid a move](bugs/bug-dated-line-undoes-move.md).
- [`roster change` enrolled a planned device at once](bugs/bug-planned-enrolled-at-once.md).

For the first, we could have held back all approved keys that a register disowns, and all while it cannot be read. That needs no new field. But operators could then not replace stolen keys by hand during an outage.

## What is left, by reading

- **Planned devices can be cover for 5% of a district.** Three honest operators suffice to enrol them, and beside two liars it takes all five to discount them. So it is enough to keep one from its register, which alerts it. That lowers the attacker's need by a fifth at most. It does not add up, since each signer counts the devices that are still planned.
- **They count towards [a mass disowning](bugs/bug-district-taken-away.md).** That limit's price, over 5% of all meters, can now be paid almost wholly in devices that were never fitted, and that page nobody. The home's own neighbours must still be taken away, which does page.
- **A device that stays planned for ever raises no alert.**
- **Once the roster has a meter's dated line, its other line is ignored,** even if that says `removed`. The manual now says so.

## What held, by reading only

| try | what stops it |
|---|---|
| Keep the old devices, and use the longer overlap. | The roster before the overlap is held against the register too. |
| Plan a new meter, a removed one or a move. | A plan needs an installed line in the same district. |
| Plan the same keys in another class. | The keys stay in the home. |
| Change the rows while a person types the code. | The review is read again, and its whole fingerprint compared. |
| Pass an unconfirmed row under `--confirmed`. | The register's objection comes first. A row that lacks it was approved by hand before. |
| Have rows adopted that are only shown. | No node signs for a run with an empty amendment. |
| A band of 50 short intervals, in a calendar that is already signed. | The meter merges it. |
| A band's or a stay's edge inside a folded quarter hour. | The step is a gap, and no help against thinness. |
| Learn a load from what was folded. | Folding depends on the load only at the class's bound. |

The verdicts on changed tests are in [replaced tests](replaced-tests.md#the-short-receipt-and-short-intervals).
