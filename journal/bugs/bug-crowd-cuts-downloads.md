# crowd-cuts-downloads: a crowd of new connections cut every download

**Fixed.** A few hundred new connections a second cut every audit's download from a mirror, even with a token.

**How it showed.** A download of 11.7 s was cut after 8 s, four times of four, beside 500 connections a second that got only 401.

**Cause.** When the readers' places were full, the oldest connection was closed, however well it was moving and whatever token it had.

**Fix.** A connection counts as new each time that it takes 16 KiB, so the one that has gone longest without moving is closed. Readers with tokens
have a table of their own. Merely sparing them in the common one would have let one token fill it. A download that pauses for longer than a crowd
takes to fill 3,840 places is still closed if it has no token, and an audit then asks another operator.

**Test.** `a_crowd_of_newcomers_cuts_no_download_that_is_moving` and `a_crowd_without_tokens_cuts_off_no_reader_that_has_one` fail without the fix. In
the first reproduction all four downloads finished.

**Cost.** Readers may have twice as many connections, if half have tokens.

**Attack.** The change was read by someone who did not write it, and its tests were run again. Nothing was found. No new attack was run.
