# copies-pass-for-a-stall: five overtaking copies still give two lying relays second turns

**Open.** If two relays lie, and a stranger's copies overtake a meter's requests to all five honest operators, the receipt can come most of a minute after the totals. Rarely one copy is enough, if acks take seconds. The reading is counted, and the totals are not delayed. Let a meter wait two minutes.

**How it showed.** It is what is left of [copy-gives-liars-second-turns](bug-copy-gives-liars-second-turns.md), and was found by the attack on that fix, with the meter's core and model operators.
Beside two liars that always say `pending`, 32 of 836 meters had no receipt 5 s after the cutoff if up to three requests were overtaken, and 315 of 865 if all were. The last came 52 s after the totals, which is within M3 of [the list of promises](../../tests/promises/LIST.md).
With one copy, acks that take 5 s and liars that act at random, 3 meters were late.

**Cause.** Each overtaken operator says `pending`, and sends its verdict to the stranger. With fewer than `f + 1` verdicts, the meter has heard just what a stalled committee and two liars could say. So it asks one relay at a time, and slowly.
And an operator is polled only once. If its verdict is not ready then, it waits for its turn.

**Tried.** The poll after `f + 1` verdicts is built, and halved the late receipts. Polling with fewer was not built: the meter cannot tell this case from a stall, so a whole fleet would poll a stalled committee in a burst, which DG7 forbids.
Nor was a node built that keeps a replay's address for the verdict too. A stranger could fill such places with more copies.

**Test.** `nor_by_copies_that_overtake_all_five` is expected to fail. It first shows that four copies do no harm. Three were enough until [turns were shortened](../thin-links.md).

**Cost.** None.

**Attack.** Someone else checked the argument, and it holds. In a stall, two liars can sign verdicts while five honest operators say `pending`, and the meter hears the same here.
If an overtaken operator gives no verdict even though it has one, as when it sheds replays, M3 can fail too. With model operators that did so once or twice after a stall, 74 meters on quick links with no loss waited over a minute.
