# After two handovers, `submit` cannot verify its own receipt

**Open.** If `submit` is repeated for a saved reading after the meter has learned of two more committees, it exits with 3, though it still holds the receipt. `gridsum audit --receipt` checks that.

**Found by** an independent test of the meters, which saw it once.

**Cause.** A meter keeps only two committees, of which an announced one is one.

**Tried.** Nothing was built. A folder could keep each committee for as long as its receipts. With monthly rotations, a receipt is removed long before this.

**Test.** `a_saved_reading_is_still_called_saved_after_two_handovers` is expected to fail.
