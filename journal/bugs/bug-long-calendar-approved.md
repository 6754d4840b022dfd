# long-calendar-approved: operators approve a calendar that no meter can hold

**Fixed.** `calendar review` and `approve` passed a standing file whose calendars were too long to be published.

**How it showed.** In a pilot with five-minute intervals and monthly periods, seven operators approved. Only `calendar propose` then refused, and did not say what would fit.

**Cause.** The length was checked only with the utility's signature.

**Fix.** Both commands check the first 53 periods, which have the longest month and the longest day, and name the most days that fit. They need no prices for that.

**Test.** `a_calendar_that_no_meter_can_hold_is_neither_passed_nor_approved`.

**Cost.** None that was noticed. One and five minutes [now fit any period](../short-intervals.md), so the test uses two.
