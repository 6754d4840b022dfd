# In a stall, a former key's report kept out the report to the announced committee

**Fixed.** A meter has one waiting place for each row and committee.

**How it showed.** An independent check of the promises found it. A stall hid a handover during an overlap, and the old devices reported first. All three replaced meters were in no total, though their reports to both committees had reached every operator on time.

**Cause.** A meter's former row and all changes that might yet be adopted shared one place.

**Fix.** `Places` names each such place by its row and epoch.

**Test.** `a_report_under_a_former_row_keeps_out_none_that_needs_a_change_which_waits`.

**Cost.** Eight more bytes for each such report, until its cutoff.
