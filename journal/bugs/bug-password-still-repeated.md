# An error repeated a password that was given as a name, or as an argument

**Fixed.** The office words PostgreSQL's refusals itself, and shows no stray argument beside a connection string.

**Found by** a review of the journal's own admissions against the promises.

**How it showed.** `postgres://u%3Aabc@db` printed `role "u:abc" does not exist`. So did `--database user=u password=abc` without quotes, as an unexpected argument.

**Cause.** [The first fix](bug-password-inside-a-name.md) looked for what a password might look like. The server's and the parser's words were still passed on.

**Fix.** Only the server's error code is used.

**Test.** `no_error_repeats_a_password_that_was_given_as_a_name_or_as_an_argument` fails on the earlier program.

**Cost.** For a rare refusal, the words are only in the server's log.
