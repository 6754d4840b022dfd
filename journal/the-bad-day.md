# Playing the bad day

**Current.**

**Problem.** The target is that no on-time reading is lost after an outage, and the lab could not show that. Its fleet played each reading as an exchange of its own. So a returning meter polled for all its old readings at once, never lacked the time, and asked for the time on a timer that the lab had copied from the meter.
A change to the meter's sender would not have changed what the lab sent.

## Whole meters

An honest meter on a shared link is now the library's own `Device`, with its flash in memory. The lab hands it readings and carries its datagrams, and decides nothing else (`fleet/datagrams/devices.rs`). `--whole` does that for every honest meter.

| option | why, or why not |
|---|---|
| A sender that is generic over its outbox, with a small one for the lab | The lab would again have its own idea of when a meter lacks the time. |
| A `Device` for every meter | It verifies in line and writes its outbox for each reading, so the main job's fleet would take cores from the nodes. |
| **A `Device` on shared links, and one bare exchange on a wide link** | In a burst on a wide link, that exchange is all that a meter sends. The main job's code is unchanged. |

The meter has two hooks for this, which firmware does not compile: `Storage::prepared` gives a report that was made beforehand, and `Meter::rehearse_time` says what a meter that has run for long knows of the time. After a handover it makes its own reports.

A whole meter costs the fleet 330 µs and 7.7 KB more memory for a reading, where a bare one costs 220 µs (20,000 meters, a debug build, one run each on busy cores). So five million need several machines for the fleet.

A scenario's files have no outage, so the fleet reads one from the rows (`cues.rs`):

| rows | what the meter lives through |
|---|---|
| A reading is first sent after the next close and its own cutoff. | It is posted at its close, and tried as usual. Nothing passes either way until the meter's next send. |
| Two or more intervals running have no row. | It boots from its flash, with the backhaul if that was down, and so knows no time. One missing row is only silence. |

What a meter sends while it is cut off is in no figure. `sent_ms` is when a reading fell due, so one that waits for the time and misses its cutoff counts as lost.

**What this still leaves out.** Samples, billing, and the making of a report: its seconds on a microcontroller, and whatever `Meter::report` would put in place of the scenario's reading. All meters share one address. A meter on a wide link that waits through a stall keeps one exchange for each reading unless `--whole` is given, which is more load than a real one's.

## The scenarios

`scripts/benchmark mesh --trials carrier storm cell-50 cell-37 --seeds N` measures them, and `tests/promises/run 'bad-day-*' --seed N` judges them from the wire. Neither runs in CI. Intervals last 300 s. One operator lies throughout, and another is dead from the second interval on.

| event | meters | what happens |
|---|---|---|
| `carrier` | 6,000 in 12 uneven districts, on untold links of 5,000 bytes a meter in the cutoff's 60 s | Half are cut off for three intervals, and return 15 to 25 s after a close. |
| `storm` | the same | Four in five are cut off for two intervals, and half of those lose their power too. |
| `cell-50`, `cell-37` | 1,000, and 500 on half the rate, behind a gateway; 2% loss each way and a round trip of 0.6 s | Twelve intervals, with a window of 96 s and a cutoff of 110 s. The keys are rotated at the first close, with the usual notice of three hours, so meters fetch the announcement throughout. |
| `bad-day-region` | 5,000, whole, on wide links | Three operators are down for three intervals, one loses its disk, and all return 5 s before a close. |

`--shrink 3` divides a cell's meters and times by three, which keeps the bytes a second. Round trips and timers stay, so it is harsher, and no fair test of 37.5 kbit/s.

## The figures

Each is one run on seven real nodes. Up to six committees shared four cores, so times mean little. *Before* is the meter of bee6d361 played whole, and *now* is 72e19479, with [one sender](one-sender.md) and [full cells](full-cells.md). Both were debug builds.
cc2582cd was played by its own fleet. Lost are living meters' readings that fell due 3 s or more before the cutoff.

| | must | cc2582cd | before | now |
|---|--:|--:|--:|--:|
| `carrier`: lost in the worst interval | none | 4.7% | none | none |
| its datagrams for a reading, with the questions | 6 | 9.7, without them | 4.6 | 3.6 |
| its last old receipt, s after the return | | 150 | 680 | 450 |
| `storm`: lost in the worst interval | none | 0.4% | | none |
| its datagrams for a reading | | 8.4, without the questions | | 4.4 |
| `cell-50`: lost of 1,492 in the first five intervals | none | 0, 0, 354, 676, 778 | | **0, 0, 1, 0, 0: missed** |
| its datagrams for a reading | | 9.2, without the questions | | 2.4 |
| its questions, of all bytes | 25% | 51%, with the handover | | 24% |
| 1,040 meters on 39 kbit/s, which is 37.5 for 1,000: lost in the first four intervals | 0.5%, no growth | | | **0.1%, 5.0%, 15.5%, 10.2%: missed** |
| its datagrams for a reading | | | | 3.2 |
| its questions, of all bytes | 25% | | | **28%: missed** |

Without the handover's pieces, questions are 33% of the bytes on both cells. The one loss on 50 kbit/s was not traced.

[The cells have been mended in part since](a-cells-quiet-time.md).

**Receipts starved on the cells.** When the runs gave up, 900 s after the last cutoff, 2,253 of 4,160 readings on 37.5 kbit/s had no final answer. On 50, 31 of 7,460 living meters' readings had none. Both records fail the lab's check.

**The cells were played for four or five intervals and not twelve,** so the handover was under way and not finished.

**Why 37.5 kbit/s misses.** A capture of the third quiet time showed the link 90% full, and 45% of that was pieces of the handover. Then 65 meters entered the window without the time, and asked for it there. That took 9% of a window that has 3% to spare.

With a notice of six intervals, which the ceremony refuses for such a link, the older meters never recovered. Over twelve intervals cc2582cd lost up to 67% on 50 kbit/s and 70% on 37.5. On 50 its upkeep took 38% of the bytes, and 3 of 1,500 meters followed the handover. The meter of bee6d361 lost 63 to 72% on 37.5 from the second interval on, at a third of the size, and its questions took 61%.

### Old and new together

The promise check, with seed 5 and programs of both versions. The new ones were 72e19479's.

| case | cc2582cd's meters, new nodes | new meters, cc2582cd's nodes |
|---|---|---|
| `liars`, with 1,500 of the lab's meters | every rule kept | every rule kept |
| `real-changes`, with `gridsum-meter`, new rows and a rotation | every rule kept | every rule kept |
| `mesh-gateway`, with cc2582cd's gateway | every rule kept | not played, since a new gateway needs new nodes |

## What went wrong

- **We expected the old meter to lose readings in a carrier's return.** Played whole, the meter of bee6d361 lost none. So some or all of cc2582cd's 4.7% is its fleet's doing, which polled for all old readings at once.
- **The lab told meters 37 kbit/s for 37.5.** That is too little for a parcel and its deferral, so they put off their retries, and 4% were lost in the first interval. They are now told the exact ratio.
- **The first rule for the cells demanded that every meter follow the handover,** with a notice of six intervals. No meter can: it takes 6,700 bytes each. BD1 now asks for a pace that ends in time. That is a mean, and counts retries, so it cannot show that the last meter finishes. The benchmark `the_same_at_full_size` plays to the notice's end, without real nodes.
- **A shorter timetable is no test of a full link,** whose margins are fixed seconds.
- **No `bad-day-*` case has had a sound run yet.** Three were played once, before the single sender, beside a build, and were spoilt. In `bad-day-region` the meters sent 34 datagrams for a reading, many old receipts missed M3, and the fleet fell 76 s behind, since it verified answers before it sent. It now sends first. That case is still to be played with the new sender.
- **`mesh-liars` broke M2 on bee6d361,** for 4 meters with the old fleet, and for 258 with whole meters on starved cores. A liar brought two honest holders' tags from a slow committee, and the meter rested. No reading was lost. One run of f340cb1b on idler cores kept every rule, which does not show that this is mended.
