# A removal that was dated under another heading than `from` held at once

**Fixed.** Such a file is refused.

**How it showed.** An independent test with files as other systems export them found it. A removal that was dated a month ahead under `effective_date` was due now, with no warning.

**Cause.** Only headings that are like `from` were noticed.

**Fix.** In a file without `from`, a line that would remove or swap a meter is refused if a column that is not read has a date to come. The message names that column.

**Test.** `a_file_that_may_not_mean_what_it_says_is_refused_with_its_line`.

**Cost.** A file with other dates to come, such as inspections, needs an empty column `from`.
