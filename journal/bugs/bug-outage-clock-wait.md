# outage-clock-wait: after an outage, healthy nodes lose an interval while they doubt their clocks

**Fixed.** After an outage of the whole committee, seven nodes with right clocks opened no round for minutes, told every reading of that interval `late`, and missed the deadline.

**How it showed.** In the check's case `long-outage` all seven return after two hours, 30 s before a close. None of 729 on-time readings counted, and the totals came 180.7 s after the close. An hour's blackout did the same to real meters.

**Cause.** A starting node holds its clock for a thirtieth of the outage, so that it signs no future interval as empty. It had no round meanwhile, and [threw the reports away](bug-waiting-reports-dropped.md).

**Fix.** The reports now wait on the disk. A starting node also believes its clock once four peers' wall clocks agree with it, and a quarter of its meters have sent ticketed reports for the interval that it shows.
That is more than may be hacked. Only reports that came since this start count, so no file vouches for a clock. A node that already trusts a time is not moved by this.

**Test.** `after_an_outage_reports_wait_for_the_clock_and_those_of_a_quarter_of_the_meters_confirm_it`, which fails when nothing is kept, and
`after_an_outage_a_quorum_of_clocks_and_the_meters_together_confirm_the_clock_and_neither_alone`. Run again, `long-outage` keeps every promise, with totals 0.2 s after the cutoff, and the real meters are all saved.

**Cost.** Whoever can set five operators' clocks at a start, and a quarter of the meters' too, no longer has to wait. If fewer than a quarter of the meters are back, the totals still wait for the clock, but no reading is lost.

**Attack.** Only read, and nothing found. Forgeries, polls, replays of published intervals and files of an earlier run add no meter to the count, and a clock that is past an interval's cutoff keeps none of its reports.
Two liars need three honest operators' clocks and a quarter of the meters' to be wrong with them.

**Attack by running.** Seven real nodes came back 3 s before a close, from outages of 4 to 40 intervals. All eight readings were saved, with totals under a second after the cutoff, when four nodes started 4 s after the close, and when the reports had reached only three and all seven were then killed or rebooted again. With two operators absent, or 2,000 s off in their clocks, there were no totals in 80 s: the interval that was open waited for them, as in [reboot-waits](bug-reboot-waits.md).
