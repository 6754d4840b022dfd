# dated-line-undoes-move: a sync dropped a meter's move beside its dated swap

**Fixed.** A file moved a meter in one line, and gave it new keys in a dated line with no district. The meter ended in its old district, and the sync said that nothing was left to do.

**Cause.** Each line's empty fields were filled from the roster, and the dated line replaces the other.

**Fix.** A dated line's empty fields keep those of the meter's undated line.

**Test.** `a_dated_line_s_empty_fields_keep_those_of_the_meter_s_other_line`.
