# forgotten-former-key: one start without the old key gave up its periods

**Fixed.** If the office was started with a new key and without `--former-key`, every meter passed over the old key's last periods for good.

**How it showed.** Such an office started, and said so only in its log.

**Cause.** The fix of [former-office-key-stops-bills](bug-former-office-key-stops-bills.md) took a key that was not given for one that was lost.

**Fix.** The database notes the keys that the office runs with. The office refuses to start without one of them while one of the 16 newest periods names it, unless it is given `--former-key-is-lost`. A database that is new knows of no former key.

**Test.** `an_office_takes_a_new_key_only_with_the_former_one_or_word_that_it_is_lost`, which fails without the fix.

**Cost.** One more option, and a refusal to start where there was none.

**Attack.** Read, and not run. `GRIDSUM_FORMER_KEY_IS_LOST` switches the check off for as long as it is left set. The check sees only the calendars that the database holds at the start. Both were real: see [key-given-up-unasked](bug-key-given-up-unasked.md), which replaced the flag.
