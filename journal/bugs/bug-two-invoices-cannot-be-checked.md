# A household with two invoices in a period could not check them

**Fixed.** `gridsum-meter statement --invoice` refused the file that the manual has the utility make, if that held two invoices.

**Found by** an independent test of the clients.

**How it showed.** After `moves --undo` of a move that the meter had already stated, 10 of 44 random homes got such a file. Its figures were right.

**Cause.** The command read one value. It also refused a byte order mark and UTF-16, as PowerShell writes, and so did `gridsum audit` for receipts and evidence.

**Fix.** Each invoice is checked. One that is wrong gives exit code 1, whatever the others give. A file in which two bill the same day is refused, since each would pass by itself. Both commands read those encodings.

**Test.** `statements_reach_the_office_by_every_way_and_a_home_checks_its_invoice` and `each_encoding_reads_as_a_clean_file_does`.

**Cost.** None.
