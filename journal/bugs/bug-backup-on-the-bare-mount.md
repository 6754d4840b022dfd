# `backup --follow` wrote to the node's own disk once its storage was unmounted

**Fixed.** The folder's storage is looked at in every pass, and only a backup that is elsewhere ends the alert.

**Found by** an independent test and a review of d9c22dcf.

**How it showed.** After `umount` it said "Wrote", into the bare mount point, and the alert stayed silent. By reading, the unit never started after a boot at which the other machine was down.

**Cause.** The device was looked at once. And systemd tries neither an assertion nor a dependency again.

**Fix.** Once the folder has been elsewhere, a pass that finds it on the disk of the keys, the settings or the system, or finds its mount gone, writes nothing. A folder that is local from the start is used with a warning, as before. Then, and after any failure, the node's note is withdrawn. The unit tests the mount in `ExecStartPre=`, which has not been run under systemd.

**Tests.** `a_folder_on_the_nodes_own_disk_ends_no_alert_and_gets_nothing_once_it_has_been_elsewhere`.

**Cost.** None. A second disk of the same machine still passes for the other machine's.
