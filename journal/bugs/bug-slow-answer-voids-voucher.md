# One slow answer from an anchor stops totals after a reboot

**Open.** If a node reboots beside two absent operators, and reads its anchor's first answer over 2 s late, all totals stop until that node's process is restarted. No reading is lost.

**Found by** an independent test of the core, in 3 runs of 3.

**Cause.** A round works out when the anchor started from the time at which it reads that answer. A late one looks like a resumed anchor's, and the round keeps that. By reading, the voucher's silences have the same fault.

**A fix to try.** Take the start only from a write that was answered in time, and write again at once otherwise. That must first be played against a resumed anchor beside two liars. It was not tried.

**Test.** `one_slow_answer_does_not_make_a_round_take_its_anchor_for_a_resumed_one`, which is expected to fail.
