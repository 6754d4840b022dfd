# A report of half the bytes

**Current.**

## The problem

Bulletproofs+ limited the main job in three places. A report had 680 bytes, so a link of 800 Mbit/s took 133,000 a second where the burst brings 450,000. The proof was half of an operator's cryptography, though
only three of seven checked it. And a Cortex-M0 needed 940 million instructions for a report, after the close.

## The options

Figures are for a household and seven operators. Bytes are UDP payload both ways, and each new option has shorter tickets and receipts too. **m** was measured on a prototype, and all else calculated.
Microseconds are with AVX-512 IFMA, on a busy machine.

| | Bulletproofs+ | Z: the proof to three | **Y: on shares, sent whole** | X: a prepared mask | X on Y | P: on shares, prepared |
|---|--:|--:|--:|--:|--:|--:|
| report, bytes | 680 m | 680 | 326 m | 871 + 67 | 366 + 67 | 198 + 128 m |
| bytes after the close | 1,343 | 746 | 392 | 143 | 143 | 204 |
| bytes in all | 1,343 | 1,072 | 718 | 1,406 | 901 | 794 |
| M4 instructions after the close | 87.7M m | 87.7M | 9.8M m | 1.9M | 1.9M | 4.5M m |
| M4 in all, without the receipt | 87.7M m | 87.7M | 9.8M m | 95M | 13M | 9.8M m |
| M0 after the close, and in all | 940M, 940M m | the same | 66M, 66M m | 11M, 1,000M | 11M, 90M | 16M, 66M m |
| a node's µs in the burst | 28.7 m | 28.7 | 13.3 m | 3.3 | 3.3 | 3.7 m |
| a node's µs in all | 28.7 m | 28.7 | 13.3 m | 38 | 19 | 13.3 m |
| a cheat's reach | its class | its class | its class | **3 classes** | **3 classes** | its class |
| new state at the meter | | none | none | a nonce and a record | the same | the same |
| a mask used twice shows | | | cannot happen | the readings' difference | the same | **both readings** |
| new theory | | none | a new composition | almost none | as Y | as Y, and one check |

We first chose P. [An attack on it](#the-attacks) showed that one restored snapshot or flash gives away two readings, so **Y was built**. Its repairs added a tag of 16 bytes, which makes 342, and made each report twice.

| left out | why |
|---|---|
| A prime of 160 or 192 bits | One reading's statistical distance would go from `2^-40` to `2^-56` or `2^-72`, for 32 or more bytes and wider arithmetic. It prevents none of the attacks, and totals leak far more. |
| Dropping `C_1` and `C_2` | Nobody could then check a single share. |
| A shorter nonce | Its 128 bits keep stubs closed against stolen keys. |
| A 48-byte signature | It cannot be verified in batches. |
| Several intervals at once | It saves about 100 bytes an interval, and unused masks would have to outlive a boot. |
| Verifiers that talk to each other | No operator could judge a report alone. |

## The attacks

The design was attacked twice from within the project before it was built. It has had no outside review. [The traps](../docs/cryptography.md#traps) are what was found, and each has a test.

| found | repair |
|---|---|
| A row with a new signing key beside the old exchange key let two operators test guesses: 100 of 100 right ones passed, and no wrong one. | The signing key is in the label. |
| A stolen signing key gave the same test. | The tag. |
| The natural port of the node skipped the proof after three passes, and counted 10^12 Wh. | Every operator checks it. |
| "Any witness will do" let an update make an honest meter sign two reports. | The format says which. |
| One skipped addition gave two operators the reading, though the meter checked `V(0)`. | It makes the whole report twice. |
| One flipped bit of a pad, between two tries, gave one operator the reading. | The pads are in the nonce. |

## What it gains by itself

`cargo run --release -p gridsum-crypto --example costs`, at 1bd5d95f and with this change alone, in batches of 512. A unit is one Ed25519 verification, about 32 µs on this Xeon.
The four programs ran side by side on a shared machine. For AVX2, add `--features gridsum-curve/no-avx512`.

| an operator's units for a reading | IFMA, before | after | AVX2, before | after |
|---|--:|--:|--:|--:|
| signature, for 3 in 7 | 0.108 | 0.098 | 0.293 | 0.268 |
| Bulletproofs+, for 3 in 7 | 0.635 | | 1.694 | |
| masks, and now the proof | 0.029 | 0.052 | 0.035 | 0.083 |
| decoding and checking the commitments | 0.089 | 0.070 | 0.312 | 0.250 |
| **in all** | 0.498 | **0.163** | 1.367 | **0.446** |
| ratio; the aim was 0.35 | | **0.33** | | **0.33** |

The first and the fourth row have nearly the same code before and after, so their difference is noise. Held equal, the ratios are 0.37 and 0.38. So the aim is met only within the noise.

| | before | after |
|---|--:|--:|
| a report, bytes | 680 | 342 |
| a stub, bytes | 149 | 159 |
| a meter's tables in flash, bytes | 12,672 | 3,072 |
| dealing and proving with IFMA, µs | 502 | 163, twice |
| a node's memory for each meter, bytes | | 32 more, for the exchange key in the label |

The prototype had 0.50 and 0.43, on another machine. It hashed one report's 15 pads side by side, and added their words one at a time in 128 bits. Now the lanes are 16 *reports*. So the label and the challenges are hashed in lanes too,
words are added in vectors of 64 bits, and secrets are wiped once for a batch. These three were not timed apart. Two thirds of what is left is curve arithmetic, and four fifths with AVX2.

## At full size

Two million relayed meters and seven nodes with `--threads 8` shared a quiet EPYC with 32 cores and AVX2 only. The burst was sharp, the cutoff 60 s and the seed 8812731, with no faults. The two builds ran in turn.

| | 1bd5d95f | f9474d45 | the data path's must |
|---|--:|--:|--:|
| an operator's CPU for a reading, µs | 189, 123, 125 | 63, 71, 68 | 0.4 of the old; **0.54** so far |
| wait for a receipt, p99, s | 127, 75, 74 | 43, 46, 44 | 0.35 of the old; **0.59** so far |
| cutoff to the last total, s | 66.6, 3.8, 5.3 | 0.23, 0.22, 0.20 | 1 |
| peak memory for a meter, bytes | 949, 903, 746 | 749, 746, 796 | **500** |
| bytes on a meter's wire | 8,047, 4,487, 4,386 | 1,757, 1,891, 1,880 | |

The first old run failed the check, as its totals came over two minutes after the close. Its cores waited 352 s for the host, so it is no fair sample. The other five passed.
The ratios are of medians. The short report, the short receipt and the one door came together, and were not timed apart. Nothing was run beside liars.

A meter's wire has twice the 812 bytes of a calm run, since each meter sends twice more while it waits.

## Choices in the port

- **The offset `d` lives inside `Commitments`.** Each sum could have had a field for it, but one that is forgotten turns honest sums into evidence. Now it is added wherever points are, and multiplied when they are read.
- **Reports and datagrams have their own version byte.** One byte stamped key files, terms and totals too, and raising it would have changed every fingerprint.
- **A run of stubs begins with a mark.** Stubs have no version, and old runs are served as they were written. Guessing the format from where the second header lies would have let a meter's own bytes decide it.
- **Evidence has a new tag for two readings.** It never held whole reports, so nothing of Bulletproofs+ is needed to verify it. One stub of each format proves nothing, since one reading has two ids.
- **The order of checkers stays.** Three passes still spare the signature, which is nearly half of a full check.

## What went wrong

- Two tests counted reports where the node budgets bytes. A congested link's trickle is now 34 reports and not 22, and [the limit for a far holder](bugs/bug-far-lone-holder.md) moved out.
- The report alone broke 74 of the meter's tests, because a receipt was now longer than the request that it answered. It could only ship with the short receipt.
