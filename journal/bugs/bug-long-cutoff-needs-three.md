# Under a long cutoff, a meter that reaches only two operators is not counted

**Open.** If the cutoff is long, a meter that reaches no gateway and fewer than three operators signs no reading in time. Give it a gateway.

**Found by** the review of [fresh times](../fresh-times.md), which caused it. It is [too-few-timekeepers](bug-too-few-timekeepers.md) again, at those cutoffs.

**Cause.** An operator passes on its peers' plain times, but those have no nonce. To take them would let an attacker choose the weaker rule.

**A fix to try.** Have an operator send the root of its nonces to its peers, as a gateway does.

**Test.** `under_a_long_cutoff_a_meter_that_reaches_only_two_operators_is_counted_too` is expected to fail.
