# export-without-handover: an export left out the handover

**Fixed.** Beside two liars and a jam, an export passed, and its bundle later accused an honest committee.

**How it showed.** The liars denied the adoption of a rotation. The bundle then failed with "the totals are not the committee's".

**Cause.** An audit demanded a complete history only if the roster's digest did not match, and a handover changes no roster.

**Fix.** The history must also put the signers in charge. If it does not, the audit demands a complete one, and stops with exit code 3 if even that
does not. The Python client had this check, and the page reads no history.

**Test.** `an_export_that_passes_beside_two_liars_and_a_jam_leaves_a_bundle_that_passes` is the first reproduction, and fails without the fix.

**Cost.** Such an export now fails, and must be run again while the reports are kept.

**Attack.** Read for other histories that pass an export and fail its bundle. One that lacks changes of the roster which cancel out gives the same roster, and so passes both.
A false date for the handover did get into a history: [rival-handover-in-history](bug-rival-handover-in-history.md), now fixed.

**Attack by running.** Real mirrors served a history of three changes and two rotations. In 29 rounds two liars denied, replayed, altered, cut, dripped or never ended their answers, and in 15 of them up to five honest operators were jammed or slow. Each of the 19 exports that passed left a bundle that passed its audit. The other nine exited with 3, all in a jam.
