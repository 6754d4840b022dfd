# A lean verifier

**Current.** [Clues](clues.md) are the other half of this work.

## The problem

A profile of cc2582cd put checking reports at 8.9 of a node's 16.8 µs a reading. Much of that was no arithmetic that the equations need. Each share was reduced, scaled, converted to dalek's `Scalar` and back, and
had three vectors allocated for it. Points were made affine one at a time, and again for each span of a search. Hashes were loaded into their lanes word by word.

## What we did

The equations, the weights of 120 bits and the search are the same, so no argument in [the cryptography](../docs/cryptography.md) changes.

Single gains are from `cargo run --release -p gridsum-crypto --example costs 512`, on a shared Zen 5 whose speed moves by a third from one minute to the next. Each is a median of nine rounds, in one run.

| change | µs, with IFMA | |
|---|--:|---|
| A share stays the integers that its masks add up to, until a batch or a district is summed. Points are made affine in lanes, and once for the whole search. | 5.2 to 3.6 a report | The two were not timed apart. |
| The same for a signature's response, and its challenge times its weight in one product. | 3.0 to 2.5 a signature | |
| Eight reports are added to their districts side by side. | 0.27 to 0.11 | The locks are taken in rising order. |
| An equation that is checked by itself is not multiplied by its weight unless it is false, and the secret multiples of eight are added up side by side. | 15.2 to 7.7 with a tenth false; 14.9 to 8.6 with all | |
| Blocks go into the lanes of the hashes by vector shuffles. | about 0.15 | This is from shares of a profile. The door's hashes gain too. |
| Rows and pads are prefetched while the reports are hashed. | about 0.15 | From a node's profile. We had hoped for 0.45, but the pads still miss the cache when they are used, and we did not find why. |
| Verdicts are signed side by side. | about 0.35 a reading | From a node's profile. Fewer than four still go to AWS-LC. |

With the clues, and before the rest of the data path was trimmed, a node among stand-ins gave these figures. The two programs ran at the same time, with one core for each node and 400,000 meters.

| µs a reading, in three runs | cc2582cd | after | ratio |
|---|--:|--:|--:|
| the whole node, IFMA | 14.4, 14.7, 14.9 | 11.5, 11.0, 11.9 | 0.80, 0.75, 0.80 |
| its verifying thread | 8.0, 8.3, 8.1 | 5.4, 5.2, 5.2 | 0.67, 0.62, 0.65 |
| the whole node, AVX2 | 27.4, 26.0, 24.6 | 20.5, 18.0, 19.5 | 0.75, 0.69, 0.79 |
| its verifying thread | 18.7, 17.9, 16.8 | 12.5, 10.8, 11.7 | 0.67, 0.61, 0.69 |

Small committees gain next to nothing, since fixed costs are most of their time. In single runs, 20,000 meters took 86 µs for 89. With 50,000, of which a tenth were hacked, both took 57, and the totals came after 1.2 s for 1.8.

Shares, their sums, nonces and their multiples are in buffers that never grow, and are wiped. `experiments/secret-timing` finds the same three branches on public outcomes as before, and none in signing.
`experiments/secret-steps` finds no difference between three sets of secrets in checking, taking shares or multiplying nonces. Neither traces the search of a false batch, or the SHA-512 of a nonce, which is AWS-LC's.

## The main job did not gain

`scripts/benchmark --main-job` ran three times in turn with cc2582cd and a9b64214, on 32 cores with only AVX2. Seven nodes and the fleet overload that machine. Every run passed its check.

| | cc2582cd | a9b64214 | ratio of medians | must |
|---|--:|--:|--:|--:|
| CPU, µs a reading | 47.5, 42.5, 52.3 | 51.1, 49.2, 46.3 | **1.04** | 0.7 |
| receipts' p99, s | 24.9, 17.3, 33.4 | 30.5, 31.6, 23.2 | **1.23** | 0.7 |
| CPU beside two liars | 56.1, 58.9, 56.4 | 53.2, 69.4, 49.7 | **0.94** | 0.7 |
| their receipts' p99, s | 26.0, 26.3, 28.0 | 30.1, 51.5, 26.0 | **1.15** | 0.7 |
| their peak memory, MB | 1,496, 1,491, 1,496 | 1,627, 1,801, 1,611 | **1.09** | 1.0 |
| CPU with 20,000 meters | 296, 260, 280 | 237, 261, 233 | 0.85 | 1.05 |

**We have not found why.** There are two suspects. An overloaded peer confirms forwards late, which the relay takes for a full link, so the clues may be left out just when they matter. Stand-ins always send theirs, and would hide that.
And a9b64214 has all else that came after cc2582cd: its meters' links carried 1,709 bytes a reading for 1,396. Count the reports that are verified with a clue, and run 87f39672 beside both.

On 32 quicker cores with IFMA, the same job with seed 110307 does gain. These are single runs, and each passed its check:

| | cc2582cd | 87f39672 | c205d171 |
|---|--:|--:|--:|
| CPU, µs a reading | 24.0 | 24.1 | 18.9 |
| receipts' p99, and the slowest, s | 9.0, 10 | 9.2, 28 | 8.4, 20 |
| peak memory, MB | 1,238 | 1,299 | 1,320 |
| datagrams sent and received for a reading | 2.07, 3.0 | 1.01, 2.8 | 1.01, 2.8 |

So custody costs no CPU there, and most of the added memory came before the speed work. That points at what happens only in a deep overload, or only with AVX2.

## What is left to the floor

The floors are calculated from counts of vector operations, at 0.20 ns for 512 bits and 0.14 ns for 256, as measured on a 2.5 GHz Xeon. The last two rows are that machine's profile of cc2582cd, and then times the ratio above.

| µs a reading in the jobs, with the making of clues | IFMA | AVX2 |
|---|--:|--:|
| roots: the relay's seventh, three sevenths of a signature's two, and the clue | 0.8 | 2.4 |
| 47 additions of points | 1.0 | 3.3 |
| 84 blocks of masks and tags | 0.8 | 1.5 |
| the proof, the report's hashes and memory | 0.6 | 0.7 |
| **the floor** | **3.2** | **7.9** |
| cc2582cd | 10.7 | 22.1 |
| now, calculated | 7.4 | 15.7 |

So the jobs are at twice their floor with AVX2, and 2.3 times with IFMA. Half of their time is now in vector code. The rest is flat: no function has over 4% of it, and the largest wait for memory. The floor counts neither the tails and sorting of a long sum, nor moving points into lanes.

## What failed

- **A transposition in plain Rust.** We wrote four perfect shuffles as loops, for the compiler to vectorise. That one function then took 16% of the check, four times what it replaced. It now has intrinsics.
- **The prototype** started again with the old code on a false batch, and was 3% slower beside hacked meters. Here the search sums spans of the same terms.
- **The proof of the field arithmetic** compiles the engines' files with symbolic vectors, and did not know the shuffles. It now leaves them out.

## What we kept, and did not build

| option | would gain, µs | why not |
|---|--:|---|
| No second hashing of a report in its job. | 0.2 | That check of its id is why damage on a disk is never blamed on a meter. The proof and the signature need two of its four hashes anyway. |
| Verdicts' nonces made while idle. | 0.2 | A resumed or cloned machine would reuse one, and give away its key. |
| Jobs of 2,048 reports for 512. | 0.15 | They already grow to that in a backlog, which is when it matters. |
| Accumulating the masks with intrinsics. | 0.1 | It is 0.7% of a node, and would be written three times. |

## The joint check of commitments

Operators need not all decode three points. Shares come from pads, so honest ones lie on one quadratic, and an audit needs only `C_0`.
Each of a report's three checkers could sum a batch's `C_0` under fresh weights, and ask every operator for one point: the same sum of `commit(-R(i), s(i))`. The batch passes if five lie on a quadratic through the checker's sum.

[The prototype](../experiments/joint-check.patch) applies to cc2582cd, and `cargo run --release -p gridsum-crypto --example lean ifma 2048` runs it. It gave the right verdict for every checker and every pair of liars. These are medians of three runs on a 2.5 GHz Xeon.

| µs a reading | cc2582cd | lean | and all four roots sent | the joint check |
|---|--:|--:|--:|--:|
| cryptography alone, IFMA | 10.7 | 8.2 | 6.5 | 4.6 |
| with AVX2 | 24.8 | 23.2 | 16.1 | 11.2 |
| a node among stand-ins, IFMA | 21.4 | 17.8 | | 14.4 |
| with AVX2 | 38.3 | 32.3 | | 24.1 |

It stays an experiment, since too much would need a new proof:

- `C_1` and `C_2` go unchecked, so all operators must switch in one epoch. Otherwise a report could be both rejected and counted.
- A pass would wait for four peers. The argument that the close cannot be stalled, and the formal model, must be redone.
- Sums would open on five shares that agree, and not on three that fit, so `BadSums` needs a new form.
- One false `C_0` spoils a batch, and finding it takes round trips. So hacked meters could bring back the old cost, or more.
