# Python and the command do not take quite the same input

**Open.** A few odd spellings of a time, and spaces beside quotation marks in a file of areas, are taken by Python and refused by the command, or the other way round. Where both take an input, the sums agree.

**Found by** an independent test of the readers.

| input | taken by |
|---|---|
| the times `2026-06`, `2026`, `...T9:00`, `... UTC` and `...+2` | Python |
| the times `...:60`, `...,5Z` and `...+02:00[Europe/Amsterdam]` | the command and the API |
| the zone `Etc/Unknown` | the command |
| a range with no interval | the API and Python, as an empty table |
| the area ` "F,1"`, with a space before it | Python |
| the area `"F1" `, with a space after it | the command |

**Cause.** Each leaves times and CSV to its own language's library.

**Mended.** Python now takes a zone's name in any case, and refuses an area's name of over 256 bytes.

**Not tried.** One grammar for both. Programs that follow the manual use some of Python's forms, so Rust would have to learn those.

**Meanwhile.** Write times as `2027-01-31T18:00+01:00`, and no space beside a quotation mark.

**Test.** `test_the_command_and_python_take_the_same_quotation_marks` is expected to fail.
