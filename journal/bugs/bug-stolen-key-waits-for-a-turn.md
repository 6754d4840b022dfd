# After three routine changes, a stolen key counted for well over a notice

**Fixed.** Three homes had just been enrolled. `roster change --at-once` waited five intervals, and the stolen key counted for 17, with a notice of 12.

**Found by** an independent test of the operators' tools.

**Cause.** Nodes signed for no rows while three changes had yet to hold, [to bound their memory in a stall](bug-stall-after-changes.md).

**Fix.** A handover may be a fourth. While no committee is announced, a run that ends former keys at once may take that turn. A handover is adopted more than a notice after its announcement, so the two never meet, and the bound stays.

| option | changes yet to hold, at most | why not, or why |
|---|--:|---|
| A further turn at any time. | 5 | One more roster with all its pads in a stall. |
| Keep one of the three. | 4 | Swaps would have two turns in a notice, and their plan rests on three. |
| **Lend the handover's.** | 4 | Chosen at first. It left a second theft, and one during a handover, and [was replaced](bug-second-stolen-key-waits.md). |

**Test.** `a_stolen_key_passes_three_routine_changes_and_sync_keeps_the_next_one_that_must_wait`, with real nodes, and `only_a_run_that_ends_former_keys_at_once_is_urgent`.

**Cost.** After a fourth change, routine rows wait until two have come to hold.

**Rerun.** The case that first showed it passes.
