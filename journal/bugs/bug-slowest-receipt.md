# slowest-receipt: after a backlog, two liars could hold a receipt up for a further minute

**Fixed.** That is for meters that share no link. After a long backlog, two lying relays could each keep a meter waiting for its receipt for up to 30 s more. The reading was counted, and the totals were not delayed.

**Found by** [an attack on an overloaded committee](../attacking-overload.md#the-slowest-receipts). Beside two liars, the slowest of two million meters waited 91 to 103 s.

**Cause.** Before the cutoff a meter asked for fresh witnesses only once. After that, what honest operators had said long ago made a liar's word enough for a long wait.

**Fix.** Before the cutoff, every long wait is followed by a recount. The waits grow to five eighths of the time waited, and not to half, which pays for some of the requests.
A meter on a shared link still recounts once, since its receipt waits for the link anyway. After the cutoff there are two recounts, and then M3's minute applies.

**What failed.** The recount alone fails `busy_relays_make_a_meter_ask_little_more_often`, with 11.0 requests after the cutoff for 10.5. The first of those then came at 61 s and not at 76.
Waits that double pass that, and fail two other tests. **So five eighths was chosen against the tests,** which depend on where in a wait the cutoff falls.

**Test.** `nor_does_what_they_said_several_waits_ago` was the expected failure, and is unchanged.

**Cost.** In a stall, three requests for each wait before the cutoff in place of one. [The figures on real processes](../waits-in-custody.md) are for several changes together.
