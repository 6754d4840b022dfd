# Many districts

**Current.** A roster may have 131,072 districts. Sums are opened in pieces, a total is stored in 70 bytes, and one district is read by its own proof.

## The problem

Networks publish totals for each transformer or feeder: 34,000 at one, 82,000 at another. The limit was 8,192, because a tally was one message of 2 MiB.
Every worker kept every total twice, at 115 bytes a district and 36 more for each further worker. A month of one district of 400 took 328 MB to read.

## Opening

| option | verdict |
|---|---|
| Longer messages | A tally would be 28 MB, and one proof of wrong sums 21 MB, kept for good. |
| Pieces in transit, under one signature | The same proof, and nothing can be checked until all has come. |
| Decode the shares as a Reed-Solomon code, with no curve arithmetic | It needs five honest operators' sums where three do now, so one dead worker beside two liars would stop it. It gives no evidence. |
| **Pieces of 1,024 sets, each with its own basis and signature** | Chosen. Evidence keeps its format, and takes 164 kB at most. Each piece is a job. |

What else grew with the districts, found by reading the code:

- Each opening worked out its own Lagrange weights, with three inversions, and checked its own commitment. Now a piece has one set of weights and one random combination.
- Wrong sums were searched for the wrong ones, though one condemns the message. Now the first failed combination ends that peer's checks.
- Each running job had its own sum for every district, 45 MB at 82,000, and the round's thread added them all up after the decision. Now all jobs add to one set, with a lock for each district.
- A peer's budget charged 20 µs for each share, which would itself have held back 34,000 sums for a second.
- A lane's declaration can now take 1.3 MB, so it begins a run of batches, and never ends a full one.

**A wrong turn.** The lead asks for lost pieces of a tally, so the worker's own repeats were removed. A fault test that cuts only the way from the lead to its worker then had no totals. The worker again repeats, one piece at a time.

## Storing

A total has two random fields, the blinding and the list's root, so 64 bytes is the floor.

| change | bytes for a district, one worker | eight workers, in all |
|---|--:|--:|
| before | 230 | 5,900 |
| the public file is a hard link | 115 | 2,950 |
| names in a file that intervals share | 94 | 2,770 |
| numbers as LEB128 | 70 | 2,640 |
| the system's statement has one root for each slice | 70 | 304 |
| only the lead keeps old statements | 70 | 38 |

The rows are worked out from the formats. Tests hold the 70. Front coding in place of a file of names would have cost 3 bytes for numbered feeders, but 30 for UUIDs.

A root for each slice in each statement cannot be both signed and not stored, so with several workers something had to change for readers of lists.

| option | verdict |
|---|---|
| One root for each district, over its slices' roots | Every worker needs every other's roots to prove a page. 32 bytes more. |
| One flat list for each slice | One straggler shifts every page, so nothing could be hashed before the decision. |
| **The system's statement has a root over each slice's pages, district after district** | Chosen. A worker's list proves itself. Totals verify as before, and so does a meter's inclusion, by the same steps. A program that splits `/entries` must now fetch `/counts`. |

With one worker nothing that is signed has changed.

## Reading one district

`/v1/signed-totals` takes about 2.8 kB an interval at 34,000 districts, or 8 MB for thirty days. A `SignedTotal` in binary would take 3.1 MB.
An excerpt leaves out the committee, the epoch and the root, which its reader works out anyway, and takes 2.9 MB.
Statements are in order of name, so two neighbours prove that a district did not exist. Without that, a young district's reader would fetch every earlier interval whole.
The file has the root of each 512 statements, so a mirror reads and hashes one piece for a proof.

A reader of all districts asks several operators at once. With long totals each now answers with the summary, and the statements are fetched once.

## Measured

`scripts/benchmark --streets` played 2.4 million meters three times on a quiet EPYC with 32 cores, in a release build of 9b55ccbe. Reports came in uploads over 48 s, and two liars spoilt every sum.
Every district had a total, and every run passed the checker. The must is 10 s. The aim, 82,000 districts with five million meters, was not run.

| districts | cutoff to a reader's last verified total, s | an operator's CPU, s | its memory, MB |
|--:|--:|--:|--:|
| 3,400 | 0.38, 0.37, 0.40 | 147, 137, 144 | 1,527, 1,510, 1,496 |
| 34,000 | 1.54, 1.40, 1.58 | 138, 145, 154 | 1,610, 1,632, 1,611 |

The rest are single runs of debug builds, in which only the cryptography and the dependencies are fully optimised. All seven operators, the meters and the readers shared four cores with AVX-512 IFMA.
Every run passed the checker.

| meters | districts | with a total | workers | liars that spoil every sum | cutoff to a reader's last verified total | an operator's memory |
|--:|--:|--:|--:|--:|--:|--:|
| 120,000 | 2,200 | all | 1 | 2 | 0.26 s | 274 MB |
| 540,000 | 10,000 | all | 1 | 2 | 2.0 s | 550 MB |
| 120,000 | 34,000 | only the pool | 1 | 2 | 1.7 s | 336 MB |
| 140,000 | 131,072 | only the pool | 2 | 0 | 8.4 s | 391 MiB at the lead |

The pool is one set, so it is added up in one job. From the first row to the second, meters and districts grew 4.5 times and the time 7.8 times. Why is not known, and the runs above do not show it.

The 2.9 MB is the size of an excerpt, which a test holds, times 2,880. [A whole month](timing-every-feature.md#history) took 3.3 MB on the wire.
A reader that asks a second operator only doubles such a server's work, so an operator's head start was raised from 40 to 100 ms an interval. A slow one is asked last the next time.

With the last row's roster, each step of a ceremony took under a second, the audit 4.1 s, the office's first start 1.4 s, and one district's proof 2 ms.
Reading all totals took 0.3 s with `gridsum totals`, and 0.7 s in Python. Python took 10 s for the totals and lists that an audit needs. The office's settlement was not run at that size.
