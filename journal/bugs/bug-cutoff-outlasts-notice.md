# cutoff-outlasts-notice: with a cutoff longer than the notice no node is ever ready

**Fixed.** A ceremony accepted a cutoff longer than the notice. Totals came, but `/readyz` said for ever that no more intervals could be opened.

**How it showed.** In a pilot, with a cutoff of 16 intervals and the default notice of 12.

**Cause.** No round opens a notice past the oldest unpublished interval, so some interval always waited. Readiness took that for a stall.

**Fix.** The host's command and each operator's refuse a new cutoff that is not shorter than the notice, and than 64 intervals. A committee that has one may keep it, since it cannot change its notice and must be able to replace a member. Its nodes are now unready only once totals are a minute overdue.

**Test.** `a_cutoff_must_be_shorter_than_the_intervals_that_can_be_open_at_once`, and `a_cutoff_that_outlasts_the_notice_makes_a_worker_unready_only_once_totals_are_late`.

**Cost.** None. In such a committee receipts still wait for their round, and a change still holds from before its adoption, until a ceremony shortens the cutoff.
