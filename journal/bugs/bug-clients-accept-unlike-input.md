# Python and the command do not take quite the same input

**Open.** A range with no interval is an error in the command, and an empty table in the API and Python. No figure is wrong.

**Found by** an independent test of the readers.

**Cause.** Each left times and CSV to its own language's library, and chose for itself what an empty range gives.

**Mended.**

| input | was taken by | is now |
|---|---|---|
| the times `2026-06`, `2026`, `...T9:00`, `... UTC` and `...+2` | Python | refused by all |
| the times `...:60`, `...,5Z` and `...+02:00[Europe/Amsterdam]` | the command and the API | taken by all |
| the zone `Etc/Unknown` | the command | refused by all |
| a zone's name in another case | the command and the API | taken by all |
| the area ` "F,1"`, with a space before it, or one of over 256 bytes | Python | refused by both |
| the area `"F1" `, with a space after it | the command | taken by both |
| rows between two stray quotation marks, as one area's name | Python | refused by both |

Python follows Rust, since rosters' dates go through the same parser, and a bare year should not pass there. No manual has shown the forms that Python now refuses.

**Not done.** If Python raised for an empty range, a program that polls from its last row would break. If the command printed an empty table, a job with a wrong date would seem to succeed. Python also still refuses what only Rust's parser knows, such as a year with a sign, a calendar in brackets, or an offset of 24 hours.

**Cost.** A Python program that gives a bare year or month must give its first day.

**Test.** `test_a_time_means_the_same_everywhere`, `test_another_spelling_of_a_time_is_refused_everywhere` and `test_the_command_and_python_take_the_same_quotation_marks`. `test_a_range_with_no_interval_gives_the_same_in_the_command_and_in_python` is expected to fail.
