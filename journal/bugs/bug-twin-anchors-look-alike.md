# Two copies of one anchor could both pass for the first

**Fixed.** If two anchors were made from one disk and started within 2 s of each other before the ceremony, each could vouch for a blank node. Beside two liars and a partition, that allowed two totals.

**Found by** an independent reading of [the first anchor](../first-anchor.md). It is what [the first repair](bug-original-passes-for-first-anchor.md) left, and was not played.

**Cause.** The note knew a run of the anchor only by its store and by when it started.

**Fix.** Each process of an anchor has a random name, which the note keeps. A machine that is cloned with its memory keeps the name, and looks alike here as it does for every cell.

**Test.** `a_copy_that_started_half_a_second_apart_is_not_the_noted_run`.

**Cost.** The anchor's messages change, so an anchor is upgraded with its nodes.
