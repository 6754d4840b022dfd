# Presumed links: any meter may be on a full one

**Partly replaced.** The signs and the notes stand. [One budget](one-sender.md) now paces the time, handovers and old readings.

**Problem.** Meters that were not told of their link [filled it for good](bugs/bug-untold-meters-fill-link.md). So did those that were, after an outage that hid a handover.

## What filled it

`crates/edge/meter/tests/core/collector.rs` plays whole devices, and counts what they and the operators offer to the link. These are bytes for each of 200 untold meters on 15 kbit/s, beside two dead operators, in the interval that adopts a handover. The link has 8,437.

| | the time | handovers | the reading and its receipt |
|---|--:|--:|--:|
| before | 64,763 | 26,349 | 2,616 |
| now | 0, and up to 1,054 in others | 1,992, and up to 3,811 | 1,409 |

Nearly all of it was padding, which a meter adds after silence because a flooded server drops short requests first.

## The rule

The timetable says how full a link can be: 900 bytes a meter in the window. A meter that knows no link *spares* that one wherever haste gains nothing.

| what | is sent |
|---|---|
| requests for the time | to three operators, and then to one at a time. Only a reading that waits has all asked at once, unless an earlier search has failed. |
| padded questions | three times, and then once for each 16,000 bytes of the meter's share, until one is answered |
| a search for a handover that a routine question began | in the quiet time, with rests |
| any other search | at once, but in that way once 24 pieces are missing. A late piece counts as come, which tells a slow link from a full one. On a link that is known to be tight, only an urgent search hurries. |

Reports need a sign, since notes make receipts late. The signs are a report that three operators do not hold after 8 s, a search for the time that needs a second round, and more failed turns for a handover than liars explain.
For the next 37 to 75 hours the meter *presumes* the link:

- Old readings fetch their receipts one by one, in a quarter of it.
- New ones take notes, if the window is so long that the fullest link could not carry receipts before the cutoff. The default window is not.
- A report that is not held 8 s before the cutoff still gets every try, since its path may only be losing datagrams.

## Options

These are readings lost of 2,800, in the same case. The last three rows were steps on the way.

| | lost | its harm elsewhere |
|---|--:|---|
| before | over 180 in each interval | |
| presume the link [after wasted requests](../experiments/presumed-link.patch) | 75 to 200 in each | five tests of slow or flooded links fail |
| or [after two late readings](../experiments/presumed-link-after-late.patch) | 182 to 200 in each | |
| spare it for the time and handovers, with no notes | 93 | |
| notes, and rests in proportion to the bytes, but short timeouts for pieces | 466 | a meter on a slow link does not catch up within an hour |
| **the rule** | 0 | |

When an outage of three hours hides a handover from a whole mesh, all of its meters count again within 11 intervals of the end. Before, 77 of 80 that knew their link still did not after ten. The handover alone is three intervals of that link.

## Cost

- A meter on a link of its own follows a handover some 20 minutes after it hears of it, or an hour by a mesh's timetable. If that is too late, the first refusal makes it hurry.
- After an outage that has left it without the time, it asks one operator every 10 s, and faster towards the cutoff. A link that comes back only after the close may then be too late for that reading.
- After trouble, old receipts come 100 s apart by the default timetable. By that of the fullest mesh they come 6 minutes apart, and new ones up to two minutes after the cutoff.
- The code takes 2.3 KB of a Cortex-M0's flash, of which 1.8 were saved elsewhere.
