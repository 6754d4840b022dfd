# The curve, once more

**Current,** but that relays now send [clues](clues.md) to the roots.

## The problem

We had put the cryptography at 18 µs a reading with AVX2, from `costs` on one core of a newer processor. A profile of two million meters on a Zen 3, with every core busy, said otherwise.
The verifying threads took 30 µs of a node's 56: 19.4 in the AVX2 engine, 2.3 in `memmove`, 0.75 in products of scalars and 0.55 in testing single lanes for zero.

## The roofline

| for one reading | count | vector operations each | in all, over four lanes |
|---|--:|--:|--:|
| squarings, for the roots of 3 commitments and of 3/7 of two points of a signature | 3.86 × 254 | 155 | 38,000 |
| additions of points: 16 for the share, 3/7 of 48 for the signature, 6 for Horner's rule, 4 for the sums | 47 | 2,000 | 23,500 |
| BLAKE3 compressions, in eight lanes | 84 | 800 | 8,400 |

That is 70,000 operations. A core has four vector units, and its two threads share them. So at 3 GHz a thread needs **at least 12 µs** when its sibling is busy. All of this is calculated.

## What we tried

Single gains are from a shared Zen 5 with AVX-512 ruled out, where one program's runs differ by half. We compared the fastest of many, and counted instructions.

| change | gain by itself | kept |
|---|---|---|
| Sums and differences that go straight into a product are not carried. | 11% fewer vector operations in an addition; a term of a long sum 2.41 to 2.22 µs | yes, and [proved](../formal/README.md#the-field-arithmetic) |
| A report's three commitments are added to its district's side by side. | IFMA 0.45 to 0.16 µs; AVX2 nothing | yes |
| A product is worked out column by column, inlined. | none: the barriers against the optimiser cost what the spills had | no |
| The same as one function that is not inlined. | 389 instructions to 323; an addition was 25 KB of code; time within the noise | yes |
| Roots are taken in place, and lanes are tested for zero in the vector. | decoding 1.64 to 1.31 µs a point | yes |
| A long sum keeps its tails in lanes, and does not scatter them. | IFMA 0.88 to 0.72 µs a term; AVX2 within the noise | yes |
| Signatures' challenges are hashed in lanes. | not timed; about 0.15 µs by count | yes |

Together, on the Zen 3, with eight copies of each program side by side and batches of 1,024. Each cell has the fastest, the middle and the slowest copy, in µs.

| | 8f8c1c2c | after |
|---|--:|--:|
| a signature | 14.2, 19.8, 25.2 | 9.6, 14.4, 16.9 |
| decoding the commitments | 6.5, 6.8, 7.8 | 4.9, 5.1, 7.6 |
| holding the share to them | 4.9, 5.0, 5.2 | 3.8, 3.9, 6.1 |
| a meter's pads, once an epoch | 389, 587, 698 | 301, 339, 549 |

By the middle copies a reading's cryptography went from 23 µs to 18, which is one and a half times the roofline. With one chain of squarings in place of two, decoding took 5.6.

## What we did not build

| option | would gain | why not |
|---|---|---|
| The relay sends each point's root, which peers check with one product. | 7 µs with AVX2, 1 with IFMA | It adds 128 bytes to the 410 on a link, and a link of 800 Mbit/s is already the limit. |
| Weights of 64 or 96 bits, and not 120. | 2.2 or 1.1 µs | Hacked meters get about 2^39 tries a year, and a false share would get an honest operator blamed. |
| Digits of ten bits. | nothing under 4,096 terms | Such a job does not fit the cache. |
| Scalar chains beside the vector ones. | nothing on Zen 3 | It can issue no more instructions a cycle. |

## The lab's fleet

The fleet took 270 µs a meter, where all seven nodes took 355. Of that, 200 was each meter verifying its receipt. It ran at the lowest priority, but on the siblings of the nodes' threads.
A group's members get the same signatures, so the fleet now verifies those once, and each meter only its own path. That took the 200 µs to 31. The rest is about 16 µs for each datagram and its answer, half of it in the kernel.

`scripts/benchmark` had an option `--burst sharp`, but always played an even burst over the same window. No published figure came from it.

## What went wrong

- We began on the processor at hand, where the curve was a fifth of the work, and judged it nearly done. Only the profile on the slower one showed the copies.
- A closure that the compiler could call more than once lost its `inline(always)`, and each vector instruction became a call. It was 35 times slower, and no test would have said so.
