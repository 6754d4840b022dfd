# Checking reports: our own arithmetic and verifier

**Current,** but for Bulletproofs+, which [the short report](short-report.md) replaced.

## The problem

The aim for a whole node is 1.2 units of CPU a reading, and 1.1 times that with 1% bad reports. A unit is one
`ed25519-dalek` verification, about 40 µs here. On library calls the cryptography *alone* took 3.2 units, even with
only three proofs in seven checked, and 8.1 with 1% bad.

All figures come from `cargo run --release -p gridsum-crypto --example costs`, or small variations of it, in thread
CPU time. The machine was an Emerald Rapids Xeon under heavy load from other work, so the unit is timed again beside
each step. Even so, runs differ by about 10%, and on one lane by up to 25%. "1% bad" is half bad shares and half bad
proofs, all well-formed, so that only a hunt finds them. [The manual](../docs/cryptography.md#the-arithmetic) has the algebra.

## Result

Units a reading, in batches of 512; the median of three runs.

| | libraries (`96e08bd`) | ours, AVX-512 IFMA | ours, AVX2 | ours, portable |
|---|---|---|---|---|
| signature | 0.49 | 0.11 | 0.35 | 0.54 |
| take the share | 0.24 | 0.06 | 0.06 | 0.06 |
| decode the commitments | 0.36 | 0.05 | 0.16 | 0.35 |
| check the share | 0.26 | 0.04 | 0.14 | 0.17 |
| check the share and the proof | 4.5 | 1.04 | 2.9 | 5.4 |
| **operator, 3 proofs in 7** | **3.15** | **0.70** | **1.9** | **3.4** |
| **the same, 1% bad** | **8.1** | **0.81** | **2.4** | **4.2** |
| operator's pads, once an epoch | 14.4 | 2.5 | 9.5 | 10.5 |
| meter: deal and commit | 2.9 | 1.1 | 3.9 | 4.9 |
| meter: prove | 65 | 17 | 54 | 85 |

The libraries use AVX2 themselves, so the first column is to be set against the third. On such processors dealing got
slower, which we accept for having one code path.

Bad reports add 0.11 to 0.16 units. Against the cryptography alone that is 1.2 times, so the aim of 1.1 is missed by
a little unless the rest of the node costs as much again. Without IFMA, 1.2 units is out of reach.

## Options

**dalek's own IFMA backend** (`--cfg curve25519_dalek_backend="avx512"`): 2.91 and 3.12 units, against 3.15 and
3.41 in runs beside them. We had hoped for far more. It spreads the four coordinates of *one* point over four lanes,
and does nothing for decoding, which stayed at 4.6 µs a point. The flag is not set: dalek is no longer on a hot path.

**Our own verifier on dalek's points** was ruled out by arithmetic, and not built. A reading has 2 + 3 + 11 × 3/7 = 9.7
points, so decoding alone is 45 µs, or 1.1 units. dalek cannot be handed coordinates, so faster decoding means owning
the sums as well.

**Our own arithmetic, one point to a lane** (`fb8532f`): chosen. Decoding is a fixed chain of 250 squarings, which is
ideal for lanes. In Pippenger's method the obvious choice, eight points at a time, has lanes collide on a bucket, so
the lanes are eight digit positions of one scalar instead.

| µs a point, the least of many tries | IFMA | AVX2 | portable |
|---|---|---|---|
| decode (dalek: 4.6) | 0.63 | 2.0 | 4.5 |
| a sum of 6,144 | 1.1 | 3.7 | 5.5 |
| a sum of 768 | 1.4 | 5.4 | 7.2 |
| a sum of 96 | 2.7 | 8.9 | 12.5 |

The price is about 1,600 lines of arithmetic to keep right. It is held to dalek by tests, and by 217,000 fuzzed inputs, of
which 63,000 came after the AVX2 engine. The prover and verifier were held to the library on 28,000. None differed, but those
were runs of minutes.

### Smaller steps

| tried | effect | kept |
|---|---|---|
| add masks as integers, reduce once, and wipe the hasher once | 9.3 → 2.3 µs a share | yes |
| decode a whole job's commitments together | 5.1 → 2.1 µs a report | yes |
| Horner's rule on points, so a share is one term and not three | 3.1 → 1.7 µs; with 1% bad 7.8 → 4.0 | yes |
| transpose buckets with shuffles | sums 2 to 3% faster | yes |
| skip a product for points with `z = 1` | sums 4% faster, or 0.4 µs a reading | no |
| interleave two chains of squarings (a timing probe only) | decoding 5% faster | no |
| one sum for signatures, shares and proofs | not built: sharing `C_0` saves one short term in 50 passes, and every hunt would pay for proofs | no |

The compiler twice undid the vector code. It turned shifts and adds that multiply by 19 back into a slow 64-bit
multiplication; rotations stopped most of that, for 4 to 6%. With AVX2 it widened 32-bit products to 64, so decoding
took 4.5 µs, no better than one lane. Hiding the operands from it gave 2.0, though sums got 9% slower.

### Hunting

µs to check a share and a proof, in a batch of 512. *Locating* finds a lone bad item with one more sum.

| first sums cover | then | all good | 1% bad |
|---|---|---|---|
| libraries: 256 | verify each half from scratch | 186 | 651 |
| 512 | halve, keeping decoded points | 36 | 70 |
| 512 | halve to 64, then locate | 36 | 64 |
| 128 | locate | 38 | 53 |
| **64** | **locate** | **42** | **52** |
| 32 | locate | 48 | 56 |

We expected locating to be the big win, and it was not: most of the cost is in the first few halvings, which repeat
long sums. Starting with short sums avoids those, and costs 6 µs a proof when all is well. We took 64 because the
deadline is tested under attack. Choosing the length from the recent rate of bad reports would get the best of both,
but needs state that outlives a call. [That came later](#a-second-pass).

Batch size matters little from 256 up: 1.19 units at 16, 0.79 at 64, 0.77 at 256, 0.72 at 512 and 0.70 at 2,048 (one run each).

## The prover

We meant to keep the library's. Reading it, we found two reasons not to.

- It computes `A`, `L` and `R` with variable-time multiplications, whose scalars are the bits of the reading or come
  from them. Its time depends on the secret. We did not try to exploit that.
- It links `std` even without its `std` feature, so our `#![no_std]` was an empty claim. `scripts/check-no-std`
  fails on the old code and passes now.

Ours gives the same bytes, so the pinned vectors did not change. It is four times faster with IFMA, which is what the
lab needs, and 30% slower on one lane, which is what a real meter has: the price of constant time.

## A second pass

With two of seven operators down, each of the rest checks 3/5 to 4/5 of the proofs, and the time to the totals was bound
by CPU. A profile of such a node, with IFMA, gave 30% to sums and decoding, 9% to BLAKE3, 7% to Merlin, 6% to scalar
products, 5% to the kernel clearing pages and 4% to copies. The rule was to add arithmetic of our own only for about 3% of a node.

The table has µs to check a share and a proof, in thread CPU time. Each run took the third least of 21 rounds, and each
figure is the least of three runs, because the machine's load average was 100 to 300. Steps are cumulative.

| | IFMA, 512 | the same, 1% bad | AVX2, 512 | the same, 1% bad | AVX2, batches of 32 |
|---|---|---|---|---|---|
| before | 40.3 | 46.7 | 112 | 134 | 138 |
| transcripts in step (`885bad5`) | 36.1 | 42.5 | 110 | 133 | 136 |
| generators among the proof's own points (`c99a8ce`) | 35.5 | 42.1 | 104 | 126 | 138 |
| terms sorted by digit (`5d8f3ba`) | 34.5 | 40.4 | 85 | 102 | 98 |
| sums of 512 while all is well (`c0239c8`) | **30.2** | **40.1** | **80** | **102** | **99** |

- **Transcripts.** All proofs of a width hash messages of the same lengths, so their states are permuted at the same
  moments. The `keccak` crate permutes four at once, so only Merlin's framing is ours, and the labels are written once for a
  batch. Cloning a common prefix was no option: each meter's context comes first.
- **Generators.** They went through the constant-time comb, though a proof's scalars are public.
- **Sorting.** Each addition used to load eight buckets and store them again, and each rank then cost two additions. With the
  points in order of rank, one running sum stays in registers and a rank costs one. By counting instructions we expected a quarter off
  the sums with IFMA, and got far less: the sort itself is 2% of a node. AVX2, which converts limbs at every load and store, gained a fifth.
  Its signatures went from 13.5 to 11.3 µs.
- **Long sums.** Always taking 512 costs 50 µs against 42 with 1% bad, so the round chooses from its own counts. The threshold, one bad
  report for 2,048 proofs, is an estimate of where a search eats the saving. It was not tuned.

Whole nodes, in µs of CPU a reading, old and new alternately, three runs each of `gridsum-lab run` with a 10 s burst:

| | before | after |
|---|---|---|
| IFMA, 200,000 meters | 63.6, 60.4, 65.0 | 57.9, 57.8, 61.7 |
| IFMA, 200,000 meters, two killed | 71.1, 66.8, 75.4 | 64.3, 63.7, 70.8 |
| AVX2, 50,000 meters | 179, 182, 188 | 152, 145, 143 |

That is 6%, 7% and 20%. The machine was so busy that acks took seconds, so batches were larger than on an idle one, and these runs say
nothing about latency. One run of `scripts/benchmark` for each, side by side, at 200,000 meters with two killed, gave 1.69 and 1.50 units.
Both passed `gridsum-lab check`. The fuzzers found no difference from the libraries in 45,000 inputs for sums and 10,000 for proofs, 100 s each.

| tried | effect | kept |
|---|---|---|
| skip a product for points with `z = 1`, again, after sorting | 34.5 → 33.7 µs a proof, and 85 → 82 with AVX2 | no: 1% of a node, for another formula |
| take eight digits with one addition and no chain of carries | 30.3 → 30.1 | no |
| join a mask's inputs before hashing | 2.4 → 2.1 µs a share | no: one more copy of a pad to wipe |
| compile everything with BMI2 and ADX | 30.2 → 30.5 | no |
| fat LTO and one codegen unit (the cryptography alone) | 30.2 → 31.8 | no |
| the allocator never returns pages | 93 and 82 → 90 and 84 µs a reading, at 50,000 meters | no |
| no huge pages | AVX2 at 50,000: 150, 154, 152 → 158, 147, 145; peak memory 480 → 285 MB | no: within the noise, and not tried at size |
| 4 judging threads a node, not this machine's 32 | the same: 152, 155, 158 → 144, 138, 122; peak memory 480 → 210 MB | no: it is the operator's setting |

We guessed that the clearing of pages came from buffers being returned and faulted in again. Keeping every page changed nothing, so it is
probably first touches. We also guessed that small batches were most of the cost at light load. With AVX2 at 50,000 meters,
vector arithmetic is 44% of a node and the kernel 26%, mostly waking threads and clearing pages. Some of that comes from the
benchmark, which gives each of seven nodes a thread for every core.

## What is left

With two nodes down and IFMA, vector arithmetic is now 35% of a node. Two things are over 3%, and neither was built:

- Scalar products, 6%. Eight at a time might save 4%, but would replace proved code with ours, and only with IFMA.
- BLAKE3, 6%, on inputs too short for the library's lanes. Its function for many inputs at once is not a public interface. Judging
  hashes each report a second time, and we kept that: it is why a bad disk is never blamed on a meter.

## A third pass

The figures are µs for one reading, in batches of 512, on a Zen 5 whose cores were shared with other work. Old and new ran alternately, and each figure is the second
percentile of the best run. Even so they move by about 5%.

| | IFMA, before | after | AVX2, before | after |
|---|--:|--:|--:|--:|
| signature | 2.8 | 2.7 | 8.0 | 7.6 |
| take the share | 2.4 | 0.8 | 2.4 | 0.9 |
| decode the commitments | 1.4 | 1.1 | 4.8 | 5.0 |
| check the share | 1.0 | 1.1 | 3.0 | 3.1 |
| check the share and the proof | 20.0 | 18.6 | 59.6 | 51.2 |
| **operator, 3 proofs in 7** | **14.1** | **11.7** | **37.9** | **32.9** |

- **Masks.** The 15 hashes of a share are one compression each, and took 160 ns apiece through the library. One plain loop over 16 pads, which the compiler turns into vector code,
  does them all at once. It is 60 lines of BLAKE3 that are ours. Meters still use the library, so every share that fits tests the one against the other.
- **Two chains of squarings** in decoding. The first pass found 5% in this on a Xeon. Here it is a fifth with IFMA, and AVX2 loses a little.
- **Affine points** in long sums. Twice before this was left out as a second formula. Now it is the only one: the few points whose `z` is not 1 share an inversion, which is why a share's check got dearer.

Scalar products are the largest part that is left outside the lanes, at 3% of a node in a burst, and stay as they are for the reason above. Digits of 11 bits would save a tenth of the additions
in a sum of 512 proofs, by counting, and need eight times the tails. They were not tried. The larger gains were in [who checks each proof](who-checks-proofs.md#counting-again-beside-faults), and in [the hunt](junk-at-the-cutoff.md).
