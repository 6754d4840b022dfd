# adoption-lost: one failed write, and later a blackout, stopped totals for good

**Fixed.** If every node's disk refused the write of an adoption, and all nodes were later down at once, no totals were ever published again.

**How it showed.** Four nodes could not write `store/adoptions` for a moment. Their disks then worked for several intervals. After a blackout none published within 180 s.

**Cause.** `Reconfiguration::adopt` tried the write once, and relied on peers after the next start. `tidy` then deleted the waiting amendment and its certificate, which were the only copies.

**Fix.** An adoption stays in `unwritten` until the disk takes it, and is tried every 5 s. Until then its files are kept, from which a start adopts it again, and the bookmark does not move.

**Test.** `an_adoption_that_the_disk_refuses_keeps_its_files_and_is_written_later` fails without the fix. The first reproduction, on four real nodes, now passes.

**Cost.** None.
