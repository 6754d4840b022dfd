# New authorities hide old totals

**Fixed.** Once five operators had new authorities or addresses, no committee file read the totals from before that. The old file reached too few of them, and the new one verified nothing earlier.

**Found by** an independent test of the operators' tools, in 2 runs of 2. The commands also called those totals FAILED, which [is fixed](bug-newest-file-stops-auditor.md).

**Cause.** A reader believes no retired committee that its file does not begin with.

**Fix.** Rust, Python and the page go back through the files, each of which names the one before. They take each handover's date from three of today's operators, and believe an earlier total only if it verifies and three of them serve it. The files alone would let one liar with retired keys forge the past. Operators are asked at their present addresses, also for old lists. So the auditor and the feed no longer pass over such intervals.

**Test.** `the_newest_file_reads_old_totals_that_three_of_its_operators_serve`, `test_a_later_file_calls_nothing_before_its_epoch_wrong_and_loses_nothing_after` and `test_totals_from_before_the_pinned_committee_are_shown_once_three_operators_serve_them`. With two operators, nothing is believed. The expected failure had asked for an interval after its signers' retirement, which must be refused, and is now `a_retired_committees_totals_for_a_later_interval_are_refused_whoever_serves_them`.

**Cost.** For totals from before its file, Python and the page download three times as much. The commands fetch each such interval whole, with seven small requests more. An earlier bundle, or a receipt by itself, has no witnesses, and still needs an older file or an audit.

**Played** with real nodes after a change of one member: with the newest file, Rust and Python read and audited an interval of the first epoch. Five new authorities were not played again.
