# slow-link-handover: a slow link stranded a meter at the first rotation

**Fixed.** A meter whose round trip was over 2 s worked until the first rotation, and was never counted again.

**How it showed.** With a round trip of 2.5 s, honest servers and no loss, no reading was saved from the handover on.

**Cause.** The timeout was fixed at 2 s, and silences were counted over a whole turn. Each piece counted as one, and the third threw away all that had come.

**Fix.** Silences are counted for each piece, and no limit is fixed. The timeout doubles for every `f + 1` sources that stay silent, and is at least twice the shortest of the last four round trips.
A meter asks all sources again until one has answered, and for as long as a handover is on offer that only liars might be denying. That ends when the longest limits have been tried.

**Test.** `a_meter_on_a_slow_link_follows_two_rotations_though_liars_deny_them` has round trips from 1.5 to 40 s, with operators and with gateways. It includes the first reproduction, and fails without the fix.
So does `a_meter_on_a_slow_link_that_a_rotation_has_taken_by_surprise_catches_up`. `neither_silence_nor_liars_keep_a_meter_asking` bounds the bytes.

**Cost.** A meter that hears nothing goes on asking for six minutes, where it was 42 s. No format changes.

**Attack.** A link that is [narrow and not merely far](bug-narrow-link-handover.md) still stranded a meter. That was shown, and is fixed.

**Since then** [a search that asks its sources side by side](../one-sender.md#the-search-for-a-handover) has replaced this fix, and passes the same tests.
