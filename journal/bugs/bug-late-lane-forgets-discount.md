# late-lane-forgets-discount: a node that was down while a removal took effect counted the removed meters as cover

**Fixed.** A node that came back after a removal had taken effect gave no discount for the open intervals before it. Beside two liars, that was enough for a utility to read a home among those meters.

**How it showed.** It was found in an attack on [meters-taken-away](bug-meters-taken-away.md). Four nodes were killed after they had adopted a removal, and one was started once that held. Its counts of disowned meters were gone.

**Cause.** It counted under the roster of the last interval by its clock, though its lanes for earlier ones had yet to begin.

**Fix.** It counts under the roster of its first unsettled interval, if that is earlier.

**Test.** `a_node_that_was_down_while_a_removal_took_effect_keeps_its_counts_for_the_intervals_before` is the first reproduction, and fails without the fix. It shows the counts, and not the total that liars could then have had opened.

**Cost.** Removed meters are discounted for as long as an interval from before their removal is stuck, and for up to one more.

**Attack.** By reading only, and nothing was found. Whoever holds an interval up only makes the discount last longer, since the larger of the two counts is taken.
