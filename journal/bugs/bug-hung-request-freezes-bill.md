# One unanswered request froze a bill

**Fixed.** After one request for a period or a bill was left unanswered, the settlement view never asked again. It showed 42.99 for 46.25 after 330 s, with no mark.

**Found by** an independent test of the pages in Chromium.

**Cause.** Only the list of periods had a timeout, since settling a large period can take minutes.

**Fix.** Every request has one: 30 s, or three times what the last took, up to half an hour. A fixed short one would never let two million meters be settled, and a fixed long one would leave a small town's bill old for as long. A request that times out marks its figures, and is made again.

The same change mends *reset-marks-one-panel*: when a period could not be refreshed, only the reconciliation was marked, and the list of invoices was not. Now the whole period is.

**Test.** `test_a_request_that_is_never_answered_is_given_up_and_made_again` and `test_all_of_a_period_that_cannot_be_refreshed_is_marked_and_no_other_alarm_covers_that`. Both play the case in Chromium, and fail without the fix.

**Cost.** A period that takes over 30 s to settle is given up once or twice before it first shows.
