# After two handovers, `submit` cannot verify its own receipt

**Fixed.** If `submit` was repeated for a saved reading after the meter had learned of two more committees, it exited with 3, though it still held the receipt.

**Found by** an independent test of the meters, which saw it once.

**Cause.** A meter kept only two committees, of which an announced one is one.

**Fix.** A folder keeps each committee that the meter forgets, for as long as its receipts. It is used only while the meter trusts the same committee file, since a new file is also the cure for a meter that was led astray.

**Test.** `a_saved_reading_is_still_called_saved_after_two_handovers`.

**Cost.** One more file for each rotation.
