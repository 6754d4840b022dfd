# One slow answer from an anchor stops totals after a reboot

**Fixed.** If a node rebooted beside two absent operators, and read its anchor's first answer over 2 s late, all totals stopped until its process was restarted.

**Found by** an independent test of the core, in 3 runs of 3.

**Cause.** A round works out when the anchor started from the time at which it reads that answer. A late one looks like a resumed anchor's, and the round keeps that. By reading, the voucher's silences have the same fault.

**Fix.** A round goes by its first answer or by its latest, and writes again at once after a slow first one. Each write names the one before, so an anchor that is whole at a later one was whole at the first. That ends if the store changes or was behind. No limit is wider: the answer that is acted on must still show the start by itself.

Three more places took one slow answer for a break: the silences, the recovery of a lost log, where `rejoin` then advised a risk, and the renewal of the worker's own cell. Each now reads again, up to four times, if only the delay decides. A silence that is not vouched for is no longer kept. Those three were found by reading, and no test aims at them.

**Test.** `beside_absent_operators_a_reboot_needs_nobody_whichever_answer_is_slow` holds the answers of eight moments back, and failed for one of them before. `a_resumed_anchor_vouches_for_nobody_although_a_slow_answer_is_asked_for_again` does the same to a resumed anchor beside two liars. `one_slow_answer_does_not_make_a_round_take_its_anchor_for_a_resumed_one` has the round alone. On real processes the first case now has its totals 2 s after the pause, and the program before had none after 35 s.

**Cost.** One more write for a round whose first took over 1 s.
