# A meter behind a head-end kept its readings for a year

**Fixed.** `request` and `response` never removed old readings or receipts.

**How it showed.** An independent test of the meters found 31 days of readings in `book`.

**Cause.** Neither had `--keep-days`.

**Fix.** Both have it, and prune by the intervals that they are given.

**Test.** `request_and_response_remove_old_receipts_and_readings`.

**Rerun.** The first script passes, unchanged.

**Cost.** Their first run removes receipts that are over seven days old.
