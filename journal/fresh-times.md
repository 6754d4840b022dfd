# Fresh times: dating a reading from both sides

**Current.**

## The problem

[The operators' signed times](bugs/bug-banked-reports.md) show only that a reading was not taken too early. The cutoff was the other bound, and nobody had said so. With a cutoff of six hours, a meter whose clock was held back for four signed 4,500 Wh for an interval that had used 900, and the report left 119 minutes before the cutoff.
Whoever sets the neighbours' clocks could so have their night counted as the evening, which falsifies the total and hides the remaining home badly.

## The options

| option | why not, or why |
|---|---|
| Hold the clock against the floor. | After a boot, replayed times agreed with the wrong clock within 14 s. |
| Refuse long cutoffs. | A thin mesh needs five or ten minutes, and the committees that exist would stay unsafe. |
| Put the reading's age in the report, and have operators subtract it. | It needs no round trip. But it changes the report and admission, and each copy of a report would differ. |
| Take the time in a relay's note, whose tags cover the report's id. | It is free, but receipts have none, and a report that is made again after a boot has the same id. |
| A tag on the time under the ticket key. | No signatures for strangers. But a gateway would have to ask each operator for each meter. |
| **Three operators sign the time with the meter's nonce.** | Chosen. A gateway puts many nonces under one Merkle root, as Roughtime does. |

Every cutoff is now safe for a meter that asks, so no new one is refused. A ceremony's review marks a long one, since earlier meters do not ask.

## What failed

**The first version overfilled the links that need long cutoffs.** Two tests of thin links, at cutoffs of 334 and 710 s, caught it. They were left as they were, but for their operators' answering the new request.

| version, straight to the operators | bytes for one search | readings lost of 2,800 and of 1,100 |
|---|--:|--:|
| plain times, before | 888 | 0 and 0 |
| room for a path of 6 hashes, renewed at half the ceiling's life | about 1,600, and twice that with one sample an interval | the handover was missed, and 888 |
| no path unless the operator is flooded, renewed with the floor | about 930, and twice that | 17 and 43 |
| one plain request first, to learn the uptime | about 1,230 | 24 and 94 |
| **8 bytes of each key, and the shortest question first** | **882** | **0 and 0** |

The doubling had a cause that the design had missed. A nonce must be tied to an uptime that the meter was *told*: one that is reckoned from the clock can be put ahead, which lowers the ceiling. `poll_transmit` has no uptime, and with one sample an interval the last is 450 s old. So such a meter first asks any short question, and draws its nonce when the answer tells it the uptime.

**It took 3.7 KB of the Cortex-M0's flash, which was not there.** Some fifteen options of the compiler gave under 300 bytes each. The list of symbols showed that the `blake3` crate unrolls its compression twice, in 14 KB. That target now has `small_blake3.rs`, which loops over the round that the prover has already, and is tested against the crate. A report there takes 87 million instructions, and took 69. To keep the crate and leave fresh times out of that board instead gave 256,016 bytes, which is still 2,064 over its limit. With `small_blake3.rs` it has 247,360.

## What an internal review found

| finding | what became of it |
|---|---|
| A node that answers only once its clock is confirmed waits for reports that wait for it. | It is enough that `f` peers' clocks agree. |
| The time that a node keeps while its wall clock has jumped ahead is only a lower bound, since its machine may have stood still. Beside two liars it gave a ceiling that was hours too low. This was found after the first version had been built. | It gives no fresh time meanwhile. |
| A ceiling that is not stored loses readings of `submit` while operators are paused. | It is in the file `floor`. |
| Drawing nonces anew starves slow links. | One is kept until no answer to it could date a reading. |
| Two near liars answer first. | The meter asks until the reading is dated, and a gateway until three times lie within 2 s. |
| A board with constant entropy repeats its nonce. | The secret, the uptime and the import register go into it too. |
| An outage finds the ceiling half spent. | Renewing it sooner was the first version above. So an outage of over an hour can lose readings that a cutoff of hours would have taken. Before, that took 48 to 96 minutes. |
| A late report can count beside one liar and a stall. | [Open](bugs/bug-misdated-report-meets-stall.md). |
| Peers' times have no nonce. | [Fixed](bugs/bug-long-cutoff-needs-three.md). |

## Reference

A cutoff is long if it is over both the lesser of 120 s and half an interval, and the slack plus 30 s. Only then does a meter ask, or while formatting has given up its next interval.

| interval | longest ordinary cutoff | a reading may then be late by | a ceiling lasts about |
|--:|--:|--:|--:|
| 60 s | 40 s | 40 s | 12 minutes |
| 300 s | 120 s | 60 s | 23 minutes |
| 900 s | 120 s | 120 s | 54 minutes |

A node signs 4,096 nonces a second alone, and beyond that up to 64 together. A request has room for the lone answer in odd rounds, and for the shared one in even rounds. A gateway gathers up to 16 trees of 4,096 for 100 ms, and keeps half of those places for requests that are padded in full. Up to 256 more whose answers must fit a small modem share signatures by 64s. Readings whose caller vouches for them, and recordings, need no ceiling.

**A head-end must poll about every 45 minutes,** since both bounds allow the uptime to drift by a 32nd. [A declared drift](one-sender.md#traffic-that-went) lets the floor reach forward, and the ceiling back, for up to a day. Without it, [as measured](mailboxes.md#how-often), an hour loses nothing, and four hours over half.
