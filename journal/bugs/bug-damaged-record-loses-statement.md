# damaged-record-loses-statement: one damaged record lost a period

**Fixed.** If a meter's record of statements was damaged before the receipt came, the period was never stated.

**How it showed.** The office was busy at the first try, and the record went bad before the second.

**Cause.** The profile is emptied when a statement is made, and the statement had one copy.

**Fix.** It has two. The meter reads the one that reaches further, and mends the other.

**Test.** `a_statement_without_a_receipt_survives_the_damage_of_any_one_record`. It is the first reproduction, and fails without the fix.

**Cost.** A meter that bills has a record 68, of up to 3 KB, which is written a few times in a period. On Linux it is the file `answers-copy`.

**Attack.** Its tests were run again under load. The code was only read, and no other road was found.
