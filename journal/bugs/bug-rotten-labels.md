# One bit made a data folder a newer program's, or a copy

**Fixed.** Both labels repeat what they say, and one that contradicts itself counts as missing.

**Found by** an independent test of the fixes to what a node stores.

**How it showed.** With one bit flipped in `FORMAT`, a node refused to start and said to upgrade. With one in `place`, another worker's `node --check` said to delete the live folder.

**Cause.** Neither could tell damage from another value.

**Fix.** `FORMAT` repeats its number as so many spaces. Earlier programs skip those, and would take any other checksum for damage and overwrite the label. `place` has its line twice, and a folder that a worker has locked is never called a copy.

**Tests.** `a_flipped_bit_makes_a_data_folder_neither_a_copy_nor_a_newer_programs` and `no_flipped_bit_makes_a_label_another_formats`.
