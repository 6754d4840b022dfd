# wrong-class-told-late: a meter of another class was told that it was late

**Fixed.** A meter whose class differed from the roster's was told `late` for readings that it had sent on time, and never the true reason.

**How it showed.** A meter sent 59 s before the cutoff to seven nodes, and got a signed `late`.

**Cause.** Operators refused the report only by a hint. After the cutoff the meter sent polls, which name no class, and so drew the verdict for a report that never came.

**Fix.** An operator shares a key with such a meter, so it checks the ticket and refuses in a notice under that key. Three of those end the exchange at once. Ending it on hints would have let anyone forge a refusal.
A meter with another signing key was [told `late` too](bug-wrong-key-told-late.md).

**Test.** `a_meter_of_another_class_is_refused_under_its_key_and_not_left_to_be_told_late` fails without the fix, and `a_refusal_under_three_operators_keys_is_told_from_silence_whatever_a_gateway_says` has the meter's side.
The first reproduction now prints that the meter is enrolled in another class.

**Cost.** One hash for such a report. Refusal 8 now comes as a notice, where it was a hint.

**Attack.** Only read. A report's id covers its class, and the ticket and the notice's tag cover the id, so nobody can draw this refusal for another's report.
