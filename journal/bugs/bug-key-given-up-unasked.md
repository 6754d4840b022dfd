# key-given-up-unasked: meters passed over the periods of a key that was not lost

**Fixed.** With `GRIDSUM_FORMER_KEY_IS_LOST` left set, or on a new database, an office that was started without a former key had every meter pass over that key's periods for good.

**How it showed.** An office on a new database called a meter past two periods whose keys it had not been given.

**Cause.** The check of [forgotten-former-key](bug-forgotten-former-key.md) ran only at the start, against the keys and calendars that the database then held, and its flag stood for any key.

**Fix.** `--lost-key NAME` replaces the flag. It gives up one key, which the database notes. No meter is called past one of the 16 newest periods whose key is neither at hand nor given up, and the log says what to do.

**Test.** `no_meter_is_called_past_a_period_whose_key_is_left_out_though_another_key_is_lost`, which fails without the fix.

**Cost.** Such meters' later bills wait until the key is given, or given up.

**Attack.** A meter that had already stated the key's period was still called on: see [keyless-statement-pushed-out](bug-keyless-statement-pushed-out.md). A key that is given up behind days without a calendar is run by `meters_pass_only_days_that_the_utility_has_given_up`.
