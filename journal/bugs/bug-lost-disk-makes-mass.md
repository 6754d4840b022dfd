# After a lost disk, old disownings were a new mass

**Fixed.** A node that had lost its data folder, or one bit of `disowned-meters`, began no interval until a person confirmed what had long been accepted.

**Found by** three independent tests: of the core, of the operators' tools, and of the readers' fixes.

**Cause.** [The wait in a mass disowning](bug-district-taken-away.md) made that file a record of a decision. It was still kept as a cache: once, with no checksum.

**Fix.** It has a checksum, and a copy beside the keys, which backups take along. Either mends the other. To accept whatever the register says when there is no file would need no copy, but a first start beside a bad export would then refuse districts for good.

**Test.** `a_confirmation_outlasts_the_loss_or_the_rot_of_either_file`, and `a_file_from_before_there_were_checksums_is_taken_over`.

**Cost.** Eight bytes in the key folder for each disowned meter. A newcomer must still confirm a mass once, and so must a node whose backup is older than the mass.

**Rerun.** The case that first showed it passes.
