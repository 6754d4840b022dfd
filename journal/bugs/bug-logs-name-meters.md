# logs-name-meters: a few errors name single meters

**A limit.** A command's error about a bad row of a register or a roster names its meter. So does an error of the office's commands or view about a damaged or unknown meter. The security policy allows nothing about one meter in a log or an error. None of these holds a reading, a figure or a key. Guard what those commands print, and a node's log of a bad register, as you guard the roster.

**How it showed.** By holding the logs against [the security policy](../../SECURITY.md). DN8 of [the list of promises](../../tests/promises/LIST.md) is kept, since it speaks only of secrets and readings.

**Cause.** Whoever must inspect a meter or mend a row has to be told which.

**Tried.** A node also logged the first ten meters that its register disowns. That is mended: it logs their count, and lists them all in `disowned-meters.txt` in its data folder.

The office's log named a meter that exceeded its class, or whose statement was refused, damaged or set aside. That is mended too: the log says what is wrong, and [the database says with which meter](../office.md#which-meter-a-warning-is-about).
Two of those were in it already. The others go in a new table, `meter_notices`. Anyone can have a statement refused, so it is written apart from the answers, at most once a second, and keeps the newest 10,000 of each kind.

The errors stay. A command stops at a bad row and writes nothing, so its error is the only place that says which row to mend.

**Test.** `a_commands_error_says_nothing_about_one_meter` is expected to fail. `the_offices_log_says_nothing_about_one_meter` was the expected failure, and passes.
`damaged_and_refused_meters_are_named_in_the_database_and_not_in_the_log` and `a_flood_of_refusals_leaves_a_bounded_table_and_pushes_out_no_other_kind` run on both databases.
`a_node_that_was_down_while_a_removal_took_effect_keeps_its_counts_for_the_intervals_before` checks the node's log and its list, and fails without that mend.

**Cost.** One more file in a first worker's data folder, while any meter is disowned. One more table in the office's database, and up to one more commit a second while statements are refused.
A flood, a crash or a full disk can lose a notice. Forged statements can push out true ones of the same kind.

**Attack.** Of the node's mend: a real node whose list could not be written said so, and went on to check its roster and publish. The list and its draft have mode 600, so the mirror's user cannot read them.
A full or read-only disk was not tried: by reading, it takes the same path, and leaves the older list in place.

Of the office's mend, on both databases: nothing broke. With the table dropped, statements still had their receipts, and the next start made it again, as `statements_are_taken_without_the_table_and_the_next_start_makes_it` shows.
For 25 s, a hundred forged statements of two kinds came before each true one. Every true one was stored, the slowest in under 0.1 s, and the table stayed at 20,000 rows. Backups were made and restored as before.
The two tests of notices fail on the earlier program. One also fails if the table's bound is raised, and the other if a warning names its meter. A full disk and a lost standby were not tried.

**Closed as a limit.** Ids are public. SECURITY.md now forbids a reading, a figure or a key in a log, and no longer a meter's id. [The limits](../../docs/limits.md) say what to do. Nothing in the product changed. What was expected to fail now passes, and pins the edge: `a_commands_error_says_nothing_about_one_meter` became `a_commands_error_names_a_damaged_statements_meter_and_no_figure`.
