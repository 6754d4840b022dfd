# former-office-key-stops-bills: no calls after a change of the office's key

**Fixed.** After the office's key was changed, a meter that had not answered for the old key's last period was never called again.

**How it showed.** Over a year after the new key's first period, such a meter was still told to wait.

**Cause.** The office looked only at a meter's earliest pending period, and never called for one that named another key.

**Fix.** It passes over periods whose key it lacks. That alone would lose those periods in a planned change too, so `--former-key` gives it the old key, with which it calls, opens and signs for them.

**Test.** `a_calendar_that_names_a_former_key_does_not_stop_all_later_bills` and `a_former_key_that_was_kept_still_takes_its_periods`, on both databases. The first is the first reproduction. Each fails without the fix.

**Cost.** A period whose key is lost, or is not given, is estimated for good.

**Attack.** A key that was only forgotten cost its periods too, which was run: see [forgotten-former-key](bug-forgotten-former-key.md).
