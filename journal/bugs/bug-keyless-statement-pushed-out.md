# keyless-statement-pushed-out: meters were called on while they held the only statement for a key that was left out

**Fixed.** An office on a new database that was started without a former key went on calling meters that had stated that key's periods. Their new statements would push out the only copies.

**How it showed.** In an attack on [key-given-up-unasked](bug-key-given-up-unasked.md).

**Cause.** Only meters that had yet to state such a period were held back.

**Fix.** So are those that say that they still hold it.

**Test.** `no_meter_is_called_while_it_holds_a_statement_for_a_key_that_is_left_out`, which fails without the fix.

**Cost.** Those meters' bills wait too, until the key is given or given up.

**Attack.** Only read. A call for a period that was stated before is not held back, but makes no new statement. Nothing was found.
