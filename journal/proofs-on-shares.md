# A range proof that is checked on shares

**Replaced** by [the short report](short-report.md), which grew from the second design here.

## The question

The range proof was most of an operator's work: 4.2 of the 5.6 units of CPU that a fully checked reading took (see
[verifier.md](verifier.md)). Operators hold shares, so they could instead check a proof *on the shares*, as Prio3
does, with no curve arithmetic at all. We expected that to be several times cheaper.

We first tried Prio3, and concluded that no proof on shares would pay. That was true of Prio3, and wrong in general:
[a second design](#a-second-design) is smaller and cheaper than the proof that ships. It stays an experiment, because it has had no outside review.

## Prio3, measured

`experiments/prio3` sums 50,000 16-bit readings with `Prio3Sum` from the `prio` crate, built with link-time
optimisation. Only the algorithm is timed: no encryption of shares, signature, network or disk. Thread CPU time on a
busy machine, where one Ed25519 verification (the unit) took 38 to 53 µs.

| | each aggregator, µs | units | meter, µs | upload, bytes | bytes to each peer |
|---|---|---|---|---|---|
| `prio` 0.18.1, 2 aggregators | 26.6 | 0.57 | 6 | 672 | 24 |
| `prio` 0.18.1, 7 aggregators | 27.4 | 0.72 | 16 | 832 | 24 |
| `prio` 0.17, 2 aggregators | 20.9 | 0.40 | 24 | 1,312 | 24 |
| `prio` 0.17, 7 aggregators | 19.4 | 0.40 | 46 | 1,472 | 24 |
| gridsum on library calls, 3 proofs in 7 | 125 | 3.15 | 2,700 | 680 | none for the check |
| gridsum now, with AVX-512 IFMA | 28 | 0.70 | 800 | 680 | none for the check |

gridsum's rows include the meter's signature and the check of the share; Prio3's have no counterpart to either.
Prio3 was dearer than we had guessed. Without link-time optimisation, 58% of the whole run was multiplication in its
64-bit field, so a tuned implementation might well be several times faster than this library.

## Why Prio3 is not used

We did not build a threshold version, so what follows is reasoning and arithmetic, not measurement.

- **Prio3's shares are additive.** One absent aggregator stops the total, and one liar changes it unseen. To survive two
  faults, every element of the proof would have to be dealt as the reading is.
- **Bytes.** Prio3's 672 bytes are one seed and 80 field elements of 8 bytes. Dealt pseudorandomly, each
  needs a public offset. In the commitments' field that is 32 bytes each, about 2,500 bytes in place of a 449-byte proof.
  In a small field, a further proof would have to tie the reading to its commitment.
- **Every check becomes a conversation.** Even Prio3's 24 bytes to each of six peers are 144 bytes a reading, against an
  aim of 40 for everything. A pass would wait for a round trip, and for shares from peers who may lie about them.
- **Nobody else could check it.** Today one holder's copy lets any operator judge a report alone, which is how the
  reading of a meter that died mid-send gets counted. And only a publicly checkable proof can be skipped on the word of three passes.
- It would be new cryptography, in need of a proof and a review.

On library calls the gap was four to eight times, which might have paid for all that. After the work on the verifier it
is under two with IFMA, so Prio3 was not taken. It remains far ahead at the meter, by 17 to 130 times.

## A second design

We had taken those objections to hold for any proof on shares. But gridsum's shares come from keys that the meter also has, so the meter knows
every operator's share, and can publish what each check should give. And a range can be shown with three squares in place of sixteen bits.
[`experiments/range-on-shares`](../experiments/range-on-shares/README.md) builds that, for committees of 4, 7 and 10 and for both classes of meter.

| what we had said | in the second design |
|---|---|
| Additive shares do not survive faults. | The proof is on the threshold shares. A report still fits all seven operators, or at most two. |
| It takes about 2,500 bytes. | The whole report has 419 bytes, against 680. |
| Every check becomes a conversation. | Each operator checks alone, and sends nothing new. |
| The reading of a meter that died mid-send could not be judged. | Any holder can still forward the report, and any operator judge it. |
| The proof could not be skipped on three passes, and outsiders could not check it. | True. But all seven checking it costs less than three checking Bulletproofs+. |
| It would be new cryptography. | True, and this decides the matter. |

These are medians of three runs on a busy machine, in microseconds of CPU for the cryptography of one household's report.
[The experiment's page](../experiments/range-on-shares/README.md#figures) has their ranges, and an earlier prototype's figures for a whole node.

| | Bulletproofs+ | on shares |
|---|--:|--:|
| an operator, with AVX-512 IFMA | 17.7 | 12.6 |
| with AVX2 | 48.4 | 21.6 |
| with portable arithmetic | 76.7 | 31.6 |
| a meter, with portable arithmetic | 3,149 | 196, or 404 if it makes each report twice to catch a glitch |

## The choice

Bulletproofs+ stays. The second design is a new composition, and [its argument](../experiments/range-on-shares/ARGUMENT.md) has been read by no outside cryptographer.
A mistake in it could give away readings without any sign, and it is easy to get wrong: the experiment lists [twelve traps](../experiments/range-on-shares/README.md#traps).
We found two of them only on writing the argument out. In one, an operator that checks the proof before the signature lets two others test their guesses at a reading.

The gain is largest at the meter and without IFMA. With IFMA it is about 5 µs a reading.
