# Attacking the range, overlaps and short receipts

The attacker had hacked meters, `f` operators and the network. It got no value outside a class into a total, no wrong total, no meter counted twice, no saved reading dropped, and no false receipt.
It did break three rules that overlooked a meter's former row. This is no outside audit, and no real process was run.

## What broke

All three were found by reading, shown by a test that failed, and fixed. None is in c17f7cf5, which has neither a second slot nor short tickets.

- [A disowned meter gave cover under its former row](bugs/bug-former-row-gives-cover.md), which broke P5.
- [One liar's long lane made honest proposals malformed](bugs/bug-long-lane-spoils-proposals.md), which broke P6.
- [A former row's key gave free tries at a short ticket](bugs/bug-former-key-buys-tries.md).

The first two have one cause: a roster's slot and a round's slot have the same type, though they no longer mean the same. Two types would let the compiler find the next.

## What was run, and held

- **Mixed batches,** a new test. 38 reports of both widths, at 4, 7 and 10 operators. Every third has a digit of -1 or 65,536, and is aimed at `f` operators. Each cheat fitted just those, and the others opened to their values.
- That test, with the cryptography's other unit tests and its `api` tests, on AVX-512 IFMA, AVX2 and the portable engine.
- **2^40 Wh under a former row** of each class, a new test at seven operators. Two honest ones pass it, two liars pass it in both slots, and one of the honest two restarts. The total was exact.
- The existing tests of rounds, ingress and receipts, and the simulator's aimed meters and overlaps.

## What was only read

| tried | why it fails |
|---|---|
| Overflowing a sum of words or limbs | Weights add up to under 2^30, so words stay under 2^62, limbs under 2^96, and the value's mask under 2^108. |
| A report sized for another committee, with that size's wider limit | It gets no share, with or without the checks. |
| Reaching `extract_all` unchecked | It gets only what the own lane has passed, what is already summed, or what a quorum has passed. |
| One row's class with the other's key | The signature's check includes the class, and passes name the slot. |
| Two exchange keys with one fingerprint, so that some operators carry old pads over | The fingerprint is keyed anew in each process. |
| Dropping a saved reading in an overlap | Only the present row is acked before the list, and the list prefers it. |
| A liar's `R` that cancels an honest signer in a receipt | The weights cover every `R`, key and message, and signers must differ. |
| Guessing short tickets before pads are derived, or in a closed interval | Waiting reports are counted when they are checked, and a closed interval checks none. |

In an overlap a former industrial row still has industry's range. That is what an overlap means, and `--at-once` avoids it.

## The tests that the short report changed

| test | verdict |
|---|---|
| the trickle, in `fetching.rs` | Stricter: under 18,000 bytes, where 30 old reports were 23,280. The budget is 16,384. |
| the far lone holder | Stricter: it now pins both sides of the limit. |
| "it lacked nothing", in `load.rs` | As strict: 222,000 reports, for 221,000. It was run, and passes. |
| a replaced report is repeated | Stricter on its subject, since the repeat must be among the first four. It no longer says which of two repeats comes first, which is jitter. |
| the meter's mocks, and twisted receipts | As strict. The exemption frees only the lying mock, and honest answers keep the limit. |

The changes to `thief.rs`, `secrets.rs`, `verify/tests.rs` and the cut parcel follow the format, and weaken nothing. The deleted tests and the audit's mocks were not compared.
