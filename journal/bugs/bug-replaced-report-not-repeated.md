# replaced-report-not-repeated: where the cutoff is longer than an interval, a lost datagram could cost a reading

**Fixed.** Where the cutoff is longer than an interval, a report that a newer one had replaced was not repeated until a newer one had its receipt or was given up. If its datagrams were lost and neither happened before its cutoff, it was told `late`.

**How it showed.** It was what was left of [skipped-reading](bug-skipped-reading.md), and on such a timetable it broke DG2 of [the list of promises](../../tests/promises/LIST.md), by which loss costs only time.

**Cause.** A meter had one report on its way at a time, and the newest kept that place for the meter's patience, three minutes by default. So it took intervals about that short, a longer patience, or a meter that was held up.

**Fix.** A replaced report goes on until its cutoff, with its own timers, and takes its receipt. Linux has places for three, and firmware for one. They go to the reports whose cutoffs come next.
A report that finds none is made again when one is free, if there is time to make it and no new reading is due. So however many wait, each is on its way in the last interval before its cutoff.
A replaced report ends at once if it is withdrawn, if its committee has handed over, or if the clock is put back. As on any timetable, one that has used up the meter's patience rests for five minutes.
Where the cutoff is shorter than an interval, no replaced report can still count, and nothing changes.

**Test.** `a_replaced_report_is_repeated_before_its_cutoff_though_no_newer_one_has_its_receipt` was the expected failure. Five of the six tests in the meter's `replaced.rs` fail without the fix or without one of its parts, and the sixth shows that nothing changes on a usual timetable.
The firmware's `test_the_largest_handovers_fit_beside_a_replaced_report` has two industrial reports on their way, with six verdicts each, while the longest handovers and a liar's are decoded.

400 devices also reported to seven real nodes, beside 200 of the lab's meters. Intervals took 5 s and the cutoff 20 s, and a fifth of the datagrams were lost each way. No places is the old behaviour. Each row is one run.

| acks are slow because | places | counted, of 3,200 | datagrams for each reading | bytes for each | most datagrams in a second |
|---|--:|--:|--:|--:|--:|
| every answer takes 7 s | 0 | 3,118 | 7.6 | 4,220 | 1,607 |
| | 1 | 3,200 | 20.5 | 13,448 | 2,708 |
| | 3 | 3,200 | 11.9 | 7,396 | 1,238 |
| three nodes are paused for 50 s | 0 | 3,066 | 7.4 | 3,458 | 1,142 |
| | 1 | 3,200 | 21.1 | 13,282 | 3,471 |
| | 3 | 3,200 | 21.7 | 13,690 | 2,001 |

No node dropped a datagram, and the totals came within half a second of their old times. Links that are full were not tried.
A first version gave a free place to whichever report was replaced next. With one place it lost 15 readings beside the paused nodes. `the_report_whose_cutoff_comes_next_gets_a_place_that_is_free` fails on it.

**Cost.** On a usual timetable, only about 1.4 KB of a Cortex-M0's flash. On the others, while acks are slow, a fleet sent up to three times the datagrams and four times the bytes, and a meter may make a report once more.
The firmware's heap then peaks at 63,640 of its 73,728 bytes, where the longest handovers alone take 62,248.

**Attack.** It held in 250 random lives of a device, with cutoffs of 1 to 16 intervals, one place or three, and up to two gateways. They had lost, late and doubled answers, boots, pauses, a handover, wrong clocks and failed writes.
No interval had two reports for one committee, each of 7,130 receipts was its own report's, the meter never spun, and every reading was settled once the faults had ended.
The firmware with billing, a gateway and a half-fetched calendar beside the two reports peaked at 63,692 bytes of heap.
The library keeps only the last receipt, so a driver that takes two datagrams before it fetches the events would lose one. The reference does not, and [the guide](../../docs/porting.md#4-run-the-loop) now says so. Keep.
