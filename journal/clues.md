# Clues: one number in place of three square roots

**Current.** It goes with [the lean verifier](lean-verifier.md).

## The problem

Every operator decodes a report's three commitments, and each takes a square root of 265 products. All seven do the same work, which is a fifth of the check with IFMA and a third with AVX2.
A root is checked with two products, so the relay could send it. [We had refused that](the-curve-again.md), since four roots add 28% to the bytes between operators.

## The options

Gains are µs a reading at a node, after the relay's seventh of the work, from `costs` on a shared Zen 5.

| option | bytes a report | IFMA | AVX2 | |
|---|--:|--:|--:|---|
| The roots of the commitments and of the signature's `R`. | 128 | about 0.8 | about 3.6 | Calculated from the rows below. [The prototype](../experiments/joint-check.patch) has it. |
| **The sum of the commitments' roots.** | **32** | **0.67** | **2.9** | Built. The check goes from 3.58 to 2.77, or 10.9 to 7.4, and a clue takes 1.0 or 4.4 to make. |
| A second sum, for `R` and the meter's key. | 32 more | 0.10 | 0.57 | Built and removed. A signature goes from 2.47 to 2.01, or 10.0 to 7.6, but only three in seven check it. Its clue takes 0.67 or 3.2. |
| The keys' roots kept in memory. | 32 of memory | 0.13 | 0.6 | Calculated. That is 5% of a node's memory, for 1 or 2% of its time. |

The second sum needs no new arithmetic: it is `Engine::clues` and `decode_rows` with a width of two, in `schnorr::verify_all`. It would double the cost on the link, for a sixth more gain.

## How a sum gives the roots

Let `x + y + z = S`, where the squares `a`, `b` and `c` are known. Squaring `S - z = x + y` twice leaves an equation that is linear in `z`. With `k = S^2 + c - a - b`, that gives `z = (k^2 + 4 S^2 c - 4ab) / 4kS`.
Then `x - y` is `(a - b) / (x + y)`. This is the multiple point compression of Khabbazian, Gulliver and Bhargava (2007), which we know from memory, so the formulas were derived anew. With one inversion for 512 reports it takes about 25 products, for 795.
Four operators have two commitments. Ten have four, and take the last root themselves.

## Why it is safe

- **A root that passes gives the same point.** The check is `v r^2 = ±1`, which follows the exponentiation too. Only four numbers pass it, and decoding takes all four to one point.
- **One that fails proves nothing.** That point is decoded as if there had been no clue, so no verdict depends on one. Two liars can bring back the old cost on their two sevenths, and 3% more.
- **One clue cannot spoil its neighbours'.** A denominator of zero would make the shared inversion zero, so it is replaced by one.
- **A clue follows from its report,** and goes only where that goes: into forwards and the report log. No id covers it. Meters, gateways and fetches still carry bare reports, and one with a clue is malformed there.

A clue simply follows its report's bytes. Reports' lengths differ by multiples of 48, so the length tells whether there is one, and old logs are read unchanged.

## Where it is left out

- **On a full link.** A group that has waited 500 ms for a peer's window goes without. So a link that can carry bare reports, but not 8% more, keeps a queue of half a second and sends a mixture.
- **When the socket's reader is behind.** It makes the clues, so that the relay's own log has them too, and reading comes first. At first we skipped them whenever a flush found datagrams still waiting. Under load that was more than half of the time, so now it takes two such flushes in a row.
- **For uploads, direct reports and fetches,** which have no relay.

## On full and on roomy links

Seven nodes and 60,000 relayed meters shared two cores, and all traffic between the nodes shared one capped link. Each row is one run of 87f39672 beside one with the clues and the lean verifier, so the two are not told apart.
The meters sent within 8 s, or 5 s in the third row. No run lost an early reading.

| link, Mbit/s | engine | MB between nodes | CPU, µs a reading | receipts' p99, s | cutoff to totals, s |
|---|---|--:|--:|--:|--:|
| 10,000 | IFMA | 186 to 193 | 43 to 43 | 6.0 to 6.1 | 0.20 to 0.17 |
| 170, which is full | IFMA | 243 to 254 | 71 to 65 | 23 to 16 | 0.17 to 0.21 |
| 100, far too little | IFMA | not read | 92 to 87 | 42 to 40 | 5.4 to 5.8 |
| 10,000 | AVX2 | 219 to 202 | 60 to 48 | 12 to 8 | 0.24 to 0.21 |
| 170 | AVX2 | 233 to 236 | 92 to 83 | 36 to 32 | 0.36 to 0.32 |

These are noisy, since the cores were nearly full too, and repeats make up much of the bytes. They show no loss on a full link beyond that noise. Clues that are never left out were not measured.

## On a saturated machine

With AVX2 on 32 full cores, [the main job](where-things-stand.md) took 1.04 of cc2582cd's CPU, though the verifier alone takes 0.75.
`scripts/benchmark-cores --cores 8 --meters 6000000` missed too. These are three runs each in turn, with AVX2:

| | cc2582cd | c4fb7f8c | ratio of medians | must |
|---|--:|--:|--:|--:|
| CPU, µs a reading | 30.0, 26.5, 37.9 | 24.2, 29.5, 30.9 | **0.98** | 0.75 |
| steady readings a second, thousands | 267, 298, 199 | 310, 235, 213 | 0.88 | |
| peak bytes a meter | 498, 495, 499 | 505, 499, 498 | 1.00 | |
| seconds that the host withheld | 8, 0, 128 | 2, 53, 144 | | |

The three undisturbed runs give 0.81 to 0.91, which still misses. And in one run of 250,000 meters on four cores, only 54, 44 and 52% of three nodes' stored reports had a clue, though no link was full.

**The rule of 500 ms loses them, and the reader's haste does not.** A peer whose cores are full confirms forwards late, so its window closes as if the link were full. Of about 32,000 flushes in a run, 13 to 48 were in haste.

We played 312,000 meters on five shared cores of a Zen 5, with AVX2 forced, `--threads 8`, a sharp burst of 30 s and a cutoff of 45 s. Every run passed the check. Each column was played in turn, within a few minutes.

| | µs a reading: first | under `perf` | third | fourth | fifth | checks that had a clue, % | receipts' p99, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| cc2582cd | | 45.7 | 51.7 | 49.1 | | | 15 to 19 |
| as it is | 44.3 | 43.3 | 43.6 | 39.2 | 49.4 | 74 to 92 | 11 to 14 |
| clues are never left out for the window | 43.2, and with no haste | | 38.3 | 37.3 | | 97 to 99 | 9 to 18 |
| they stay while the relay's checks are further behind than the group | | | | | 49.8, 49.6, 48.3 | 86 to 94 | 14 to 16 |

- **The 1.04 did not come back.** The three pairs give 0.95, 0.84 and 0.80. One build took from 39 to 49 µs as the machine's other load changed, and the runs behind the 1.04 spread as widely. So no regression is shown, but none is ruled out at two million.
- **Half of the CPU is not the checks.** In the profile the jobs went from 23.3 µs to 19.8, and the datagrams' readers, which make the clues, from 2.7 to 2.8. The round, the relay and the senders did not gain either. That half is larger here than in the main job, since more of it is fixed.
- **Lost clues explain little.** A clue spares 3.5 µs, so to lose half costs 1.8 of about 49, or 4%. Never leaving them out gained 2, 12 and 5% in single pairs, which is within that noise. It would cost a full link 8%, and [forwards were the limit](the-bad-day-on-separate-machines.md#with-the-speed-work-on-other-machines) at ten million.
- **The rule that tells cores from links gained nothing that we could measure.** It is in [a patch](../experiments/clues-in-a-backlog.patch), has no test, and was not played on a full link.
