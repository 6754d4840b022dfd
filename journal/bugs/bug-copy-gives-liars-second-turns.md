# copy-gives-liars-second-turns: one overtaking copy let two lying relays delay a receipt twice

**Fixed.** If a meter's first two relays lied, and a stranger's copy overtook its request to the third, the liars could each get a second turn before the meter had its receipt. In the simulator it came 6 s after the cutoff, where 5 s are allowed. The reading was counted, and the totals were not delayed.

**How it showed.** Seed 3,000,800,089, one of 20,000 fresh seeds, failed the stricter `on-time` of [the seeds with relays](../../docs/testing.md#the-simulator). Operators 6 and 7 lie, and the cutoff is at 17.5 s.

| at | the meter asks | what happens |
|--:|---|---|
| 3.7 s, 6.8 s | relays 6 and 7 | Each says `pending`, and brings nothing. |
| 10.2 s | relay 4 | The stranger's copy comes 2 ms earlier, and the receipt goes to the stranger. The meter's own request is a replay, and is told `pending`. |
| 12.8 s | operators 1, 2, 3 and 5, as its last resort | It gets four acks. |
| 15.8 s, 19.5 s | relays 6 and 7 | Each says `pending` again. The totals are out at 18.6 s. |
| 23.3 s | relay 4 | The receipt comes at 23.6 s. |

The judge is right. The liars took 14 s of a meter that had 14 s to the cutoff, so M2 and DG5 of [the list of promises](../../tests/promises/LIST.md) fail for the receipt. They hold for the reading, which an honest relay had
after half of that time. The receipt is well within the minute of M3.

**Cause.** A replay does not wait for its verdict, so operator 4 never sends its ack unasked. The last resort leaves it out, since it has shown that it has the report. After that the meter asks only relays whose verdicts it lacks,
in the old order, and there the liars come first. A stranger who overtakes every request does not bring this about, since the liars' relays then answer as they would any replay.

**Fix.** A meter that has verdicts from `f + 1` operators polls each other operator that has shown that it has the report, once. It does so 3 s after its last request, or when the next relay is asked if that is sooner.
So no liar's turn or wish to wait holds the poll up, and a committee that gives no verdicts gets none. The answer to a poll lengthens nobody's turn.

**Test.** `two_lying_relays_and_one_overtaking_copy_do_not_make_a_receipt_late` plays the seed, and was the expected failure.
`two_lying_relays_get_no_second_turns_by_a_copy_that_overtakes_one_request` needs no race. It plays 28 starts, a copy to each honest operator, and three waits that the liars ask for. Without the fix, 64 of those 420 are late.
`an_operator_that_owes_its_verdict_is_polled_only_once` bounds the polls.

**Cost.** Up to four short polls for a report, and none if a relay brings the whole receipt. In 1,200 fresh seeds with relays, none failed before or after. They delivered 5% more datagrams, and 25,216 reports ended as saved where 25,217 had. It was not measured on real links under load. The wait after a poll takes 224 bytes of the Cortex-M0's flash for its last mend.
Together with the last fixes of [near-denial-strands-meter](bug-near-denial-strands-meter.md) and [liars-first-turns](bug-liars-first-turns.md), it takes 744 bytes of the Cortex-M0's flash.

**Attack.** Someone else played the meter's core with and without the fix, against model operators, in 60,000 random stories. Liars said `pending`, `busy` or `missing`, answered late, or brought parts of receipts. Acks took up to 5 s, and links lost up to three tenths.
With one or two overtaking copies, late receipts fell from 298 to 3 of 6,788. Without copies, on links of every kind, they fell from 326 to 306 of 12,084. Nothing spun or panicked, and a stalled committee got no more datagrams.
Three copies still give the liars second turns: that is [copies-pass-for-a-stall](bug-copies-pass-for-a-stall.md).

The attack found one fault in the fix. In 8,597 stories, an operator was sent two datagrams within 250 ms, as when it was polled and then asked to relay at once. The wire format says not to, and after a stall each is one more question to a node that may be busy.
The next relay is now asked 0.3 s after the last poll at the soonest, and no story has such a pair. `an_operator_is_not_polled_and_asked_to_relay_at_once` fails without that.

A second attack played that wait in the 155,000 stories of [busy-relays-delay-receipt](bug-busy-relays-delay-receipt.md). It cost no reading its cutoff, since the last resort does not wait for it. But it had a hole: a slow relay that answered just after the poll ended the wait.
That left such a pair in about one story of 2,000. Now no answer ends the wait, and none of the stories has a pair. `nor_if_a_slow_relay_ends_its_turn_just_after_the_poll` fails without that.
A relay whose port is found closed in those 0.3 s still ends the wait.

A third attack played 11,353 random stories with and without that last mend, with two slow liars, overtaken requests and lossy links. Stories with such a pair fell from 9 to none. As many had a receipt that said `saved`, 10,970, and 8 more datagrams were sent in all. Keep.
It also found [late-answer-spins-meter](bug-late-answer-spins-meter.md), which is the same without the mend.
