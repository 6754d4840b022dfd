# One flipped bit passed for an open breaker

**Fixed.** In a telegram without a checksum, noise in the breaker's state cost the interval, though its parity showed the damage.

**How it showed.** An independent test of the clients lost the interval to 15 of 21 single flips.

**Cause.** Parity bits were dropped, and never checked.

**Fix.** A telegram that comes with them is refused if any is wrong. If a dongle has stripped them, nothing shows the damage, and an unknown state still counts as open.

**Test.** `no_telegram_with_parity_bits_is_believed_with_one_bit_flipped` fails without the fix.

**Rerun.** Eight real meters each had one bit of that state flipped. Seven lost the interval before, and none does now.

**Cost.** None.
