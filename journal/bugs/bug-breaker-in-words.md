# breaker-in-words: a breaker that was `OFF` counted as closed

**Fixed.** A home that was switched off still signed readings, which hid no neighbour's, if its meter gave the state in words or under `96.50.68`, as Hungarian meters do.

**How it showed.** A made-up recording with `96.3.10(OFF)` gave 297, 0, 297 and 330 Wh. Only the last is right.

**Cause.** Only the numbers 0 and 2 under `96.3.10` were taken for open.

**Fix.** Both codes are read, in numbers and in words. No public telegram shows the open state, so the words for it are assumed. So a state that is not known counts as open too, and the log quotes it.

**Test.** `a_breaker_is_read_in_numbers_and_in_words_under_both_codes`, and `so_does_a_breaker_whose_state_is_in_words_or_unknown`.

**Cost.** A meter with an unknown word for closed gives no sample until that word is added.
