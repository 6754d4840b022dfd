# piped-key-read-twice: a second try of `roster change` read the utility's key again

**Fixed.** If the utility's key came through a pipe, and another change was adopted meanwhile, `gridsum roster change` failed or hung in place of trying again.

**How it showed.** It was read in the fix of [change-races-adoption](bug-change-races-adoption.md), whose test put a file in the pipe's place for the second try.

**Cause.** Each try read the key, and a pipe gives it once.

**Fix.** The first try keeps it for the others.

**Test.** `rows_are_signed_again_if_a_change_is_adopted_just_after_the_history_was_read` now gives the key only once, and fails without the fix.

**Cost.** None.

**Attack.** Each try also read `--tokens`, `--ca` and `--committee` again, and tokens are as likely to come through a pipe. They are now read once. The test gives its tokens only once too, and failed before.
