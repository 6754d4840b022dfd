# A roster whose first heading had a digit was refused

**Fixed.** A first line that names `meter` is a header, unless it begins with a digit or has a key.

**How it showed.** An independent test with files as other systems export them found it. With the first heading `EAN18`, the error was "line 1, column `class`: expected household or industrial".

**Cause.** A first cell with a digit was taken for a meter's id.

**Fix.** `is_header` also looks at the other cells.

**Test.** `a_first_heading_may_have_a_digit_and_other_columns_may_have_dates`.

**Cost.** None.
