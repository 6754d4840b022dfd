# blank-spare: a spare with no record passes for a first start

**Fixed.** A spare machine that had the keys and no record could serve with four peers, and so could any spare that started before the first interval. If the node then returned to its first machine, two liars and a partition gave an interval two totals.

**How it showed.** It was found by reading [late-first-start](bug-late-first-start.md), and then played in the simulator. Two honest peers have never heard the first machine, and they and two liars clear the spare.
The first machine returns, and is cleared by the liars and the other two.

**Cause.** Only a move needed five notes. A blank record was no move, and a start before the first interval was cleared at once, even if the record came from another machine.

**Fix.** A blank record is marked so until five peers have noted its life, across restarts and reboots. It still counts as a first start when it bears witness. A start before the first interval clears no machine that has moved.
[early-spare](bug-early-spare.md) is left.

**Test.** `a_spare_that_starts_late_with_no_record_or_early_with_one_helps_to_no_second_total`. Without the fix, each of six seeds decided an interval twice, with either spare.

**Cost.** Beside two absent operators, a node that first starts late [waits](bug-move-waits.md) in all intervals, and not only in those that were open. So it does beside two liars that withhold only their notes. One `gridsum rejoin` ends that. The record has a new layout.

**Attack.** No second total was found, by reading or in fresh seeds. Peers that answer at once cannot make a start on time pass for a late one, since the clock is trusted first.
A late first start now counts as a move for good, and in the tests of epochs the speed of the machine decides which nodes start late. The two tests that change members while a node is down therefore begin their records first.
