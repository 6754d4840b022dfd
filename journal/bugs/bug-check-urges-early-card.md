# `node --check` went by a card that was not in force, and passed keys that cannot be written

**Fixed.** It goes by the card in force if the data folder knows one, and looks at the key folder and the spot prices.

**Found by** an independent test of d9c22dcf.

**How it showed.** After the ceremony for a new authority, the check failed for a sound node, and said to install that authority. Whoever did so was refused by readers until the handover. And with `keys/` on a read-only disk it printed only `ok`, for a node that could not start.

**Cause.** It took the newest approved card, which is right only for a worker that has none yet. And it asked only whether the data folder can be written.

**Fix.** It reads the chain of committees in the public folder, as the mirror does. A new worker, or one without its data, still goes by the newest approved card.

**Tests.** `the_check_goes_by_the_card_in_force_and_not_by_one_that_is_only_approved` and `the_check_fails_for_keys_on_a_disk_that_is_read_only`.

**Cost.** None.
