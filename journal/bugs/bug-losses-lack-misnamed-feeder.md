# A district had a figure for its losses, though a row under another name was left out

**Fixed.** A refused row whose district is unknown, and is no slip for a known one, leaves every district without a figure.

**Found by** an independent test of the office's fixes, as a lead.

**How it showed.** A row for `Harbour district` was refused, with exit code 1. Harbour's feeders were given as 87.5 kWh, for 1,200.5.

**Cause.** [The last fix](bug-losses-misread-feeders.md) took such a row for that of a district elsewhere, and its test expected that.

**Fix.** As above.

**Test.** `no_loss_rests_on_a_doubtful_number_or_lacks_a_row_that_was_left_out` has the case. It expected the wrong figure before.

**Cost.** Feeders of districts that have no meter in the period must be taken out of the file.
