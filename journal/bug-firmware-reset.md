# firmware-reset: two liars ran the firmware out of memory

**Fixed.** In a committee with several workers for each operator, two liars could make a meter's firmware reset, which cost the interval under way.

**How it showed.** In the emulator, the board reset when a relay repeated each verdict 15 times in its datagram, beside a liar's handover.

**Cause.** `Direct::take_verdicts` verified and kept a whole placement if one verdict in it was new.

**Fix.** It keeps, and verifies, only the verdicts that are new.

**Test.** `test_padded_receipts_beside_a_liars_handover_do_not_reset_the_board` is the first reproduction, with the largest handovers that the firmware now takes. It fails without the fix.

**Cost.** None.
