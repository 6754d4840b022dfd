# A restart in a stall lost the reports of meters whose enrolment the node had missed

**Fixed.** Such reports go to the disk at their cutoff.

**How it showed.** An independent test of long stalls found it. Two operators had missed the enrolment of ten meters, ran alone over a cutoff, and were restarted. The list had all 60 old meters, and none of the ten.

**Cause.** Reports that the newest known terms refuse were kept only in memory.

**Fix.** After the cutoff they go to `store/doubtful`, and are read back once the interval's terms are certain. Before it their meters, who are told `busy`, send them again. In `store/unchecked` they would be read back and written again without end. In `store/waiting` they would escape the count of a peer's wrong tries.

**Test.** `reports_that_the_known_terms_refuse_outlast_a_restart_and_count_under_the_true_ones`.

**Cost.** In a stall beyond the notice, strangers can put 32,768 forgeries on the disk for each interval, in 512 files at most, and only while another round would fit.
