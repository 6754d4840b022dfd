# names-file-stops-archive: one failed sync kept a node from storing any totals until it restarted

**Fixed.** If the sync of the file of districts' names failed once, the node stored no more totals and fetched no missing list, although its disk worked again.

**How it showed.** Of 500 fresh seeds with accidents, 8 broke the rule of liveness: a host still lacked a list a minute after the last fault.

**Cause.** The runtime refuses a file whose sync has failed, until it is removed. Every other file of the archive is removed before it is written. This one is shared by many intervals, so it was kept, and synced again for each.

**Fix.** It is synced once in a run of the node, and replaced if the runtime refuses it for that reason (`store/totals.rs`).

**Test.** `a_file_of_names_whose_sync_has_failed_is_written_anew`, which needs no seed. `a_failed_sync_of_the_districts_names_keeps_no_totals_from_the_disk` plays two of those seeds.

**Cost.** None: most intervals save a sync.
