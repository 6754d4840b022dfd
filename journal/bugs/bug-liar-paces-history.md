# liar-paces-history: one liar set the pace of the history

**Fixed.** A liar that answered each adoption truly, after 4.8 s, could hold an audit or an export until its reports were pruned.

**How it showed.** Eight adoptions took 43 s beside six honest operators.

**Cause.** Whoever had answered last was asked first, and no other within 5 s.

**Fix.** The Rust reader asks whoever has taken the least time in all, so a liar costs about what one honest operator does over the whole history.
Python moves on from an operator after each second that it has taken. The page reads no adoptions.

**Test.** `a_liar_that_dawdles_does_not_set_the_pace_of_the_history` is the first reproduction, with answers counted in place of seconds. It and
`test_an_operator_that_has_taken_a_second_in_all_is_asked_last` fail without the fix.

**Cost.** In a history that takes over 2 s, each operator that hangs may be tried, for 5 s.

**Attack.** The change was read by someone who did not write it, and its tests were run again. Nothing was found. No new attack was run.

**Attack by running.** Real mirrors served a history of three changes and two rotations. In 29 rounds two liars denied, replayed, altered, cut, dripped or never ended their answers, and in 15 of them up to five honest operators were jammed or slow. `history` listed all five adoptions or exited with 3, and that only in a jam. With no jam and no slow honest operator, an audit took seconds. No liar gave true answers slowly throughout.
