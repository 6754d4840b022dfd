# spare-waits-again: a machine that its peers have noted waits to be noted again

**Fixed.** A node that had moved, or had first started late, could sit out every interval after a rotation if two liars took back their notes. One that came back from minutes of outage during a handover's notice took itself for moved. Beside two faulty operators, totals then waited for a person.

**How it showed.** In two tests of a worker, from an attack on [spare-across-handover](bug-spare-across-handover.md), whose fix caused both.

**Cause.** A process that had moved asked for five notes in every later epoch, though its record showed that those members had noted it. And a process that did not trust its clock yet could not tell whether it was older than an epoch, and assumed that it was not.

**Fix.** Among members that have noted it, such a process needs four peers, as it would after a restart. One that is unknown to some committee waits for its clock before it decides. No round opens before then anyway.

**Test.** `a_liar_that_takes_back_its_note_keeps_no_spare_out_after_a_rotation` and `a_spare_that_restarts_during_the_notice_has_not_moved_again`. Both fail without the fix.

**Cost.** None.

**Attack.** Only read, and nothing was found. A move empties the list of members that have noted the machine, so four peers suffice only among members of whom five have noted it since. While it waits for its clock it is cleared for nothing.
