# waiting-rows-dropped: the next change drops the rows that wait

**Fixed.** `roster change` replaced the rows that waited for approval with its own, and said nothing.

**How it showed.** A pilot let three removals wait, and applied for the next day's rows. The three were gone from `roster review`, and stayed enrolled. A larger run lost 100 in two days.

**Cause.** Nodes keep one application, and the command did not know what was in it.

**Fix.** The command fetches it from the operators, and carries on each row whose meter neither a later change nor its own files name. While a part is adopted alone, the whole is noted beside the utility's key. [The options](../waiting-rows.md).

**Test.** `rows_that_wait_are_kept_by_later_changes_until_they_are_adopted_or_taken_back`, and `rows_that_wait_outlast_a_command_that_is_killed_while_the_others_are_adopted`.

**Cost.** One request to each operator and one download of the rows, with up to 3 s for an operator that hangs. A row that will never pass makes every change exit with 1, until it is taken back.
