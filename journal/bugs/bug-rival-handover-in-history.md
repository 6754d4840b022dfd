# rival-handover-in-history: a history took a handover on one operator's word

**Fixed.** One liar with five retired keys could put a false handover into a reader's history, so that an honest audit failed, or an office went on trusting the retired keys.

**How it showed.** The liar served the true successor with a later date, and the history then had the retired committee in charge of the present. With a jam besides,
two liars had a history called complete that ended in a committee of their own. An office that starts from a later committee file verifies totals by its history.
That last step was read, and not run.

**Cause.** [rival-handover](bug-rival-handover.md) held a history only against the committees that had been followed, and only by their fingerprints.

**Fix.** In Rust and Python a history takes a handover only if `f + 1` operators serve the same summary for it, which names its date and its place too. The page reads no history.
What retired keys say of their own epoch, such as its totals or the date of a change of the roster, still rests on those keys alone.

**Test.** `retired_keys_cannot_put_off_the_true_handover_in_a_history`, its namesake in Python, and
`two_liars_and_a_jam_cannot_pass_off_a_history_that_ends_in_their_own_committee` are the first reproductions, and fail without the fix.

**Cost.** One small request to each operator for each handover in a history, which Rust spares for those that it has followed. Such a history needs three operators in place of one.

**Attack.** Read, and not run, for harm to honest readers. A handover that only one operator has yet is taken as unreachable, and not as wrong. The helpers of the older tests were changed, and give them the same data.
