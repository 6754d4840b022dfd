# Dealing: one pseudorandom report, or seven encrypted shares

**Current.**

## The problem

A reading is saved on five acks, and two of those may be lies. So as few as three honest operators may have
heard from the meter, a different three for each meter. Sums only open if the same operators hold a share of
*every* reading in them, and opening one sum for each set of holders would expose small groups. In the reference
load 10,000 meters an interval die while sending, so this is the common case and not a corner.

## Options

All three use the same Pedersen commitments, range proof and signature. `experiments/encrypted-shares` builds the
sharing step of the two rivals, with ChaCha20-Poly1305 under cached Diffie-Hellman keys, which is their cheapest form.

- **Sealed, one each.** Each operator is sent only its own encrypted share. This is the textbook scheme.
- **Sealed, all in one.** Every report carries all seven ciphertexts, so any holder can pass it on.
- **Pseudorandom** (Cramer, Damgård and Ishai). Shares are derived from keys that the meter has in common with
  subsets of the committee. The report carries one 32-byte offset.

A household's report at n = 7. Times are microseconds of thread CPU time, the least of five means of 500, on a
Xeon shared with other work, before any tuning (`d692235`).

| | pseudorandom | sealed, all in one | sealed, one each |
|---|---|---|---|
| bytes that each operator receives | 680 | 1,208 | 728 |
| bytes that a meter sends through a gateway | 680 | 1,208 | 1,208 |
| meter: deal and commit | 116 | 106 | 106 |
| operator: get its share | 9.4 | 1.8 | 1.8 |
| operator: derive a meter's keys, once an epoch | 569 | 47 | 47 |
| operator: bytes of keys for each meter | 240 | 32 | 32 |

How many operators end up with a share that fits, after passing on whatever they received:

| the meter | pseudorandom | sealed, all in one | sealed, one each |
|---|---|---|---|
| dies after 1 message | 7 | 7 | 1: lost |
| dies after 2 | 7 | 7 | 2: lost |
| dies after 3 | 7 | 7 | 3 |
| dies after 5 | 7 | 7 | 5 |
| is hacked, and spoils two operators' shares | cannot | 5 | 5 (not run; the same ciphertexts) |

## Decision

Pseudorandom dealing. It loses on CPU, by 8 microseconds a reading and by twelve times on key set-up. It wins on
the meter's link, by 44%, but the last row is what decides.

"One each" fails outright. A meter that dies after five messages is *saved*, yet if two of those five then lie, only
the other three can open a sum with it, and the next such meter has another three. "All in one" mends the dying
meter but not the hacked one: nobody can see inside another operator's ciphertext, so five passes do not show
that all seven hold shares. Closing that gap takes verifiable encryption or a round of complaints and share
recovery, on the path to the deadline, which any one hacked meter could trigger.

With derived shares, all seven lie on one polynomial whatever the meter does. Commitments that fit three of them
fit all, so a certificate proves that every operator can get its share from any copy of the report.
`commitments_fit_all_shares_or_at_most_f` in `crates/core/crypto/tests/api/sharing.rs` tries every way to fool up to `f`.

## What it costs

The number of keys is C(n, f): 4, 21 and 120 for committees of 4, 7 and 10, and 715 for 13. That is why committees
stop at ten. It also needs a key ceremony, and a cache of 480 MB for two million meters.
