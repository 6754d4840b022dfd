# The layout of the meter

**Problem.** An internal review, reading as a newcomer would, could not tell where a rule of the meter lived. The crate had 23 files
at its top. Handovers were followed in two of those and six of `device/`. `meter.rs` had 788 lines and 33 public methods, for
sampling, signing, sending and epochs. The waits lay in seventeen files, and five were called `TIMEOUT_MS`.

**Choice.** One folder for each subject, with the same public API. `crates/edge/meter/src/lib.rs` has the map. Older entries
use the names on the right.

| now | was |
|---|---|
| `sampling/` | `recorder`, `register_history`, `steps`, `pulses`, `sample`, `last_reading` |
| `time/` | `clock` (now `steady_clock`), `clock_history`, `dating`, `time_floor`, `time_ceiling`, `device/time_poller` |
| `report/` | `dealer`, `outbox`, `spent` |
| `epochs/` | `epochs` (now `committees`), `successor`, `device/handover_{fetch,offers,poller,search}` |
| `upload/` | `tracker`, `delivery`, `backoff` |
| `billing/client.rs`, `network.rs` | `device/billing_client`, `device/network` |

The pollers need to know where datagrams go. So `network.rs` left `device/`, and no subject imports from the device that drives it.

## Splitting `Meter`

| option | for | against |
|---|---|---|
| A type for each job, as in `meter.sampler().sample(..)` | The compiler keeps the jobs apart. | Rust firmware that follows the docs would stop compiling, unless every method stayed as a wrapper. |
| A trait for each job | The calls look the same. | Callers must import the traits, which breaks them too. |
| **One type, with each job's methods in its subject's module** | Dating and billing were written so already. | Any module can still reach any field. |

Only the last was built. The jobs do share state: one sample can withdraw a reading, date another and write a point for a bill, and
a reading must be stored in one write with the sample that ends it. `meter.rs` now has 212 lines and five public methods.

## The waits

`waits.rs` has the 53 constants that decide when a meter sends. Four of the five `TIMEOUT_MS` were CoAP's `ACK_TIMEOUT`, and are
now one. `WAIT_MS_MAX` was 30 s in one file and a day in another, where it is now `UNSETTLED_MS_MAX`. Tolerances for judging samples
and clocks are no waits, and stay beside their rules. The price is that a wait is now one file away from the code that uses it.

An enum of timers with one table of deadlines, as quinn has, was not tried. The meter works most deadlines out from its state when
it is asked, and storing them would change behaviour.

*Turn* meant several things. A reading's first moment is now its `send_time`. A relay's turn and a source's turn are the same idea,
and `home::take_turn`, which takes a lock, keeps its name since it is public.

## What did not move

| proposed | why not |
|---|---|
| `home/` to the daemon | The crate's front page names it, so programs may use it. It also needs nine of `Meter`'s private fields and methods, among them `change`, by which a caller could unspend an interval. |
| `Tracker` to the client | The front page names it too. The simulator and a fuzzer use it, and would have to link the client's HTTP stack. |
| `standby` and `handover_stay` to `epochs/` | They are methods of `Device`, on its private transmissions, and say what it sends. |

## Flash

The Cortex-M0's image may take 253,952 bytes. Only `firmware/tests/test_costs.py` checks that: the link fails at 262,144.

| step | Cortex-M0 | Cortex-M4, with billing |
|---|--:|--:|
| Before | 253,856 | 258,792 |
| The moves, the split and the table of waits | 253,856 | 258,792 |
| Records are encoded by the protocol's writer | 253,336 | not built |
| That writer has its own `write_all`, which cannot fail | 251,336 | 256,696 |

The symbols showed the encoder of a committee's terms twice, at 596 bytes each. Storage and `wire::encode` each had a writer that
measures and then fills, and Borsh makes an encoder for each type of writer. Sharing one freed only 520 bytes. The other 2,000 came
from a detail that only storage's writer had: with the default `write_all`, each field's encoder carries code for a failure.
Borsh's encoders and decoders took about 35 KB before, so the decoders are the next place to look.

## What was a wrong guess

The work was meant to shorten the crate, by folding repeated fixtures. A scan for five or more repeated lines found ten pairs
that were the same to the letter, and most were signatures, or the first lines of tests that go on differently. Four shared functions saved
7 lines, and the shared writer 28. The new files' headings and imports and the map added more, so the code grew by about 90 lines.
