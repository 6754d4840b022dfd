# A meter that was made industrial is silent under a household's row

**Open.** If a meter's key was made with `--class industrial` and its row says `household`, every reading is refused, with that reason. Put the row right, or make a new key.

**Found by** a review of the fix for [new-class-silences-meter](bug-new-class-silences-meter.md), of which it is the rest.

**Cause.** The meter [follows the roster](../following-the-class.md) only as far down as its key's class.

**Why it stays.** To follow would take one line. But the works would then report only in intervals under 32,768 Wh, and who reported is public. The utility could so learn a bit of each reading by changing a row.

The meter has no other way round it. A reading beyond the class has no valid report, so for it the meter can send nothing, an invalid report or a false value. The public list shows the first two, and the third makes a total wrong. A meter that follows must therefore show that bit or lie, unless its owner has said that the load fits, which is what a new key says.

An independent reading upheld that for the meter only. A check at enrolment, which keeps such a row out of the roster, is not ruled out, and was not tried.

**Test.** `an_industrial_meter_follows_a_roster_that_makes_it_a_households` is expected to fail. It demands the very following that would leak, so a fix at enrolment must replace it.
