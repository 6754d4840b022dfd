# A database's empty date made `roster sync` swap a meter at once

**Fixed.** Such a line is refused.

**How it showed.** An independent test with files as other systems export them found it. A planned device had the date `1900-01-01 00:00:00.000`. It was enrolled at once, and the meter on the wall stopped counting.

**Cause.** Any early time became interval 0. And a swap's time of day was any text with a colon, so a day that was exported as its midnight passed too.

**Fix.** A time before the first interval is refused for a swap, and for any line that would replace its meter's undated one. A swap at a midnight with no zone is refused as a day without its time.

**Test.** `a_file_that_may_not_mean_what_it_says_is_refused_with_its_line`.

**Cost.** A visit at midnight must be written as 00:01, or with its offset.
