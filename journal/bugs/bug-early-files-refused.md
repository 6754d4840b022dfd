# early-files-refused: what commit 98886d6b stored no longer opened

**Fixed.** Its office's database was refused as another version's, and its committee files and exports as unsigned, which was false.

**How it showed.** By giving those files to the programs of 1bd5d95f. No test had a file that an earlier build had made.

**Cause.** Three formats changed under the same version, and the office's schema changed with no migration.

**Fix.** [Both forms of a committee verify, and the rest is upgraded when it is opened](../opening-early-files.md).

**Test.** `tests/test_early_files.py` and `an_early_folder_keeps_its_readings_receipts_and_statements`, on files that the old programs made.

**Cost.** Operator 1's authority must not begin with three zero bytes. An old estimate is worked out again, by today's rule.
