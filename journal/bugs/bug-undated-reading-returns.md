# undated-reading-returns: an outbox that went back could bring a second reading

**Fixed.** If only the outbox lost its last writes, a meter whose clock had been ahead could sign a second reading for an interval.

**How it showed.** It came with [banked-reports](bug-banked-reports.md). A reading that was taken too soon gave way to the true one, which was signed. The older outbox then brought the first back, and that was signed to fetch its receipt.

**Cause.** An undated reading whose interval the second record knew as spent was taken for the one that had been signed.

**Fix.** It is forgotten when the records are read.

**Test.** `an_outbox_that_is_rolled_back_brings_back_no_reading_that_gave_way` fails without the fix.

**Cost.** If it was the one that had been signed, it is not sent again. One damaged record could always cost that.

**Attack.** Only read: a power cut between the two writes, either record going back, and an undated reading in a gap that has been joined. None gave a second reading.
