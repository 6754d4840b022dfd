# firmware-reset: two liars ran the firmware out of memory

**Fixed.** In a committee with several workers for each operator, two liars could make a meter's firmware reset, which cost the interval under way.

**How it showed.** In the emulator, the board reset when a relay repeated each verdict 15 times in its datagram, beside a liar's handover.

**Cause.** `Direct::take_verdicts` verified and kept a whole placement if one verdict in it was new.

**Fix.** It keeps, and verifies, only the verdicts that are new.

**Test.** `verdicts_that_a_relay_repeats_are_kept_once` fails without the fix. `test_padded_receipts_beside_a_liars_handover_do_not_reset_the_board` is the first reproduction, and passes with the memory
that the firmware had then. The firmware has since been given [more](bug-handover-length.md), with which that attack alone no longer shows the bug.

**Cost.** None.

**Attack.** The image with billing was given the longest calendar beside the most costly handovers, in the emulator. It did not reset.
