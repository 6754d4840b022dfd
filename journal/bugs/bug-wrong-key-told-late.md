# wrong-key-told-late: a meter with another signing key was told that it was late

**Fixed.** A meter that was enrolled with its true exchange key but another signing key was told `late` for readings that it had sent on time, and never the true reason.

**How it showed.** A meter sent 59 s before the cutoff to seven nodes, and got a signed `late`.

**Cause.** A relay passed on only signed verdicts. It dropped its own round's notice that the signature was bad, and said "not decided yet". The meter polled until the list was fixed without it.
A gateway did pass the refusal on, but that is only a hint. So the meter sent again, and after the totals the gateway brought it `late` from the list.

**Fix.** A relay sends its own worker's refusal under the meter's key, and three of those end the exchange. It takes no peer's word for one. A gateway remembers each meter's last report that three operators
refused for its signature, and gives the same hint again without asking. A meter that hears nothing until the totals, or asks another gateway after them, still gets the list's `late`, which is right that the reading is not counted.

**Test.** `a_relay_tells_its_meter_that_the_report_is_not_signed_with_the_enrolled_key` and `a_report_with_a_bad_signature_is_refused_again_without_asking_unless_only_liars_said_so` fail without the fix.
The first reproduction now prints that the meter's signature does not verify.

**Cost.** A gateway keeps 40 bytes for each enrolled meter that has sent such a report. No format changes.

**Attack.** Only read. Two liars cannot put a good report in a gateway's memory, since that takes three accusers and a report's id covers every byte. They can keep a bad one out of it, by refusing first for another reason.
Its meter then hears the list's `late` from that gateway after the totals, as it would from another.
