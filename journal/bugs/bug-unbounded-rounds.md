# unbounded-rounds: a long notice opens rounds until no thread is left

**Fixed.** A node opened a round, with a thread, for every overdue interval within the notice, and a notice may be any length.

**How it showed.** With a notice of 35,002 and 35,000 intervals overdue, all seven nodes panicked within 10 s, and took all of their host's process ids.

**Cause.** The notice was the only bound on open rounds.

**Fix.** Only the 64 oldest unpublished intervals have rounds, and published ones leave early once there are more than 64 of them. Reports for later intervals wait on the disk, as they do beyond the notice. [The options](../round-limit.md).

**Test.** `a_long_notice_opens_only_so_many_rounds_and_the_reports_of_later_intervals_wait_for_theirs`.

**Cost.** Nothing with a notice of 64 or less. With a longer one, a reading gets its receipt only once fewer than 64 older intervals are unpublished.
