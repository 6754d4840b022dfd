# follower-ends-on-one-fetch: a command that followed totals ended on one failed fetch

**Fixed.** `gridsum totals --follow --homes-only` ended with an error if the roster could not be had just when it changed.

**How it showed.** With the roster withheld at a change, the command printed no further interval.

**Cause.** The check of the new roster's classes had one try, and its failure was taken for a refusal.

**Fix.** It warns, prints the totals with no margins, and tries again at the next interval. An industrial meter, or a failure before the first interval, still ends it.

**Test.** `a_command_that_follows_totals_goes_on_without_margins_while_a_new_roster_cannot_be_had` is the reproduction, and fails without the fix.

**Cost.** None.

**Attack.** Only read: no margin is printed under a roster that has not been checked, and a liar can at most take margins away.
