# roster-never-repaired: damage to the public roster stayed

**Fixed.** If the first roster in the public folder was damaged or removed, the mirror served it so, or answered 404, until the node restarted. Readers check its digest, and had to ask another operator.

**How it showed.** On real nodes it was not back after 30 s, where every other file took a few.

**Cause.** [The search for damage](bug-rot-never-repaired.md) left it out.

**Fix.** It is checked against its digest with the other files, and written again from the operator's own. The two may be one file, by a hard link. If the operator's own is damaged too, [a peer supplies it](bug-rot-is-not-repaired.md).

**Test.** `a_roster_that_rots_or_vanishes_in_the_public_folder_is_written_again_without_a_restart`, which fails without the fix. No test has the error.

**Cost.** The roster is read once each time round, at the same average of 1 MB a second as the rest, on the thread that also writes stubs. That was not timed with a large roster.

**Attack.** On seven real operators of two workers each, after a change of rows and a rotation. A public roster that was changed, cut, emptied, lengthened or removed was back within 4 s at each worker. So it was after a wipe, and after a damaged own file was replaced. Sound nodes logged no damage.
With 100,000 meters, a node with a sound roster read 0.9 MB a second. Millions were not run. A removed folder of rosters is made again only by a restart.
With the operator's own file damaged, [two faults](bug-damaged-own-roster.md) showed.
