# rot-deletes-neighbour: a flipped bit in one stored statement could delete another meter's

**Fixed.** If a bit flipped in the meter's number inside a stored statement, an amendment of that meter deleted the sound statement of the meter that the number now named.

**How it showed.** By reading, beside [stored-gaps-rot](bug-stored-gaps-rot.md), and then in a test. Meter 4's statement came to name meter 5, and meter 4 was removed.
Meter 5's row was deleted, though it had a receipt, and the damaged row stayed.

**Cause.** After an amendment, `reassess` judges the named meters' statements again. It did not check the row's checksum, and it chose the row to change by the meter and the day in the decoded statement.

**Fix.** It checks the checksum, and that the statement's meter and first day are the row's own key, and it changes only that row.
A damaged row is logged and left as it is, so the runs that bill from it stop and name the meter. Restore the whole database or delete the row: a single row that is copied back from a backup is not judged again.

**Test.** `an_amendment_leaves_a_damaged_statement_and_its_neighbour`, on SQLite and on PostgreSQL. Without the fix it failed on SQLite, with only meter 4's row left.

**Cost.** One more hash for each statement that is judged again.

**Attack.** It held, on SQLite. A bit was flipped in each of a statement's 147 bytes, each in another meter's row. Four more rows had a wrong meter, first day, count of believed intervals or checksum. All those meters were then removed.
No row was changed or set aside, and the export stopped. Once the rows were deleted it ran, the neighbours were billed from their statements, and a meter whose row was gone was called again.
But the fix trusted the enrolments that it judged by. With one bit changed in a meter's stored key, or in its row's number, the next amendment still set its sound statement aside. That was run on both databases, and [is fixed](bug-stored-rows-rot.md).
