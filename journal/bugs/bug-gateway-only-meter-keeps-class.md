# A meter with only a gateway did not follow its new class

**Fixed.** With `--no-direct` or `--transport http`, and intervals under 90 s, a running meter whose row was made industrial lost every later reading. With `submit` it lost those of three minutes.

**Found by** an independent test of the fix for [new-class-silences-meter](bug-new-class-silences-meter.md). At intervals of 10 s, six of six such meters lost all nine readings after the change.

**Cause.** The meter took a gateway's refusal only when it gave a try up. A refusal may be forged, so that is after `--timeout`. A try that the next reading replaces in under half of that is never given up.

**Fix.** The refusal also counts if it is still the gateway's last word 2 s before the next close, and no other gateway says that it has the parcel. To take it at once was not chosen, since one forged datagram would then cost the next reading. For the same reason the refusal of an old reading counts only when its try is given up.

**Test.** `it_takes_that_word_though_no_try_lasts_long_enough_to_be_given_up` fails without the fix. `a_false_refusal_that_a_receipt_follows_changes_no_class` guards the other side.

**Cost.** The change still costs one reading. A gateway that lies about the class while no receipt comes by any other costs the next reading, now at short intervals too. A meter that tries the operators and cannot reach them [still does not follow](bug-blocked-udp-keeps-class.md).

**Rerun.** In the case that first showed it, each of the six meters loses one reading, and has the next eight counted.
