# A trial restore failed if its folder's name ended in a dot

**Fixed.** `restore --root new/.` makes `new`.

**Found by** an independent test of the fixes to what a node stores.

**How it showed.** It failed with "No such file or directory", unless `new` existed.

**Cause.** A folder is made under another name and then renamed, and nothing can be renamed to `new/.`.

**Fix.** The path is put together from its components.

**Test.** `a_trial_restore_makes_its_folder_however_that_is_spelled` failed before the fix.
