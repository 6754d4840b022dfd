# The short report in firmware

**Current.** All figures are of QEMU, for a household and seven operators. `scripts/firmware` prints today's.

## The problem

With Bulletproofs+ the Cortex-M0's image had under 500 bytes of flash to spare, and left announced handovers out, which loses readings in a stall. The short report freed 12 KB on the M4, but announcements and the short receipt took nearly all of that on the M0.

| change, in order | M0: flash to spare, bytes | report: M4, M0, millions of instructions | receipt: M4 |
|---|--:|--:|--:|
| the short report and receipt, with announcements | 1,000 | 10.6, 63 | 7.1 |
| products of scalars by one routine of loops, for dalek's and fiat-crypto's unrolled ones | 13,712 | 10.7, 64 | |
| on the M0, our curve at `opt-level = "z"`; on the M4, dalek at `"s"` | 14,872 | 10.7, 69 | 6.1 |
| a CRC without a table | 14,824 | 10.8, 69 | 6.3 |
| bills for intervals of a minute, and a borrow without a branch | 13,592 | 10.8, 69 | 6.3 |

The report's and the receipt's figures are of whole calls, with their storage. The aims of 16 KB and 6 million are missed.

- dalek at level 2 gave 5.8 million, for 18 KB more than at `"s"`, which would nearly fill the M4's image with billing.
- picolibc's `memmove` together with an inlining threshold of 0 saved 136 bytes on the M0, and slowed both builds.
- Not tried: checking Ed25519 and deriving pads on our own field. dalek's then leaves the image, some 18 KB, but operators' signatures would be checked by our own code.

## Secrets

Equal counts of instructions had been taken for constant time. `firmware/tests/trace.c`, a plugin for QEMU, now hashes each call's branches and addresses too. At once it found [two leaks that counts cannot show](bugs/bug-equal-counts-hid-leaks.md), both outside the report.
It compares eleven pairs of a reading and a key, so it is a test and no proof. It does not cover the industrial class or statements.

## The tests' time

The emulated board passed each request over a serial line, and QEMU changes threads for every byte. Requests now lie in shared memory, and the line carries one byte each way.
With that and the shorter report, the four files without a committee take 72 s side by side on four cores, and 205 s if their times are added. All the firmware's tests had taken about 15 minutes. The two causes were not timed apart.
