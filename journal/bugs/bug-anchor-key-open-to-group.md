# An anchor's key was accepted although its group could open it

**Fixed.** An operator's, an anchor's and a meter's key all pass `gridsum_os::files::open_secret`.

**Found by** a review, which then ran `gridsum anchor` with a key of mode 660.

**Cause.** The rule was written three times, and the anchor's copy looked only at the bits for other users.

**Test.** `a_key_file_may_be_saved_by_any_editor_and_a_wrong_one_is_named` failed before the fix. The first case now passes.

**Cost.** A node or an anchor with such a key stops until `chmod 600` has been run on it.
