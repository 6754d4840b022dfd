# reread-reports-dropped: good reports were read back from the disk into a full queue

**Fixed.** A node that had spilled over 262,144 good reports for want of pads could drop the rest as it read them back. At five nodes, on-time readings would have been told `late`.

**How it showed.** Of 278,528 spilled reports with good tickets, 262,144 were left once their files had been read.

**Cause.** [Spilled reports](bug-unchecked-reports-crowded-out.md) were read back whether or not those before them had gone on. They do not while their round is given its files, or while the disk refuses them.

**Fix.** None is read while 32,768 of its interval's wait in memory. A round goes on waiting meanwhile.

**Test.** `spilled_reports_stay_on_the_disk_while_those_that_were_read_back_cannot_go_on` is the reproduction, and failed before. It holds them up with a full disk. The case of a round with many files was only read.

**Cost.** None.

**Attack.** Only the change itself was read. Nothing was found.
