# equal-counts-hid-leaks: firmware branched on a reading, and looked up a table by it

**Fixed.** Both took the same number of instructions for every reading, which was all that the test compared.

**How it showed.** Once the test hashed branches and addresses too, both hashes differed between readings.

**Cause.** littlefs's CRC reads a table at each half byte of a record, and the outbox holds readings. On a Cortex-M0, `overflowing_sub` in the greatest common divisor of a register's movements became two branches, of which exactly one is taken.

**Fix.** The reference firmware has a CRC of its own, with the same values and no table. The borrow is worked out from bits.

**Test.** `test_the_instructions_depend_on_neither_the_reading_nor_the_key` failed on both processors without the first, and on the M0 without the second.

**Cost.** About 0.1 million instructions for each call that reads or writes the outbox. Answering for a week's bill, which reads many pages, rose from 85 to 105 million, measured together with another change to billing.
