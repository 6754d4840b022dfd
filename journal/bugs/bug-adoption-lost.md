# adoption-lost: one failed write, and later a blackout, stopped totals for good

**Fixed.** If every node's disk refused the write of an adoption, and all nodes were later down at once, no totals were ever published again.

**How it showed.** Four nodes could not write `store/adoptions` for a moment. Their disks then worked for several intervals. After a blackout none published within 180 s.

**Cause.** `Reconfiguration::adopt` tried the write once, and relied on peers after the next start. `tidy` then deleted the waiting amendment and its certificate, which were the only copies.

**Fix.** An adoption stays in `unwritten` until the disk takes it, and is tried every 5 s. Until then its files are kept, from which a start adopts it again, and the bookmark does not move.

**Test.** `an_adoption_that_the_disk_refuses_keeps_its_files_and_is_written_later` fails without the fix. The first reproduction, on four real nodes, now passes.

**Cost.** None.

**Attack.** Only read, with two refused adoptions in a row, a start that lacks their totals, and a failed removal. Adoptions are written in order, and the certificates keep their amendments through a start. No road was found.

**Attack by running.** Seven real nodes were given 51 changes of one row. In 47, a write, sync, open, rename or removal failed, tore or killed the node, at two nodes or at all seven. It struck the adoptions 23 times, and otherwise their public copies, the amendments, the totals or the bookmark. All seven were then killed 25 times, and rebooted 14 times. Totals went on each time, and all served the 45 adoptions that were confirmed. With two operators absent, a blackout stalled, as in [reboot-waits](bug-reboot-waits.md).
