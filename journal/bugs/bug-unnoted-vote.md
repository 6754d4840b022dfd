# unnoted-vote: a vote whose note cannot be written leaves all the same

**Fixed.** If the folder in memory was full for a moment, a vote was sent with no note of it. If that vote then rotted, a restarted node could vote again.

**How it showed.** In an attack on [votes-rot](bug-votes-rot.md), and then in a test that makes one note fail.

**Cause.** The failure was ignored, in the hope that the record's next copy would fail too.

**Fix.** The node removes the copy and writes no other, so its next start is in doubt. If it cannot remove it, it does not send the vote.

**Test.** `a_vote_that_could_not_be_noted_puts_the_next_start_in_doubt`, which fails without the fix.

**Cost.** After such a failure, the next restart counts as a reboot.

**Attack.** By reading only. The copy is given up under the lock that its writers take, so none can bring it back. Nothing was found.
