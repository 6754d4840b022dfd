# A mistyped `TZ` was taken for UTC

**Fixed.** With `TZ=Europe/Amsterdm`, `roster sync` read times without an offset as UTC, and said nothing. `audit --month` cut its month likewise.

**Found by** reading the code.

**Cause.** The library's call for the machine's zone falls back to UTC on any error.

**Fix.** Both commands refuse a `TZ` that names no zone, unless `--tz` is given. A machine with no zone set keeps UTC.

**Test.** `a_mistyped_zone_is_not_taken_for_utc`.

**Cost.** None.
