# A meter that was made industrial is silent under a household's row

**A limit.** If a meter's key was made with `--class industrial` and its row says `household`, every reading is refused, with that reason. Put the row right, or make a new key.

**Found by** a review of the fix for [new-class-silences-meter](bug-new-class-silences-meter.md), of which it is the rest.

**Cause.** The meter [follows the roster](../following-the-class.md) only as far down as its key's class.

**Why it stays.** To follow would take one line. But the works would then report only in intervals under 32,768 Wh, and who reported is public. The utility could so learn a bit of each reading by changing a row.

The meter has no other way round it. A reading beyond the class has no valid report, so for it the meter can send nothing, an invalid report or a false value. The public list shows the first two, and the third makes a total wrong. A meter that follows must therefore show that bit or lie, unless its owner has said that the load fits, which is what a new key says.

**What was done.** A row that lowers a class under the same key waits for a person, who is warned, and the utility is told why. A register confirms no row with another class than its own. But a key does not show its class, so nothing can catch a first row that is wrong everywhere. And a household that has followed the roster up may come back, so the row cannot be refused outright. An independent review upheld the rest as a limit.

**Test.** `a_row_that_lowers_a_class_under_the_same_key_waits_for_a_person`. `an_industrial_meter_is_refused_under_a_households_row_and_says_so_until_the_row_is_mended` pins the edge. It replaces an expected failure that demanded the very following that would leak.
