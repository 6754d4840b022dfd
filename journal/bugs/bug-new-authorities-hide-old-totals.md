# New authorities hide old totals

**Open.** Once five operators have new authorities or addresses, no committee file reads the totals from before that. The old file reaches too few of them, and the new one verifies nothing earlier. The office still fetches them, and the API serves them unverified.

**Found by** an independent test of the operators' tools, in 2 runs of 2. The commands also called those totals FAILED, which [is fixed](bug-newest-file-stops-auditor.md).

**Cause.** A reader believes no retired committee that its file does not begin with.

**A fix to try.** Go back through the files, and believe an earlier epoch's summary once three present operators serve it. The first step alone would let one liar with retired keys forge the past.

**Test.** `the_newest_file_reads_old_totals_that_all_of_its_operators_serve`, which is expected to fail.
