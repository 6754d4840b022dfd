# shelf-time-takes-share: a new meter's first whole period was billed only in part

**Fixed.** If a meter had taken a sample long before it was fitted, as on a test bench, and its first stay was blank, up to half of the next period's energy was billed to nobody.

**How it showed.** A meter was enrolled for a week's last day, and its gap since the bench was carried as a whole week. The next week's 672 kWh were billed as 384, marked as a share.

**Cause.** It came with the fix of [blank-stay-drops-energy](bug-blank-stay-drops-energy.md). Shares go by metered intervals, which include gaps, and the part of a share in which the key was not enrolled is not believed.

**Fix.** The call lets nothing be carried that began over a day before the key's unbroken enrolment, unless the office holds that stay's blank and it has at most a day of gaps. That exception [has since gone](bug-bench-time-takes-share.md).

**Test.** `time_before_a_meter_was_enrolled_takes_no_share_of_its_next_statement` failed without the fix, and now gives an exact 672.

**Cost.** The few days of such a first stay [stay an estimate](bug-blank-last-stay.md). Up to a day without enrolment [can still take a share](bug-last-bench-day-takes-share.md). Each batch of calls takes one more look-up. No format changes.

**Attack.** A meter that takes samples before it is fitted still loses energy, which was run: [bench-time-takes-share](bug-bench-time-takes-share.md). One that lay on a shelf held in the same test.
