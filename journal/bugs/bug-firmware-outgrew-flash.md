# firmware-outgrew-flash: the Cortex-M0's image no longer fitted 256 KB

**Fixed.** With billing, the firmware for a Cortex-M0 did not link.

**How it showed.** The linker said that the flash had overflowed by 72 bytes.

**Cause.** The latest fixes of the meter had used up what was left.

**Fix.** Without `std`, `wire::encode` measured a value with one writer and wrote it with another, so the flash held each encoder twice. One writer now does both. That frees 4.5 KB, and the bytes are the same.

**Test.** `scripts/firmware build`. `test_a_report_has_the_bytes_of_the_test_vector` checks the bytes on both processors.

**Cost.** An interval takes up to 0.3% more instructions.

**Attack.** It was read, and nothing was found. The firmware's tests of billing and of its costs were run again.

**Again.** Custody, fresh times and small datagrams took the image to 259,536 bytes, over the test's 253,952. Of 30 of the compiler's options, five together gave back 2.6 KB: a threshold of 8 for inlining, no placing of blocks, constants beside their code, and smaller spills and jump tables.
Outlining, merging functions and hoisting gave nothing or cost more, and link-time optimisation of the C gave 0.3 KB. The largest item that is left is BLAKE3, whose rounds are unrolled twice, in 9 KB.
