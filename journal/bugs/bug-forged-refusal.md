# forged-refusal: unsigned hints gave a meter a final refusal

**Fixed.** Anyone on a meter's path could have it say "refused", with exit code 1, for a reading that was in the signed total, or end its sending before the cutoff.

**How it showed.** With hints in place of the answers, a meter was told that it was not enrolled, and was counted. Three hints kept a late meter from its signed `late`. One hint and one lost datagram ended a reading 8 s before its cutoff.

**Cause.** Three hints after the cutoff ended the exchange with the operators, and one at any time ended that with a gateway. Both were then reported as a refusal.

**Fix.** A hint ends nothing. It starts the next route and a search for a handover, and is otherwise taken for silence, so the meter backs off. When the time is up it is quoted as unsigned, with exit code 3.
Only `f + 1` notices under the operators' keys are a refusal.

**Test.** `no_hint_is_told_as_a_refusal_or_keeps_the_meter_from_a_later_receipt` and `hints_of_refusal_end_no_exchange_and_hurry_no_datagram` fail without the fix. None of the first reproduction's three cases shows any more.

**Cost.** A meter that is truly not enrolled waits out its `--timeout`, and `submit` then exits with 3 and not 1. The wire format's rule for when to give up has changed, and no format.

**Attack.** Only read. Two liars cannot end an exchange while five operators answer, and a meter that is not enrolled sends as one that is cut off does.
`neither_a_refusal_nor_stalling_ends_the_exchange_and_both_cost_few_datagrams` once allowed one datagram after a hint of refusal, which was the bug. The fix allowed 35. It now also allows no more than silence would draw, and so is stricter than that.
