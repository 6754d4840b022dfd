# damaged-own-roster: a damaged roster spoilt its public copy, and was read without a pause

**Fixed.** A worker that started from its slice put its damaged roster in the place of a sound public copy. If the public one was gone, the damaged one was read again and again.

**How it showed.** In the attack on [roster-never-repaired](bug-roster-never-repaired.md), a mirror served the damaged file after a restart. With 100,000 meters and no public copy, a node read 9 MB a second, where 1 is meant, and logged 23 errors in 20 s.

**Cause.** Such a worker does not check its roster at a start. The search for damage paused only for the size of the public file.

**Fix.** A public roster that is another file is replaced only once the operator's own has been checked. The search pauses for the size of both.

**Test.** `a_damaged_roster_does_not_replace_a_sound_public_copy_and_is_not_read_again_and_again`. Without the fix it fails at the first fault, so its demand on the second was not seen to fail. Both cases were run again on real nodes: the copy stayed sound, and the node read 1.2 MB a second.

**Cost.** Where the public roster is a copy and not a link, the roster is read once more at each start and each repair, at a low priority.

**Attack.** Someone else read the change and ran its test, but tried no new damage. By reading, a public copy that is another file is never replaced by an unchecked one, and a damaged copy is still repaired once the operator's own file is sound.
If there is no public copy at a start, a damaged roster is still published unchecked, as before. Keep.
