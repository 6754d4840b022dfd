# estimate-shows-former-household: a new household's estimate was the statement of the one before

**Fixed.** If a meter was silent after a move, the new household's invoice showed what the former one had taken and fed in during its last stay.

**How it showed.** In an attack on [estimates-leak](bug-estimates-leak.md). Among homes of 70 kWh, a newcomer was billed the 1,400 kWh that the household before had stated.

**Cause.** An estimate went by the meter's last statement, whoever had lived there.

**Fix.** It goes only by a statement since whose first day no household has moved in. Otherwise it goes by peers.

**Test.** `a_new_households_estimate_is_not_the_statement_of_the_one_before`, which fails without the fix.

**Cost.** Until its first statement, a new household's estimate knows nothing of the house, and has no export. A move must be recorded before the invoice is made.

**Attack.** A move on the day of an enrolment gets past the fix, which was run: [reenrolled-shows-former-household](bug-reenrolled-shows-former-household.md). A move at which the meter refuses to cut was only read, and holds.
