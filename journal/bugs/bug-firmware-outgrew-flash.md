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

**A third time.** The M0 had 2,304 bytes left under its test's limit, and the polled M4 4,288. Both now reduce scalars with gridsum's own `Factor`, which they had already, so dalek's unrolled Montgomery product is gone. The texts of a committee's rules, which no firmware prints, are left out too.

| tried | M0, bytes | polled M4, bytes | |
|---|--:|--:|---|
| `wide_scalar` by `Factor` | -3,488 | -2,600 | kept; a report takes the same instructions, to 1% |
| no texts of rules | -688 | -696 | kept |
| C's `memmove`, which brings C's `memcpy` | | -2,900 | a receipt took 6.74 million instructions for 6.33 |
| 48 further options of LLVM | -168 at best | | |
| no frame pointer | 0 | | Rust's targets for these processors force it |
| a reader that notes a short input and never fails | +824 | | Borsh's 22 KB are mostly moves of its error, but its primitives are not inlined, so the checks stayed |
