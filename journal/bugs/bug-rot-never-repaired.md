# rot-never-repaired: damage in the public folder stayed

**Fixed.** Damaged totals and lists were answered with 500, and missing totals with 404, until the node restarted or for good.

**How it showed.** After one flipped bit in a file of totals and one in a list, readers got 500 for as long as they asked. The node logged nothing.

**Cause.** Only the mirror reads those files, and it cannot tell its node. The node looked at totals once after a start, and never at old lists.

**Fix.** The node goes round the folder for good (`publisher/scrub.rs`): totals, lists, adoptions, calendars, evidence and the committee chain. It writes a damaged file again, or fetches a list from a peer.
Meanwhile a mirror no longer denies totals that its index has. Stubs are a copy of nothing, and cannot be repaired.

**Test.** `totals_that_rot_or_vanish_in_the_public_folder_are_written_again_without_a_restart` and `a_list_that_rots_is_fetched_again_though_only_the_mirror_has_read_it`. Both fail without the fix. In the first reproduction both files are served again within its 20 s.

**Cost.** A node reads up to 1 MB a second, and four files of totals, on its thread of lowest priority. At full size a repair can take six hours to come, in which readers ask another operator.

**Attack.** The change was read by someone who did not write it, and its tests were run again. Nothing was found. No new attack was run.

**Attack by running.** On real nodes, totals, a list, adoptions, the committee chain, the index, a calendar and the first roster each had a bit flipped, and were cut, emptied and removed. All came back within seconds but [the roster](bug-roster-never-repaired.md). Totals that could not be written again [were denied](bug-damaged-totals-denied.md). Both are fixed.
