# banked-reports: a quiet interval could be signed as a busy one

**Fixed.** Whoever set meters' clocks and saw their datagrams could have them sign a quiet interval as a later one, and hand the reports in then. That total was wrong, and hid a home less well.

**How it showed.** With seven real nodes, 49 reports were kept until their interval closed. The total was 2,295 Wh where the homes had used 57,665, and less 49 quiet readings it was the fiftieth home's.

**Cause.** A meter signed for whatever interval its clock named.

**Fix.** A meter needs only a lower bound on the true time, so a replay does no harm and no nonce is needed. Operators [sign the time](../../docs/wire-format.md#signed-times), once a second at most, and gateways pass that on.
The third latest of different operators' times is the meter's *floor*, which it carries along its uptime, less a 32nd for drift. A receipt that says `saved` is such a word too.
A reading is signed only if the floor, at the uptime of its last sample, is within a tenth of an interval of the close, or if its cutoff is provably long past.

It is not enough to hold a report back until its interval has come: the attacker would leave the quiet reading in the outbox, and let the word through then. Nor is the last interval's receipt enough without the uptime, since every reading could then be a whole interval early.

A meter whose floor will not do for the next close asks in the third quarter of the interval, and again when the reading is due. A node answers without a round, and before its clock is confirmed, since after an outage that takes meters' reports.
A reading that has never been signed spends no interval, so a clock that was ahead no longer silences the meter when those intervals come. [A bounded rest](bug-slightly-early-reading.md) is open.

**Test.** `a_meter_signs_nothing_for_next_week` was the expected failure. `crates/edge/meter/tests/core/dating.rs` has the attacks on each route beside two liars, and honest meters under stalls, drift, a suspend, a flood and handovers.
`test_no_report_leaves_a_meter_whose_clock_is_ahead` has real nodes and a real gateway: 12 reports left early before the fix, and none with it. The first reproduction now banks nothing, and its total is the true 57,665 Wh over all 50 meters.
`test_nothing_is_signed_while_the_clock_is_a_day_ahead` has the firmware.

**Cost.** Nothing on the wire while receipts come within about 55 s of the close. Otherwise, and after a boot, each server is asked once in an interval, for about 300 bytes, or 700 at a gateway. `submit` without `--interval` then waits for one round trip.
A meter sends nothing until it has heard three operators, so one that has heard none for an interval loses its reading if they are all paused across the cutoff, or if it boots between that close and its first answer.
A clock that is over 90 s ahead gives no readings. There is a new request, a new response and `POST /v1/time`, so upgrade nodes and gateways before meters. `gridsum_handle_datagram` and `gridsum_post` take the uptime.
The outbox has a new state. The firmware takes about 10 KB more flash.

**Attack.** The cases `real`, `real-changes`, `late-newcomer` and `bills` kept every promise. Three new faults were shown and fixed: [a second reading](bug-undated-reading-returns.md), [a meter that is kept from HTTP](bug-forged-time-keeps-off-http.md),
and [times that a node should not sign](bug-unconfirmed-time-signed.md). So is [a meter that hears too few](bug-too-few-timekeepers.md).
Two more lost readings, and are fixed: [a restart of the program](bug-floor-lost-at-restart.md), and [a slow search for a handover](bug-undated-meter-slow-to-follow.md).
Load was only reckoned: no answer is longer than its request, a node signs once a second, and two million meters that ask in a quarter of an interval are 9,000 requests a second, of the 45,000 that one socket answers.
