# copies-pass-for-a-stall: five overtaking copies gave two lying relays second turns

**Fixed.** That is for meters that share no link. If two relays lied, and a stranger's copies overtook a meter's requests to all five honest operators, the receipt could come most of a minute after the totals. The reading was counted, and the totals were not delayed.

**How it showed.** It was what was left of [copy-gives-liars-second-turns](bug-copy-gives-liars-second-turns.md), and was found by the attack on that fix, with the meter's core and model operators.
Beside two liars that always say `pending`, 32 of 836 meters had no receipt 5 s after the cutoff if up to three requests were overtaken, and 315 of 865 if all were.

**Cause.** Each overtaken operator says `pending`, and sends its verdict to the stranger. The meter has then heard just what a stalled committee and two liars could say, so it must ask slowly. And it asked nobody twice until all had had their turns.

**Fix.** After a long wait the meter polls the last witness again, and only then recounts with the next two. That is no more requests than before, so a stalled committee gets no burst.
[Recounts after every wait](bug-slowest-receipt.md) keep the liars' second turns short. Those alone did not pass the test.

**What is left.** The last witness may be a liar. With every request of a meter's first round overtaken, the liars in any two places, three lies and 56 starts, 40 of 3,528 meters have no receipt 5 s after the cutoff, where 316 had none. The last has it 17 s after the cutoff, as before.
That is within M3, and DG5 of [the list of promises](../../tests/promises/LIST.md) allows that copies put a receipt off.

**Not built.** Polling all with fewer than `f + 1` verdicts would bring a stalled committee a burst, which DG7 forbids. A node could keep a replay's address for the verdict too, but a stranger could fill such places.

**Test.** `nor_by_copies_that_overtake_all_five` was the expected failure, and makes the same demands.
