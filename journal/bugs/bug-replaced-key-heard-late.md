# replaced-key-heard-late: a thief's statement outlasted the change of key

**Fixed.** If the office heard late that a stolen key had been replaced, the thief's statement stayed an exact invoice, and the true one was refused.

**How it showed.** A credit of 811 EUR stood in place of a bill of 203.

**Cause.** A statement was judged once, by the roster that the office then knew.

**Fix.** Each adoption has the named meters' statements judged again, in the same transaction. One of the wrong key goes to `superseded_statements`, and the right key is called. A batch is not stored if the roster changed while it was checked.

**Test.** `a_replaced_key_states_nothing_though_the_office_heard_of_that_late`, on both databases. It is the first reproduction, and fails without the fix.

**Cost.** The database has a new table, which the office adds when it starts. A batch that meets an adoption is told to wait.

**Attack.** Its tests were run again under load. Until the amendment came, [the invoice was still exact](bug-unheard-amendment-billed.md). That has been fixed since.
