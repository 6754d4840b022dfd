# A jump of over 12 hours into the first interval had it signed early

**Fixed.** A node follows such a jump *on probation*. Its clock ends no admission until a quarter of its meters have reported, it has any totals, or the jump has held for 15 minutes. A process that restarts meanwhile inherits the former time, and so the probation.

**How it showed.** If five clocks jumped from over 12 hours before a deployment's first interval to around its first cutoff, nodes followed, and signed the first intervals early and empty. So did five that restarted during a shorter jump. It was not played on real processes.

**Found by** the fix of [jump-before-first-interval](bug-jump-before-first-interval.md), of which it was what is left.

**Cause.** To a node's clocks it looks just like the correction of ones that were never set. Only the meters can tell the two apart.

| option | why not, or why |
|---|---|
| Hold such a correction for 15 minutes, like any jump. | A committee whose clocks were unset would lose its first readings, which `a_clock_that_was_behind_before_the_first_interval_is_corrected_at_once` forbids. |
| Hold every first interval until a quarter of the meters report. | Each quiet trial would wait 15 minutes for its first totals. |
| **The same, only after such a jump** | Chosen. Reports are judged by the clock as before. |

An internal review found that the probation must end for the inherited time too. Otherwise a true correction and a restart would refuse readings for 15 minutes.

**Test.** The expected failure demanded that the *time* stay, which the test above forbids. With that review's consent, `a_jump_into_the_first_interval_ends_no_admission_unless_a_quarter_of_the_meters_report` replaces it, and demands the outcome. `a_probation_outlasts_restarts_until_the_first_interval_is_known_to_have_come` has the restarts. Both fail without the fix.

**Cost.** After a true correction, a first interval with under a quarter of the meters is up to 15 minutes late.

**What remains.** The times that nodes sign for meters still follow the jump, since meters need them to report after a true correction. So if a quarter of the meters already run and follow the same wrong time, they report, and end the probation. No node can tell that from a true correction. [Machines that boot in a jump](bug-boots-follow-jump.md) have no former time.
