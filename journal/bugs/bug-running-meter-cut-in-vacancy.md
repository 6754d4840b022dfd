# A meter that runs on through a vacancy is billed too little

**A limit.** If a meter runs on while its empty home is out of the roster, the invoice is a marked estimate that is too low, until the display's figures are recorded.

**Found by** an independent test of the office's fixes.

**How it showed.** A home took 173 kWh, all while enrolled, and was billed 82.

**Cause.** A statement is believed only for the time in which its key was enrolled, and is cut in proportion. [Only gaps in its samples](bug-vacancy-cuts-statement.md) show that a vacancy had no energy.

**Looked at.** A home that took the same energy evenly, also while out of the roster, makes the very same statement. So no rule of the office is right for both, and never to cut would believe a key for time in which it was not enrolled. The meter would have to state the vacancy apart, and a short one would give single days away. Nothing was built.

**Judged again.** Two fixes were designed, and [an internal review refused both](../conserving-energy.md). Never to cut for a vacancy bills 672 kWh to a home that took 384 while enrolled, or another place's energy if the meter was taken away and came back. A call that names the enrolled time would let the office choose a figure's intervals. The review upheld the limit.

**Test.** `only_the_display_tells_what_a_meter_that_runs_on_through_a_vacancy_took_while_enrolled` pins both histories: one statement, one marked invoice, and each right after its row.
