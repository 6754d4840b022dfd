# removal-of-unknown-meter: removing a meter that was never enrolled said nothing

**Fixed.** A slip, or an id that a spreadsheet had rounded, left the real meter enrolled.

**How it showed.** `roster change --remove` printed "0 removed" and exited with 0.

**Cause.** Rows that the roster already meets are left out, so that a file may be given twice. An unknown meter was taken for such a row.

**Fix.** The command names the lines, and changes nothing. A meter that was removed before is still passed over. `roster review --leave-out` likewise refuses a meter that has no waiting row, since the one that was meant would be approved.

**Test.** `strangers_revoked_meters_unsigned_changes_and_replays_are_refused`, and `a_list_of_meters_may_have_any_other_columns`.

**Cost.** None.
