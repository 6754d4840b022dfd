# data-folder-elsewhere: the guide's separate filesystem did not work with the units

**Fixed.** An operator who gave `data_dir` its own filesystem, as the guide says, could get a node that cannot write, a mirror that cannot read, or a start on the empty folder beneath the mount.

**How it showed.** By reading. The units have never run under systemd.

**Cause.** The unit may write only under `/var/lib/gridsum`, and waited for no mount below that. A new filesystem's root belongs to root's group. The guide said none of this.

**Fix.** The unit waits for a mount at the data folder. The guide has the owner, and the lines for a folder elsewhere.

**Test.** `test_the_node_waits_for_its_data_folder_and_the_guide_says_how_to_move_it` failed without the fix. It only reads the files.

**Cost.** None.

**Attack.** Only read. The mount that the unit waits for is the packaged `data_dir`. Nothing was found.
