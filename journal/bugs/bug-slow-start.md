# slow-start: a start waits for the whole filesystem

**Fixed.** A node that restarted beside other programs' unwritten data read no socket for many seconds, and readings were told `late` meanwhile.

**How it showed.** Seven nodes were killed for half a second in a burst of 40,000 meters. With a `syncfs` of 13 s, 28,932 of 39,800 readings were told `late`. Two runs of the campaign had failed in the same way.

**Cause.** Commonware's runtime syncs the whole filesystem of its folder as it starts, so that what a killed process left unsynced is not acted on and then lost in a power cut. It has no option for that.

**Fix.** `crates/service/node/src/storage/io/store_path.rs`. The library is given its folder as `/dev/fd/N/store`. That descriptor first stands for an empty folder in memory: in `RUNTIME_DIRECTORY` if that is set, and otherwise in `/dev/shm`.
Before anything is read, the node syncs what an earlier process can have left unsynced, on many threads at once, and then points the descriptor at the data folder. Those are every folder, every file of a log or of the votes,
and the newest files of the other folders, which are written and synced one at a time. No link stays behind that a cleaner could remove. With no folder in memory, the node warns and starts as before.
The library's lock on its folder then guards nothing, so [that descriptor holds the node's own](../commonware-contracts.md).

**Test.** `test_a_start_does_not_wait_for_the_rest_of_the_filesystem`, which fails without the fix, and `a_start_syncs_every_folder_every_log_and_the_newest_of_the_other_files`. Run again, all 39,800 readings were saved. No real power cut was played.

**Cost.** Some dozens of syncs at a start, side by side. It leans on the library's keeping its folder as a path, so an upgrade of the library must pass those tests.

**Attack.** Only read, with every writer of the store. The old sync also covered the participation record, if it was on that filesystem, and the new one did not. A note that a killed process had written and not synced
was then believed, and a power cut could take it back. A start now syncs the record and its folder too, and the test of what is synced asks for the record. No power cut was played.

**The campaign.** On 29e6787d all 13 runs with kills or lost disks passed through relays, with 50,000 meters, on a filesystem that nine builds were using. We had not recorded which two had failed.

**Attack by running.** A real node was restarted with a `syncfs` of 13 s on its data's filesystem. It answered within a second with its store or its data folder behind a link, with 5,000 stray files, and with two folders named in `RUNTIME_DIRECTORY`. It waited the 13 s if that variable was empty, of which it warns, or named a folder on the data's own filesystem. It must name one in memory. No power cut was played.
