# A meter in 35 KB of RAM

**Current.**

**The problem.** A meter is a Cortex-M4 with firmware in C. A trial built our cryptography for one unchanged. It gave the right bytes, but took 1.6 MB of RAM,
291 KB of flash and 195 million instructions a report, since its tables were made for a fleet. The limits were 96 KB, 256 KB and 240 million,
and the aims 32 KB, 128 KB and 100 million. Nodes and the lab's fleet were not to get slower, and no byte of a report could change.

All counts are QEMU's, with `-icount`: an instruction is 128 ns and the board's timer ticks every 40, so they are exact.

## Where the time goes

A household's report is 15 sums over 34 fixed points, with 189 terms in all, and nearly all of it is in the range proof. Every factor is secret.
So the questions are how many additions a term takes, and what an addition costs.

| how to multiply | RAM | tables in flash | point operations | |
|---|--:|--:|--:|---|
| eight multiples of each point, made on first use, as nodes do | 43 KB | | 16,000 | by calculation; alone over the aim |
| the same, made afresh for six points at a time | 8 KB | 4 KB | 22,000 | by calculation |
| buckets, with no tables | 1 KB | 4 KB | 29,000 | by calculation |
| a signed comb in flash, with 2, 3 or 4 teeth | none | 12, 25 or 50 KB | 26,000, 17,000 or 13,000 | built |

The comb's tables need no start-up code, which also took out `once_cell`, SHAKE and Elligator, and its additions have one product fewer. Its
tables cover all 66 points of the industrial class. They are a file that a test makes again from the definitions. A build script would have compiled the curve
libraries twice for everyone.

| field arithmetic | 2 teeth | 3 teeth | 4 teeth |
|---|--:|--:|--:|
| fiat-crypto's ten limbs of 25.5 bits | 126.0 | 96.5 | 79.2 |
| eight full words, as a loop | 115.5 | 84.6 | 70.3 |
| eight full words, unrolled | **79.8** | | |

These are millions of instructions for one proof. The first row is commit "crypto: tables in flash, and no once_cell, where there is no operating system".
Full words suit the M4, where `a b + c + d` is one instruction: a product is 270 instructions. We had assumed that the compiler would unroll 64 of them, and it did not.
**We chose full words and 2 teeth,** which equals the verified code's best with 37 KB less flash. The price is 140 lines of our own arithmetic. Tests hold it to fiat-crypto
on 1.1 million pairs of words chosen to carry and borrow all the way.

The pads became 21 plain multiplications: 41 million instructions and 1.8 KB of heap, once for each boot and epoch. Keeping them in flash would save that,
but put one more secret there.

The target picks the path, and not a Cargo feature. Features add up across a workspace, so one forgotten `default-features` would have given a meter the
fleet's tables, or a node the meter's. On a host the arithmetic is what it was. These are the best of four runs of the `costs` example, in µs, on a busy machine:

| | a meter's pads | dealing | proving | signing | an operator's check of a share and a proof |
|---|--:|--:|--:|--:|--:|
| before | 275 | 43.1 | 687 | 17.9 | 32.5 |
| after | 283 | 43.2 | 682 | 18.0 | 31.3 |

## The whole firmware

| step | flash | RAM at the peak |
|---|--:|--:|
| first link, optimised for size, with a compact SHA-512 (27 KB less) | 172 KB | over 12 KB of stack alone, which reset the board |
| `opt-level = "z"`, but for the curve | 157 KB | 38.4 KB |
| encodings that measure first, where a vector had doubled its way up; and the core's changes meanwhile | 161 KB | 35.0 KB |
| nine functions kept out of line, to split large stack frames; not kept | 161 KB | 35.3 KB |
| short lists that are decoded get their exact size | 162 KB | **34.1 KB** |

**Both aims are missed.** Of the RAM, 14 KB is stack. Checking one Ed25519 signature takes 7.4 KB of that, and each BLAKE3 state 2 KB. The heap peaks at 17.5 KB, while
a handover is decoded beside the two committees that are held. Without handovers the whole is 29.8 KB, but a meter must follow them.

Of the flash, at 157 KB, 65 KB was our own meter, protocol and proof code, 16 KB dalek, 12 KB each littlefs, BLAKE3 and the comb's tables, and 9 KB our curve. Ed25519 on our own curve
code would save perhaps 15 KB of flash and 4 KB of stack, and might reach the aim for RAM. We did not try: it would be a second verifier that must agree with the first on every forged signature.
Billing adds 28 KB of flash, so it is a feature of the C library.

## Memory from the caller

The core uses `alloc`, so that nodes, Linux meters and firmware share its decoders. The library runs a first-fit allocator inside one block that the caller lends. Its size
depends on what a liar can make it decode, and not on honest use: the worst that we could craft took 43 KB, against 17.5 KB. So `gridsum_open` refuses a block that is too small for
the longest handover allowed. Lists that are being decoded also fail with an error when memory runs out. The size rests on those attempts and a margin, and not on a proof.

## Flash that loses power

littlefs survives a power cut, but answers *damage* by going back to an older commit, or by not mounting. The core keeps the signed intervals in two records for that reason,
and in one folder they would share a log and go back together. So the second has a file system of its own, and each is formatted only by itself.

The bridge plays the flash chip, so the firmware has no test hooks. It records the flash before every write of one life, and then boots a new board from each, with that write
torn. The clock is set back, too: without that, no meter would want to sign twice, and the test could not fail. Another test wipes the whole flash as well, and must see the second signature.

The thorough sweep failed once, and the test was wrong. A tear had fallen in a commit's padding, so the write that notes a receipt was whole, and the meter rightly did not send again. But the cut came before it
had logged the receipt, and the test called the reading lost. Such a write now counts as done. It does mean that a power cut can cost a receipt, which the core does not store.

## What the emulator found

- On the M0, a report's count varied by up to four instructions in a billion between readings, and on the M4 not at all. Two guesses were wrong: the field's test for zero, and
  `memcmp` on challenges. QEMU's trace of two readings then differed in one place. In our own reduction to bytes, the compiler had made a branch of a carry that it knew to be 0 or 1.
  That was a real leak, if a small one, and is why the test demands equal counts and not close ones.
- The M0 needs 767 million instructions for a report, nine times the M4's, since it has no 64-bit product. At 48 MHz that is 16 s or more, and with the pads 22 s.
