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

`scripts/benchmark-mesh --trials carrier storm cell-50 cell-37 --seeds N` measures them, and `tests/promises/run 'bad-day-*' --seed N` judges them from the wire. Neither runs in CI. Intervals last 300 s. One operator lies throughout, and another is dead from the second interval on.

| event | meters | what happens |
|---|---|---|
| `carrier` | 6,000 in 12 uneven districts, on untold links of 5,000 bytes a meter in the cutoff's 60 s | Half are cut off for three intervals, and return 15 to 25 s after a close. |
| `storm` | the same | Four in five are cut off for two intervals, and half of those lose their power too. |
| `cell-50`, `cell-37` | 1,000, and 500 on half the rate, behind a gateway; 2% loss each way and a round trip of 0.6 s | Twelve intervals, with a window of 96 s and a cutoff of 110 s. The keys are rotated at the first close, with the usual notice of three hours, so meters fetch the announcement throughout. |
| `bad-day-region` | 5,000, whole, on wide links | Three operators are down for three intervals, one loses its disk, and all return 5 s before a close. |

`--shrink 3` divides a cell's meters and times by three, which keeps the bytes a second. Round trips and timers stay, so it is harsher, and no fair test of 37.5 kbit/s.
